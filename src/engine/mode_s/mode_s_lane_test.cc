// Ordinary flights through a lane. mode_s_faults_test.cc has what goes wrong.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/cadence.h"
#include "engine/mode_s/test_flights.h"

namespace wam::engine::test_flights {
namespace {

using testing::ElementsAre;

std::size_t count_between(const std::vector<Report>& reports, Duration from, Duration to) {
  return std::ranges::count_if(reports, [&](const Report& report) {
    return report.time >= kStart + from && report.time < kStart + to;
  });
}

TEST(ModeSLane, ReportsEachSecondNearAnAirportAndEveryFifthElsewhere) {
  Sky sky;
  const Flight flight{.path = [](double s) { return Eigen::Vector3d{20 + 0.25 * s, 0, 6000}; }};
  sky.fly(flight, 0s, 100s);
  const std::vector<Report> reports = sky.run(100s).mode_s.reports;

  EXPECT_LT(reports.front().time - kStart, 1s);
  EXPECT_NEAR(count_between(reports, 5s, 40s), 35, 1);  // It leaves the radius at 40 s.
  EXPECT_NEAR(count_between(reports, 50s, 100s), 10, 1);
  for (const Report& report : reports) {
    EXPECT_LT(error_m(report, flight), 25);
    EXPECT_LT(report.published - report.time, 60ms);
    EXPECT_GE(report.stations.size(), 4U);
    EXPECT_LT(report.calibration_age_ms, 2000);
  }
  EXPECT_NEAR(reports.back().velocity.value().east_cm_per_s, 25'000, 500);
}

TEST(ModeSLane, ASlotWithASingleReplyStillGetsItsReport) {
  Sky sky;
  const Flight flight{.address = 20'000};  // Its slots begin on the second.
  sky.fly(flight, 0s, 5s);
  for (const Duration at : {5990ms, 6020ms, 7500ms, 8001ms, 9999ms}) {
    sky.send(all_call(flight.address), flight.at(kStart + at), kStart + at);
  }
  const std::vector<Report> reports = sky.run(12s).mode_s.reports;
  for (Duration slot = 5s; slot < 10s; slot += 1s) {
    EXPECT_EQ(count_between(reports, slot, slot + 1s), 1U);
  }
}

// Its fixes are sharp enough for a report, but mostly by errors of the clocks.
TEST(ModeSLane, ANewAircraftWaitsOnlyForClocksThatAreStillBeingLearned) {
  const auto first_report = [](std::uint8_t measured_count) {
    Sky sky;
    set_clocks(sky, [=](std::vector<StationClock>& clocks) {
      for (StationClock& clock : clocks) {
        clock.steady_ns2 = 260 * 260;
        clock.measured_count = measured_count;
      }
    });
    sky.fly({}, 0s, 10s);
    return sky.run(10s).mode_s.reports.at(0).time - kStart;
  };
  EXPECT_LT(first_report(StationClock::kRemembered), 2s);
  EXPECT_GT(first_report(3), 5s);
}

TEST(ModeSLane, AnAltitudeThatIsExpectedNeedsNoFixAndAnyOtherDoes) {
  // Between 10 and 16 s, two stations alone hear its altitudes.
  const auto last_report = [](double sent_m) {
    Sky sky;
    const Flight flight;
    sky.fly(flight, 0s, 10s);
    for (WallTime time = kStart + 10s; time < kStart + 16s; time = time + 300ms) {
      sky.send(all_call(flight.address), flight.at(time), time);
      sky.send(altitude_reply(flight.address, sent_m), flight.at(time), time + 150ms);
      sky.receptions.resize(sky.receptions.size() - 6);
    }
    return sky.run(16s).mode_s.reports.back();
  };
  const Report expected = last_report(3000);
  EXPECT_NEAR(expected.pressure_alt_ft.value(), 3000 / kMetresPerFoot, 25);
  EXPECT_FALSE(expected.altitude_stale);
  const Report other = last_report(3100);
  EXPECT_NEAR(other.pressure_alt_ft.value(), 3000 / kMetresPerFoot, 25);
  EXPECT_TRUE(other.altitude_stale);
}

TEST(ModeSLane, LearnsHowFarHeightIsFromPressureAltitude) {
  Sky sky;
  const Flight flight{.height_less_altitude_m = 450};
  sky.fly(flight, 0s, 30s);
  const std::vector<Report> reports = sky.run(30s).mode_s.reports;
  EXPECT_NEAR(reports.back().height_dm.value(), 30'000, 150);
  EXPECT_NEAR(reports.back().pressure_alt_ft.value(), 2550 / kMetresPerFoot, 25);
}

TEST(ModeSLane, HeightIsNullWhereNeitherTimingNorTheMapGivesIt) {
  Sky sky;
  const Flight flight{.path =
                          [](double s) {
                            return Eigen::Vector3d{-25, 0.05 * s, 350};
                          },
                      .height_less_altitude_m = 300};
  sky.fly(flight, 0s, 20s);
  const std::vector<Report> reports = sky.run(20s).mode_s.reports;
  ASSERT_GE(reports.size(), 19U);
  for (const Report& report : reports) {
    EXPECT_FALSE(report.height_dm);
    EXPECT_LT(error_m(report, flight), 30);
  }
}

TEST(ModeSLane, LikeRepliesOfABurstAreKeptApart) {
  Sky sky;
  const Flight flight;
  for (Duration burst = 0s; burst < 20s; burst += 1s) {
    for (int i = 0; i < 12; ++i) {
      const WallTime sent = kStart + burst + i * 1200us;
      sky.send(all_call(flight.address), flight.at(sent), sent);
    }
  }
  const LaneOutput output = sky.run(21s);
  EXPECT_NEAR(output.mode_s.reports.size(), 20, 1);
  EXPECT_FALSE(output.refusals.contains(Refusal::kInconsistent));
  EXPECT_EQ(output.mode_s.reports.back().stations.size(), 8U);
}

TEST(ModeSLane, OneLateStationDelaysNothing) {
  Sky sky;
  sky.link = [](StationId id, WallTime) { return id == 3 ? 900ms : 30ms; };
  sky.fly({}, 0s, 20s);
  const std::vector<Report> reports = sky.run(20s).mode_s.reports;
  EXPECT_NEAR(reports.size(), 20, 1);
  for (const Report& report : reports) {
    EXPECT_LT(report.published - report.time, 60ms);
  }
}

TEST(ModeSLane, WaitsForLateStationsThatItNeedsButNotPastTheDeadline) {
  Sky sky;
  sky.link = [](StationId id, WallTime sent) {
    const Duration late = sent < kStart + 10s ? 950ms : 2s;
    return id > 3 ? late : 30ms;
  };
  sky.fly({}, 0s, 20s);
  const LaneOutput output = sky.run(22s);
  EXPECT_NEAR(count_between(output.mode_s.reports, 0s, 10s), 10, 1);
  EXPECT_EQ(count_between(output.mode_s.reports, 10s, 20s), 0U);
  for (const Report& report : output.mode_s.reports) {
    EXPECT_LE(report.published - report.time, kOldestReport);
  }
  EXPECT_GT(output.refusals.at(Refusal::kTooLate), 200U);
  ASSERT_NEAR(output.mode_s.withheld.size(), 10, 1);
  EXPECT_EQ(output.mode_s.withheld.back().reason, Refusal::kTooFewStations);
}

TEST(ModeSLane, AnAircraftThatTooFewStationsHearIsExplained) {
  Sky sky;
  sky.link = [](StationId id, WallTime) {
    return id <= 3 ? std::optional<Duration>(30ms) : std::nullopt;
  };
  sky.fly({}, 0s, 12s);
  const ModeSOutput output = sky.run(14s).mode_s;
  EXPECT_TRUE(output.reports.empty());
  ASSERT_EQ(output.withheld.size(), 3U);
  EXPECT_EQ(output.withheld[0].target.id, Flight{}.address);
  EXPECT_EQ(output.withheld[0].reason, Refusal::kTooFewStations);
}

TEST(ModeSLane, GarbledRepliesVouchForAnAddressSoThatOneGoodFixIsReported) {
  Sky sky;
  const Flight flight;
  const WallTime clear = kStart + 6s;
  sky.link = [&](StationId id, WallTime sent) {
    return id <= 2 || sent == clear ? std::optional<Duration>(30ms) : std::nullopt;
  };
  sky.fly(flight, 0s, 10s);
  sky.send(altitude_reply(flight.address, 3000), flight.at(clear), clear);
  const std::vector<Report> reports = sky.run(10s).mode_s.reports;
  ASSERT_EQ(reports.size(), 1U);
  EXPECT_LT(error_m(reports[0], flight), 30);
}

TEST(ModeSLane, AFixThatFitsOnlyWithoutOneOfSixStationsIsNotReportedAlone) {
  for (int late = 0; late < 6; ++late) {
    Sky sky;
    const Flight flight;
    const WallTime clear = kStart + 6s;
    sky.link = [&](StationId id, WallTime sent) {
      return id <= (sent == clear ? 6U : 2U) ? std::optional<Duration>(30ms) : std::nullopt;
    };
    sky.fly(flight, 0s, 10s);
    sky.send(altitude_reply(flight.address, 3000), flight.at(clear), clear);
    sky.receptions.rbegin()[late].arrival.ns += 5000;
    EXPECT_TRUE(sky.run(10s).mode_s.reports.empty()) << late;
  }
}

// Each reply is heard by another pair of stations.
void hear_by_pairs(Sky& sky) {
  sky.link = [](StationId station, WallTime sent) {
    const bool hears = (station + sent.ns / 1000) % 8 < 2;
    return hears ? std::optional<Duration>(30ms) : std::nullopt;
  };
}

TEST(ModeSLane, RepliesThatOnlyTwoStationsHearGiveSightingsAndNoReport) {
  Sky sky;
  hear_by_pairs(sky);
  const Flight flight;
  sky.fly(flight, 0s, 20s);
  const ModeSOutput output = sky.run(20s).mode_s;

  EXPECT_TRUE(output.reports.empty());
  ASSERT_GE(output.sightings.size(), 20U);
  for (const Sighting& sighting : output.sightings) {
    const Ecef position = Eigen::Vector3f(sighting.position_ecef_m.data()).cast<double>();
    EXPECT_LT(test_sky::horizontal_m(position, flight.at(sighting.time)), 4 * sighting.sigma_m);
  }
  const Sighting& last = output.sightings.back();
  EXPECT_TRUE(last.confirmed);
  EXPECT_LT(last.sigma_m, 30);
  EXPECT_NEAR(Eigen::Vector3f(last.velocity_ecef_m_per_s.value().data()).norm(), 150, 10);
  EXPECT_NEAR(last.pressure_alt_ft.value(), 3000 / kMetresPerFoot, 25);
}

TEST(ModeSLane, TheSameThreeStationsAloneGiveNoSighting) {
  Sky sky;
  sky.link = [](StationId station, WallTime) {
    return station <= 3 ? std::optional<Duration>(30ms) : std::nullopt;
  };
  sky.fly({}, 0s, 10s);
  EXPECT_TRUE(sky.run(10s).mode_s.sightings.empty());
}

TEST(ModeSLane, ASquawkIsRenewedByRepliesThatAreNotSolved) {
  Sky sky;
  const Flight flight{.path = [](double s) { return Eigen::Vector3d{45 + 0.1 * s, 0, 9000}; }};
  sky.fly(flight, 0s, 30s);
  for (Duration at = 100ms; at < 30s; at += 1300ms) {
    sky.send(short_frame(5, 0x0AAA, flight.address), flight.at(kStart + at), kStart + at);
  }
  const std::vector<Sighting> sightings = sky.run(30s).mode_s.sightings;
  ASSERT_GT(sightings.size(), 10U);
  for (std::size_t i = 2; i < sightings.size(); ++i) {
    EXPECT_LT(sightings[i].time - sightings[i].squawk_time, 1400ms);
    EXPECT_LT(sightings[i].time - sightings[i - 1].time, 3500ms);
  }
}

TEST(ModeSLane, RareAltitudesAreNotLostAmongTheRepliesThatAreSkipped) {
  Sky sky;
  const Flight flight{.path = [](double s) { return Eigen::Vector3d{60, 0.2 * s, 6000 + 9 * s}; }};
  for (int i = 0; i < 600; ++i) {
    const WallTime sent = kStart + i * 100ms;
    sky.send(i % 43 == 7 ? altitude_reply(flight.address, flight.path(0.1 * i).z())
                         : all_call(flight.address),
             flight.at(sent), sent);
  }
  const std::vector<Report> reports = sky.run(60s).mode_s.reports;
  ASSERT_GE(reports.size(), 12U);
  for (const Report& report : std::span(reports).subspan(3)) {
    EXPECT_NEAR(report.pressure_alt_ft.value() * kMetresPerFoot,
                flight.path(to_seconds(report.time - kStart)).z(), 20);
  }
}

TEST(ModeSLane, ASilentAircraftIsSaidToBeUnheardAndThenEnded) {
  Sky sky;
  sky.fly({}, 0s, 5s);
  const ModeSOutput output = sky.run(40s).mode_s;
  EXPECT_EQ(output.withheld.back().reason, Refusal::kNotHeard);
  EXPECT_THAT(output.ended, ElementsAre(output.reports.back().target));
}

TEST(ModeSLane, SheddingSurplusKeepsTheReportsAndSheddingReportsSaysSo) {
  Sky sky;
  sky.adjust = [](Context::Parts& parts) {
    parts.tick.shedding = parts.tick.time < kStart + 20s ? Shedding::kSurplus : Shedding::kReports;
  };
  sky.fly({}, 0s, 30s);
  const LaneOutput output = sky.run(30s);
  EXPECT_NEAR(count_between(output.mode_s.reports, 0s, 20s), 20, 1);
  EXPECT_EQ(count_between(output.mode_s.reports, 20s, 30s), 0U);
  EXPECT_GT(output.refusals.at(Refusal::kShed), 900U);
  EXPECT_EQ(output.mode_s.withheld.back().reason, Refusal::kShed);
}

TEST(ModeSLane, ALoadedCopyGoesOnExactlyAsTheOriginal) {
  Sky sky;
  sky.link = [](StationId id, WallTime) { return id * 90ms; };
  sky.fly({}, 0s, 12s);
  sky.fly({.path = [](double s) { return Eigen::Vector3d{50, 0.2 * s, 9000}; }}, 2s, 12s);
  sky.fly({.address = 7,
           .path =
               [](double s) {
                 return Eigen::Vector3d{0.1 * s, 9, 800};
               }},
          0s, 6s);
  const LaneOutput original = sky.run(12s);
  EXPECT_GT(original.mode_s.reports.size(), 15U);
  EXPECT_EQ(original, sky.run(12s, [](Lane& lane) { lane = Lane::load(lane.save()).value(); }));
}

TEST(ModeSLane, DamagedStateIsRefused) {
  Bytes saved = Lane(3).save();
  saved[saved.size() / 2] ^= 1;
  EXPECT_FALSE(Lane::load(saved));
}

}  // namespace
}  // namespace wam::engine::test_flights
