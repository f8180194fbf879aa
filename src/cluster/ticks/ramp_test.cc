#include "cluster/ticks/ramp.h"

#include <gtest/gtest.h>

#include "cluster/ticks/tick_length.h"

namespace wam::cluster {
namespace {

using engine::Shedding;

class Ramp : public testing::Test {
 protected:
  struct Held {
    Duration reports{};  // For so long there were none.
    Duration traffic{};  // For so long some was put off.
    int greatest_rise_pct = 0;
  };

  // An overload puts off `at_least_pct`.
  Held run(Duration time, std::size_t stations, std::uint8_t at_least_pct = 0) {
    Held held;
    for (const WallTime end = cut.tick.time + time; cut.tick.time < end;) {
      const engine::Tick last = cut.tick;
      const Duration length = length_after(last);
      cut.tick = {
          .number = last.number + 1, .time = last.time + length, .put_off_pct = at_least_pct};
      ramp_up(warmth, cut, stations);
      warmth = warmth_after(warmth, cut, stations);
      held.reports += cut.tick.shedding == Shedding::kReports ? length : 0s;
      held.traffic += cut.tick.put_off_pct > 0 ? length : 0s;
      held.greatest_rise_pct =
          std::max(held.greatest_rise_pct, last.put_off_pct - cut.tick.put_off_pct);
    }
    return held;
  }

  static void expect_a_cold_start(const Held& held) {
    EXPECT_NEAR(to_seconds(held.reports), 2, 0.2);
    EXPECT_NEAR(to_seconds(held.traffic), 5.9, 0.3);
    EXPECT_LE(held.greatest_rise_pct, 3);
  }

  recording::Cut cut;
  Warmth warmth;
};

TEST_F(Ramp, ALargeColdStartGivesTheClocksAHeadStartAndEndsWithin10s) {
  run(3s, 0);
  expect_a_cold_start(run(20s, 10'000));
}

TEST_F(Ramp, IsToldFromAnOverloadThatPutsMoreOff) {
  run(5s, 1000);
  EXPECT_TRUE(warmth.holds_back);
  run(100ms, 1000, static_cast<std::uint8_t>(cut.tick.put_off_pct + 5));
  EXPECT_FALSE(warmth.holds_back);
  run(1min, 1000, 96);
  EXPECT_FALSE(warmth.holds_back);
}

TEST_F(Ramp, ASmallNetworkIsNeverHeldBack) {
  EXPECT_EQ(run(10s, 220).traffic, 0s);
  run(20s, 220, 96);
  EXPECT_EQ(run(10s, 220).traffic, 0s);
}

TEST_F(Ramp, ANetworkThatReturnsAfterLongIsCold) {
  run(20s, 1000);
  run(40s, 3);
  expect_a_cold_start(run(20s, 1000));
}

TEST_F(Ramp, SoIsAnEngineThatWasStoppedForLong) {
  run(20s, 1000);
  cut.tick.time = cut.tick.time + 1min;
  expect_a_cold_start(run(20s, 1000));
}

TEST_F(Ramp, SoAreStagesThatAreReset) {
  run(20s, 1000);
  cut.rising_since = cut.tick.number + 1;
  expect_a_cold_start(run(20s, 1000));
  cut.upgrade = recording::Upgrade{.switch_at = cut.tick.number + 1};
  expect_a_cold_start(run(20s, 1000));
}

TEST_F(Ramp, StationsThatReturnStopNoReportsOfThoseThatStayed) {
  run(20s, 24);
  const Held held = run(20s, 1000);
  EXPECT_LE(held.reports, 150ms);
  EXPECT_NEAR(to_seconds(held.traffic), 5.9, 0.4);
}

TEST_F(Ramp, AShortOutageOrOneOfHalfTheStationsCostsNothingMore) {
  run(20s, 1000);
  cut.tick.time = cut.tick.time + 4s;
  EXPECT_EQ(run(10s, 1000).traffic, 0s);
  run(1min, 501);
  EXPECT_EQ(run(10s, 1000).traffic, 0s);
}

TEST_F(Ramp, TheEndOfALongDeepOverloadIsGradualButStopsNoReports) {
  run(20s, 1000);
  run(1min, 1000, 96);
  const Held held = run(10s, 1000);
  EXPECT_EQ(held.reports, 0s);
  EXPECT_NEAR(to_seconds(held.traffic), 3.7, 0.3);
}

TEST_F(Ramp, ABriefOrMildOverloadEndsAtOnce) {
  run(20s, 1000);
  run(2s, 1000, 96);
  EXPECT_EQ(run(10s, 1000).traffic, 0s);
  run(1min, 1000, 45);
  EXPECT_EQ(run(10s, 1000).traffic, 0s);
}

}  // namespace
}  // namespace wam::cluster
