#include "engine/publishing/publisher.h"

#include <gtest/gtest.h>

#include "engine/calibration/ideal_context.h"

namespace wam::engine {
namespace {

constexpr WallTime kNoon{1'800'000'000'000'000'000};

bool publishes(Duration age, Shedding shedding) {
  const auto sites = std::make_shared<const Sites>(std::make_shared<const Network>());
  const Context context(ideal_parts(sites, {.number = 1, .time = kNoon, .shedding = shedding}));
  LaneOutput output;
  output.mode_s.reports.push_back(
      {.target = {.id = 1}, .time = kNoon - age, .stations = {1, 2, 3, 4}});
  Publisher publisher;
  const bool published = !publisher.step(context, {&output, 1}, {}).reports.empty();
  EXPECT_EQ(publisher.refusals().contains(Refusal::kShed), !published);
  return published;
}

TEST(Publisher, DropsOldReportsOnlyWhileShedding) {
  EXPECT_TRUE(publishes(800ms, Shedding{}));
  EXPECT_TRUE(publishes(700ms, Shedding::kSurplus));
  EXPECT_FALSE(publishes(800ms, Shedding::kSurplus));
}

TEST(Publisher, ASlotThatAGapFillerHasServedNeedsNoModeSReport) {
  const auto sites = std::make_shared<const Sites>(std::make_shared<const Network>());
  Publisher publisher;
  const auto publishes_at = [&](Duration time, bool as_gap_filler) {
    LaneOutput lane;
    TileOutput tile;
    (as_gap_filler ? tile.gap_fillers : lane.mode_s.reports)
        .push_back({.target = {.id = 20'000}, .time = kNoon + time, .stations = {1, 2, 3, 4}});
    const Context context(ideal_parts(sites, {.number = 1, .time = kNoon + time + 100ms}));
    return !publisher.step(context, {&lane, 1}, {&tile, 1}).reports.empty();
  };
  EXPECT_TRUE(publishes_at(1200ms, true));
  EXPECT_FALSE(publishes_at(1800ms, false));
  EXPECT_TRUE(publishes_at(2010ms, false));
}

}  // namespace
}  // namespace wam::engine
