#include "cluster/ticks/tick_clock.h"

#include <gtest/gtest.h>
#include <algorithm>

namespace wam::cluster {
namespace {

constexpr WallTime kNoon{1'800'000'000'000'000'000};
constexpr SteadyTime kBoot{5};

// How far tick time has left the monotonic clock a second after a cut.
Duration drift_with(const std::vector<Duration>& errors) {
  std::vector<WallTime> readings;
  readings.reserve(errors.size());
  for (const Duration error : errors) {
    readings.push_back(kNoon + error);
  }
  TickClock clock;
  clock.anchor(kNoon, kBoot);
  clock.set_witnesses(readings, {}, kBoot, 2);
  return clock.read(kBoot + 1s) - (kNoon + 1s);
}

TEST(TickClock, NoSingleClockMovesIt) {
  EXPECT_EQ(drift_with({1h, 0s, 0s}), 0s);
  EXPECT_EQ(drift_with({-1h, 0s, 0s}), 0s);
  EXPECT_EQ(drift_with({1h, 0s}), 0s);
  EXPECT_EQ(drift_with({1h}), 0s);
}

TEST(TickClock, SlewsTowardsAMajority) {
  EXPECT_EQ(drift_with({10ms, 10ms, 1h}), 10ms);
  EXPECT_EQ(drift_with({200ms, 200ms, 0s}), 50ms);
}

TEST(TickClock, JumpsOnlyForward) {
  EXPECT_EQ(drift_with({1h, 1h, 0s}), 1h);
  EXPECT_EQ(drift_with({-1h, -1h, -1h}), -50ms);
}

// The same with the stations' agents, which are `ahead` of tick time.
Duration drift_with(const std::vector<Duration>& errors, Duration ahead) {
  std::vector<WallTime> nodes(errors.size());
  std::ranges::transform(errors, nodes.begin(), [](Duration error) { return kNoon + error; });
  TickClock clock;
  clock.anchor(kNoon, kBoot);
  clock.set_witnesses(nodes, kNoon + ahead, kBoot, 2);
  return clock.read(kBoot + 1s) - (kNoon + 1s);
}

TEST(TickClock, GoesForwardToTheStationsOnlyWithASecondWitness) {
  EXPECT_EQ(drift_with({0s, 0s, 0s}, 1h), 0s);
  EXPECT_EQ(drift_with({0s, 0s, 3s}, 3s), 3s);
  EXPECT_EQ(drift_with({-8s, -8s, -8s}, 2s), 2s);
  EXPECT_EQ(drift_with({-8s, -8s, -8s}, 20ms), 20ms);
  EXPECT_EQ(drift_with({0s, 0s, 1h}, 0s), 0s);
}

// The cut after one at noon, once all clocks have been a minute behind it for `lasted`.
recording::Cut cut_after(Duration lasted, std::optional<WallTime> newest_report,
                         bool with_stations = true) {
  const recording::Cut last{.tick = {7, kNoon + lasted}};
  TickClock clock;
  clock.limit_setting_back(newest_report);
  for (const Duration since : {Duration{}, lasted}) {
    const WallTime time = kNoon - 1min + since;
    clock.anchor(kNoon + since, kBoot + since);
    clock.set_witnesses({time, time}, with_stations ? std::optional(time) : std::nullopt,
                        kBoot + since, 2);
  }
  recording::Cut cut{.tick = {8}};
  clock.stamp(cut, last, kBoot + lasted);
  return cut;
}

TEST(TickClock, IsSetBackOnlyOnTheStationsWordAndNeverToBeforeAReport) {
  const recording::Cut back = cut_after(3s, kNoon - 1min);
  EXPECT_EQ(back.tick.time, kNoon - 57s);
  EXPECT_EQ(back.rising_since, 8U);
  EXPECT_EQ(back.skips.size(), engine::kLaneCount + engine::kTileCount + 2);

  EXPECT_GT(cut_after(1s, kNoon - 1h).tick.time, kNoon);
  EXPECT_GT(cut_after(3s, kNoon - 1h, false).tick.time, kNoon);
  EXPECT_GT(cut_after(3s, kNoon - 58s).tick.time, kNoon);
  EXPECT_GT(cut_after(3s, std::nullopt).tick.time, kNoon);
}

TEST(TickClock, CutsThatArriveLateDoNotHoldItBack) {
  TickClock clock;
  clock.set_witnesses({kNoon, kNoon}, {}, kBoot, 2);
  clock.anchor(kNoon, kBoot);
  clock.anchor(kNoon + 25ms, kBoot + 55ms);
  EXPECT_EQ(clock.read(kBoot + 60ms), kNoon + 60ms);
}

TEST(TickClock, TheNextGridLineIsStrictlyLater) {
  EXPECT_EQ(next_on_grid(kNoon + 8ms, 8ms), kNoon + 33ms);
  EXPECT_EQ(next_on_grid(kNoon + 7ms, 8ms), kNoon + 8ms);
}

}  // namespace
}  // namespace wam::cluster
