// Which stations a reply is solved from, when more hear it than can be used together.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/mode_s/test_flights.h"

namespace wam::engine::test_flights {
namespace {

using test_sky::place;

// Of the 15 that are due for an aircraft over the airport.
std::ptrdiff_t good_reports(Sky& sky, double height_m) {
  const Flight flight{.path = [=](double s) { return Eigen::Vector3d{0.1 * s, 2, height_m}; }};
  sky.fly(flight, 0s, 20s);
  return std::ranges::count_if(sky.run(20s).mode_s.reports, [&](const Report& report) {
    return report.time > kStart + 5s && error_m(report, flight) < 150;
  });
}

TEST(ModeSGroup, FarStationsThatDeliverFirstDoNotKeepOutTheNearOnes) {
  std::vector<Geodetic> stations(64);
  for (int i = 0; i < 64; ++i) {
    stations[i] = place(-280 + 5 * i, 5 * (i * 7 % 11 - 5), 30 + 20 * (i % 9));
  }
  Sky sky(stations);
  sky.link = [](StationId id, WallTime) { return 5ms + id * 500us; };
  EXPECT_GE(good_reports(sky, 11'000), 14);
}

TEST(ModeSGroup, AnAirportsManyStationsDoNotKeepOutTheRest) {
  std::vector<Geodetic> stations(30);
  for (int i = 0; i < 30; ++i) {
    stations[i] = place(-18 + 0.2 * (i % 6), 2 + 0.07 * i, 20 + i % 7);
  }
  for (const Geodetic& far : eight_stations()) {
    stations.push_back(far);
  }
  Sky sky(stations);
  EXPECT_GE(good_reports(sky, 3000), 14);
}

// Five outer sites, and 40 sensors on an airfield that deliver first.
TEST(ModeSGroup, AnAirfieldsSensorsTakeNoOuterSitesPlace) {
  std::vector<Geodetic> stations = eight_stations();
  stations.erase(stations.begin() + 4, stations.begin() + 7);
  for (int i = 0; i < 40; ++i) {
    stations.push_back(place(0.5 * (i % 8) - 2, 0.1 * (i * 7 % 30), 55 + i));
  }
  Sky sky(stations);
  sky.link = [](StationId id, WallTime) { return id <= 5 ? 45ms : 5ms; };
  sky.fly({}, 0s, 20s);
  const std::vector<Report> reports = sky.run(20s).mode_s.reports;
  EXPECT_GE(reports.size(), 19U);
  for (const Report& report : reports) {
    EXPECT_THAT(report.stations, testing::Contains(testing::Le(5U)).Times(testing::Ge(4)));
  }
}

// Replies time the first station's clock. `measured` gives its last measurement, as of a tick.
void time_one_by_replies(Sky& sky, const std::function<WallTime(WallTime)>& measured) {
  set_clocks(sky, [=](std::vector<StationClock>& clocks) {
    clocks[0].source = TimeSource::kGnss;
    clocks[0].measured_count = 1;
    clocks[0].measured[0] = {measured({clocks[0].station_at.ns}).ns};
  });
}

// It replies every 2.5 s, and only each reply measures the first clock, 400 ms later.
std::vector<Report> thinly_heard_by(std::size_t hearers) {
  constexpr Duration kGap = 2500ms;
  std::vector<Geodetic> stations = eight_stations();
  stations.resize(hearers);
  Sky sky(stations);
  time_one_by_replies(sky, [&](WallTime now) {
    const WallTime known = now - 400ms;
    return known - (known - kStart + kGap) % kGap;
  });
  const Flight flight;
  sky.fly(flight, 0s, 1500ms);
  for (WallTime time = kStart + kGap; time < kStart + 30s; time = time + kGap) {
    sky.send(altitude_reply(flight.address, 3000), flight.at(time), time);
  }
  std::vector<Report> reports = sky.run(30s).mode_s.reports;
  std::erase_if(reports, [](const Report& report) { return report.time < kStart + 4s; });
  return reports;
}

TEST(ModeSGroup, AClockThatOnlyTheReplyMeasuresIsNotOneOfFour) {
  EXPECT_THAT(thinly_heard_by(4), testing::IsEmpty());
}

TEST(ModeSGroup, AThinlyHeardAircraftsReplyWaitsForTheClockThatItMeasures) {
  const std::vector<Report> reports = thinly_heard_by(5);
  EXPECT_EQ(reports.size(), 10U);
  for (const Report& report : reports) {
    EXPECT_EQ(report.stations.size(), 5U);
    EXPECT_LT(report.calibration_age_ms, 2000);
    EXPECT_LT(report.published - report.time, 500ms);
  }
}

TEST(ModeSGroup, AWellHeardAircraftDoesNotWaitForAClockThatHasLapsed) {
  std::vector<Geodetic> stations = eight_stations();
  stations.resize(6);
  Sky sky(stations);
  time_one_by_replies(sky, [](WallTime now) { return now - 5s; });
  const Flight flight;
  for (WallTime time = kStart; time < kStart + 20s; time = time + 310ms) {
    sky.send(altitude_reply(flight.address, 3000), flight.at(time), time);
  }
  const std::vector<Report> reports = sky.run(20s).mode_s.reports;
  ASSERT_GE(reports.size(), 19U);
  for (const Report& report : std::span(reports).subspan(1)) {
    EXPECT_LT(report.published - report.time, 100ms);
    EXPECT_GT(report.stations.front(), 1U);
  }
}

// Six stations around the aircraft, and twelve with a time scale of their own on a coast 150 km
// off.
Sky island_off_a_coast(Duration islands_delay) {
  std::vector<Geodetic> stations{place(0, 0, 50),   place(12, 1, 120),  place(4, 11, 280),
                                 place(-10, 7, 90), place(-9, -8, 200), place(3, -12, 40)};
  for (int i = 0; i < 12; ++i) {
    stations.push_back(place(-150 - 4 * (i * 3 % 5), 6 * (i - 5.5), 40 + 20 * i));
  }
  Sky sky(stations);
  sky.link = [=](StationId id, WallTime) { return id <= 6 ? islands_delay : 5ms; };
  set_clocks(sky, [](std::vector<StationClock>& clocks) {
    for (StationClock& clock : std::span(clocks).subspan(6)) {
      clock.island = 1;
    }
  });
  return sky;
}

TEST(ModeSGroup, AnIslandPlacesItsAircraftAlthoughTheMainlandHasMoreStations) {
  for (const Duration delay : {5ms, 45ms}) {
    Sky sky = island_off_a_coast(delay);
    EXPECT_GE(good_reports(sky, 3000), 14) << to_ms(delay);
  }
}

// Its beacon may be off its survey, and nothing in a fix from four would show that.
TEST(ModeSGroup, FourStationsOnAnIslandDoNotOutrankTheMainland) {
  Sky sky = island_off_a_coast(5ms);
  sky.link = [](StationId id, WallTime) {
    return id > 2 ? std::optional<Duration>(5ms) : std::nullopt;
  };
  sky.fly({}, 0s, 10s);
  const LaneOutput output = sky.run(10s);
  EXPECT_GT(output.refusals.at(Refusal::kOtherIsland), 0U);
  for (const Report& report : output.mode_s.reports) {
    EXPECT_GT(report.stations.front(), 6U);
  }
}

// Their fix is good enough for the track, and too coarse for a report.
TEST(ModeSGroup, FarStationsWithPromptLinksDoNotKeepOutNearOnesWithLateLinks) {
  for (const Duration delay : {300ms, 500ms, 950ms}) {
    Sky sky = island_off_a_coast(delay);
    EXPECT_GE(good_reports(sky, 3000), 13) << to_ms(delay);
  }
}

// Outside the network a new track needs some seconds of fixes, with the late station or without.
std::vector<Report> reports_outside_a_network_with_a_late_link(double east_km) {
  Sky sky({place(0, 0, 50), place(12, 1, 120), place(4, 11, 280), place(-10, 7, 90),
           place(-9, -8, 200), place(3, -12, 40), place(-5, 3, 60)});
  sky.link = [](StationId id, WallTime) { return id == 7 ? 900ms : 5ms; };
  sky.fly({.path = [=](double s) { return Eigen::Vector3d{east_km, 0.1 * s, 3000}; }}, 0s, 20s);
  return sky.run(20s).mode_s.reports;
}

TEST(ModeSGroup, ANewAircraftDoesNotWaitForALateLinkBeforeItsFirstReportIsDue) {
  const std::vector<Report> reports = reports_outside_a_network_with_a_late_link(32.0);
  ASSERT_GE(reports.size(), 4U);
  ASSERT_GT(reports.front().time, kStart + 1s);
  for (const Report& report : reports) {
    EXPECT_LT(to_ms(report.published - report.time), 200);
  }
}

TEST(ModeSGroup, ANewAircraftAtTheEdgeOfCoverageDoesNotWaitForALateLink) {
  const std::vector<Report> reports = reports_outside_a_network_with_a_late_link(32.3);
  ASSERT_GE(reports.size(), 4U);
  ASSERT_GT(reports.front().time, kStart + 1s);
  std::int64_t oldest_ms = 0;
  for (const Report& report : reports) {
    oldest_ms = std::max(oldest_ms, to_ms(report.published - report.time));
  }
  EXPECT_LT(oldest_ms, 200);
}

TEST(ModeSGroup, RepliesStopWaitingOnceTheLateLinksArePromptAgain) {
  Sky sky = island_off_a_coast(5ms);
  sky.link = [](StationId id, WallTime sent) {
    return id <= 6 && sent < kStart + 10s ? 900ms : 5ms;
  };
  sky.fly({.path = [](double s) { return Eigen::Vector3d{0.1 * s, 2, 3000}; }}, 0s, 20s);
  const std::vector<Report> reports = sky.run(20s).mode_s.reports;
  ASSERT_GE(reports.size(), 13U);
  for (const Report& report : reports) {
    EXPECT_TRUE(report.time < kStart + 14s || report.published - report.time < 200ms);
  }
}

}  // namespace
}  // namespace wam::engine::test_flights
