// One station is wrong just when no prediction can show it.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "engine/calibration/sources/clock_errors.h"
#include "engine/mode_s/test_flights.h"
#include "geo/maths.h"

namespace wam::engine::test_flights {
namespace {

constexpr Duration kReturn = 16s;

// The last two lie the same way, so they test only each other.
Sky four_stations() {
  using test_sky::place;
  return Sky({place(-40, -30, 20), place(-35, 41, 700), place(48, 5, 90), place(90, 8, 5)});
}

void delay(Sky& sky, StationId station, Duration late, Duration lasts) {
  for (Reception& row : sky.receptions) {
    const Duration since{row.arrival.ns - (kStart + kReturn).ns};
    if (row.station == station && since >= 0s && since < lasts) {
      row.arrival = row.arrival + late;
    }
  }
}

// Of an aircraft that four stations hear from kReturn on. For `lasts`, one of them is `late`.
std::vector<Report> reports_on_return(const Flight& flight, bool is_known, StationId station,
                                      Duration late, Duration lasts) {
  Sky sky = four_stations();
  const auto errors = std::make_shared<const ClockErrors>(ClockErrors{.on_gnss = {station}});
  sky.adjust = [&, map = calm_weather()](Context::Parts& parts) {
    parts.heights = map;
    parts.clock_errors = errors;
  };
  if (is_known) {
    sky.fly(flight, 0s, 9s);
  }
  for (WallTime time = kStart + kReturn; time < kStart + kReturn + 3s; time = time + 200ms) {
    const bool has_altitude = (time - kStart) % 400ms == 0s;
    sky.send(has_altitude ? altitude_reply(flight.address, 3000) : all_call(flight.address),
             flight.at(time), time);
  }
  delay(sky, station, late, lasts);
  std::vector<Report> reports = sky.run(kReturn + 3s).mode_s.reports;
  std::erase_if(reports, [](const Report& report) { return report.time < kStart + kReturn - 1s; });
  return reports;
}

void expect_right_reports(bool is_known, Duration lasts) {
  int wrong = 0;
  for (const double east_km : {-25, -10, 0, 20}) {
    const Flight flight{.path = [=](double s) {
      return Eigen::Vector3d{east_km + 0.15 * s, 4, 3000};
    }};
    for (StationId station = 1; station <= 4; ++station) {
      for (const Duration late : {1000ns, 1500ns, 2500ns}) {
        const auto reports = reports_on_return(flight, is_known, station, late, lasts);
        EXPECT_FALSE(reports.empty());
        for (const Report& report : reports) {
          wrong += static_cast<int>(error_m(report, flight) > 150);
        }
      }
    }
  }
  EXPECT_EQ(wrong, 0);
}

TEST(ModeSJumps, AnEchoAfterAGapSpoilsNoReport) { expect_right_reports(true, 100ms); }

TEST(ModeSJumps, AClockThatStepsInAGapSpoilsNoReport) { expect_right_reports(true, 300ms); }

TEST(ModeSJumps, AClockThatStepsAsATrackBeginsSpoilsNoReport) {
  expect_right_reports(false, 300ms);
}

// Unheard from 9 s until kReturn, and then heard for 20 s, with station 1 `late`.
std::vector<Report> reports_after_a_gap(const Flight& flight, Duration late) {
  Sky sky = four_stations();
  sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
  sky.fly(flight, 0s, 9s);
  sky.fly(flight, kReturn, kReturn + 20s);
  delay(sky, 1, late, 20s);
  std::vector<Report> reports = sky.run(kReturn + 20s).mode_s.reports;
  std::erase_if(reports, [](const Report& report) { return report.time < kStart + kReturn - 1s; });
  return reports;
}

TEST(ModeSJumps, AnEchoThatBeginsInAShortGapSpoilsNoReport) {
  const Flight flight{.path = [](double s) { return Eigen::Vector3d{-10 + 0.15 * s, 4, 3000}; }};
  for (const auto& reports :
       {reports_on_return(flight, true, 1, 1500ns, 3s), reports_after_a_gap(flight, 1500ns)}) {
    for (const Report& report : reports) {
      EXPECT_LT(error_m(report, flight), 150);
    }
  }
}

TEST(ModeSJumps, ATurnInAGapIsNotTakenForAnEcho) {
  for (int way = 0; way < 12; ++way) {
    const Flight flight{.path = [=](double s) {
      const double aside_km =
          0.004 * maths::square(std::clamp(s - 9, 0.0, 12.0)) + 0.096 * std::max(s - 21, 0.0);
      return Eigen::Vector3d{-10 + 0.15 * s + aside_km * std::cos(way / 2.0),
                             4 + aside_km * std::sin(way / 2.0), 3000};
    }};
    EXPECT_GE(reports_after_a_gap(flight, 0ns).size(), 14U) << way;
  }
}

TEST(ModeSJumps, AnEchoThatBeginsWhereNoFixCanTestItSpoilsNoReport) {
  const Flight flight{.path = [](double s) { return Eigen::Vector3d{-10 + 0.15 * s, 4, 3000}; }};
  for (const StationId station : {1, 2}) {
    for (const Duration lasts : {300ms, 2000ms, 20'000ms}) {
      SCOPED_TRACE(testing::Message() << station << " for " << to_seconds(lasts));
      Sky sky = four_stations();
      sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
      const Duration end = kReturn + lasts + 10s;
      sky.fly(flight, 0s, end);
      delay(sky, station, 1500ns, lasts);
      const std::vector<Report> reports = sky.run(end).mode_s.reports;
      for (const Report& report : reports) {
        EXPECT_LT(error_m(report, flight), 150);
      }
      ASSERT_FALSE(reports.empty());
      EXPECT_GT(reports.back().time, kStart + end - 6s);
    }
  }
}

struct Outcome {
  int wrong = 0;
  int reported_at_the_end = 0;
};

// In each world a low aircraft circles among four stations, from `from` until 100 s. For `lasts`
// from kReturn, station 4 is 300 m late. On some headings the replies then misfit their altitude,
// and on others a wrong place or height takes the echo up.
Outcome circle_in_an_echo(std::initializer_list<int> worlds, Duration from, Duration lasts) {
  using test_sky::place;
  constexpr Duration kEnd = 100s;
  Outcome outcome;
  for (const int world : worlds) {
    const Flight flight{.path = [=](double s) {
      const double turn = world + s / 60;
      return Eigen::Vector3d{world % 4 * 5 - 8 + 5 * std::cos(turn),
                             world % 3 * 6 - 6 + 5 * std::sin(turn), 1000};
    }};
    Sky sky({place(0, 0, 150), place(28, 10, 90), place(-20, 22, 260), place(-8, -30, 120)});
    sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
    sky.fly(flight, from, kEnd);
    delay(sky, 4, 1000ns, lasts);
    const std::vector<Report> reports = sky.run(kEnd).mode_s.reports;
    outcome.wrong += static_cast<int>(std::ranges::count_if(
        reports, [&](const Report& report) { return error_m(report, flight) > 150; }));
    outcome.reported_at_the_end +=
        static_cast<int>(!reports.empty() && reports.back().time > kStart + kEnd - 3s);
  }
  return outcome;
}

TEST(ModeSJumps, AnEchoThatBeginsWithAMisfitSpoilsNoLaterReport) {
  EXPECT_EQ(circle_in_an_echo({0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, 0s, 100s).wrong, 0);
}

TEST(ModeSJumps, ReportsReturnWhenAnEchoEnds) {
  const Outcome outcome = circle_in_an_echo({0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, 0s, 50s);
  EXPECT_EQ(outcome.wrong, 0);
  EXPECT_EQ(outcome.reported_at_the_end, 12);
}

TEST(ModeSJumps, AnAircraftThatIsFirstHeardByAnEchoThatShowsHasNoWrongReport) {
  EXPECT_EQ(circle_in_an_echo({0, 1, 2, 3, 5, 7, 8, 10, 11}, kReturn, 100s).wrong, 0);
}

// journal/bugs/echo-that-begins-in-a-gap.md
TEST(KnownBug, AnAircraftThatIsFirstHeardByAnEchoThatDoesNotShowIsMisplaced) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(circle_in_an_echo({4, 6, 9}, kReturn, 100s).wrong, 0), "wrong");
}

// Of an aircraft that circles among four stations, and sends an all-call each second and its
// altitude every five.
double longest_silence_s(int world, const std::function<void(Sky&)>& trouble) {
  using test_sky::place;
  constexpr Duration kEnd = 120s;
  const Flight flight{.path = [=](double s) {
    const double turn = world + s / 60;
    return Eigen::Vector3d{world % 4 * 5 - 8 + 5 * std::cos(turn),
                           world % 3 * 6 - 6 + 5 * std::sin(turn), 3000};
  }};
  Sky sky({place(0, 0, 150), place(28, 10, 90), place(-20, 22, 260), place(-8, -30, 120)});
  sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
  for (WallTime time = kStart; time < kStart + kEnd; time = time + 1s) {
    sky.send(all_call(flight.address), flight.at(time), time);
    if (const WallTime asked = time + 400ms; (time - kStart) % 5s == 0s) {
      sky.send(altitude_reply(flight.address, 3000), flight.at(asked), asked);
    }
  }
  trouble(sky);
  WallTime last = kStart;
  Duration longest{};
  for (const Report& report : sky.run(kEnd).mode_s.reports) {
    EXPECT_LT(error_m(report, flight), 150);
    longest = std::max(longest, report.time - std::exchange(last, report.time));
  }
  return to_seconds(std::max(longest, kStart + kEnd - last));
}

// journal/bugs/passing-echo-silences-for-minutes.md has these two.
TEST(KnownBug, AnEchoOfFourSecondsSilencesAnAircraftThatFourStationsHearForMinutes) {
  for (const int world : {2, 3, 5}) {
    const auto echo = [=](Sky& sky) { delay(sky, 1 + world % 4, 1000ns, 4s); };
    EXPECT_LT(longest_silence_s(world, [](Sky&) {}), 2);
    const double silence_s = longest_silence_s(world, echo);
    EXPECT_NONFATAL_FAILURE(EXPECT_LT(silence_s, 30), "silence_s");
  }
}

// Calibration takes the noise of those stations to be `believed_ns`. It is truly 146 ns.
void stamp_half_in_steps_of_500_ns(Sky& sky, double believed_ns) {
  for (Reception& row : sky.receptions) {
    row.arrival.ns = row.station % 2 == 1 ? (row.arrival.ns + 250) / 500 * 500 : row.arrival.ns;
  }
  sky.adjust = [=, map = calm_weather()](Context::Parts& parts) {
    parts.heights = map;
    const auto sites = std::make_shared<const Sites>(parts.clocks->sites());
    std::vector<StationClock> clocks = ideal_clocks(*sites, parts.tick.time, 20);
    const std::vector<StationClock> coarse = ideal_clocks(*sites, parts.tick.time, believed_ns);
    for (const std::size_t index : {0, 2}) {
      clocks[index] = coarse[index];
    }
    parts.clocks = std::make_shared<const ClockTable>(sites, clocks);
  };
}

TEST(KnownBug, CoarseStampsPassForAnEchoAndSilenceAnAircraftThatFourStationsHear) {
  const auto known = [](Sky& sky) { stamp_half_in_steps_of_500_ns(sky, 146); };
  const auto underrated = [](Sky& sky) { stamp_half_in_steps_of_500_ns(sky, 60); };
  for (const int world : {17, 21}) {
    EXPECT_LT(longest_silence_s(world, known), 5);
    const double silence_s = longest_silence_s(world, underrated);
    EXPECT_NONFATAL_FAILURE(EXPECT_LT(silence_s, 30), "silence_s");
  }
}

// It pulls 6 g sideways while unheard, and then eases back to its old heading.
TEST(ModeSJumps, AHardTurnIsNotTakenForAnEcho) {
  for (const double side : {-1, 1}) {
    for (const double east_km : {-25, -10, 0}) {
      Sky sky = four_stations();
      sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
      const Flight flight{.path = [=](double s) {
        const double hard_s = std::clamp(s - 12, 0.0, 2.5);
        const double easy_s = std::clamp(s - 14.5, 0.0, 15.0);
        const double aside_m = 30 * hard_s * hard_s + (150 - 5 * easy_s) * easy_s;
        return Eigen::Vector3d{east_km + 0.24 * s, 2 + side * aside_m / 1000, 3000};
      }};
      sky.fly(flight, 0s, 12s);
      sky.fly(flight, 14'500ms, 50s);
      EXPECT_GT(sky.run(50s).mode_s.reports.back().time, kStart + 43s) << side << " " << east_km;
    }
  }
}

TEST(ModeSJumps, ATurnInAGapIsReportedAtOnceIfStationsAreToSpare) {
  Sky sky;
  const Flight flight{.path = [](double s) {
    const double turned_s = std::max(s - 9, 0.0);
    return Eigen::Vector3d{-10 + 0.15 * s, 4 + 0.003 * turned_s * turned_s, 3000};
  }};
  sky.fly(flight, 0s, 9s);
  sky.fly(flight, kReturn, kReturn + 1ms);
  const Report last = sky.run(kReturn + 1s).mode_s.reports.back();
  EXPECT_GT(last.time, kStart + kReturn - 1s);
  EXPECT_LT(error_m(last, flight), 30);
}

}  // namespace
}  // namespace wam::engine::test_flights
