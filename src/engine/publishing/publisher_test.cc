#include "engine/publishing/publisher.h"

#include <gtest/gtest.h>

#include "engine/calibration/ideal_context.h"

namespace wam::engine {
namespace {

constexpr WallTime kNoon{1'800'000'000'000'000'000};

bool publishes(Duration age, Duration oldest_report) {
  const auto sites = std::make_shared<const Sites>(std::make_shared<const Network>());
  Context::Parts parts = ideal_parts(sites, {.number = 1, .time = kNoon});
  parts.oldest_report = oldest_report;
  const Context context(parts);
  LaneOutput output;
  output.mode_s.reports.push_back(
      {.target = {.id = 1}, .time = kNoon - age, .stations = {1, 2, 3, 4}});
  Publisher publisher;
  const bool published = !publisher.step(context, {&output, 1}, {}).reports.empty();
  EXPECT_EQ(publisher.refusals().contains(Refusal::kTooLate), !published);
  return published;
}

TEST(Publisher, DropsReportsThatAreOlderThanTheirCutAllows) {
  EXPECT_TRUE(publishes(800ms, kOldestReport));
  EXPECT_TRUE(publishes(700ms, 750ms));
  EXPECT_FALSE(publishes(800ms, 750ms));
}

TEST(Publisher, AHeightThatNothingHasBorneOutIsNullAndTheFlightLevelStays) {
  const auto sites = std::make_shared<const Sites>(std::make_shared<const Network>());
  for (const bool unchecked : {true, false}) {
    Report report{.target = {.id = 1}, .time = kNoon, .stations = {1, 2, 3, 4}};
    report.height_dm = 30'000;
    report.accuracy.height_cm = 2000;
    report.pressure_alt_ft = 9500;
    report.height_unchecked = unchecked;
    LaneOutput lane;
    lane.mode_s.reports = {report};
    const Context context(ideal_parts(sites, {.number = 1, .time = kNoon}));
    report = Publisher().step(context, {&lane, 1}, {}).reports.at(0);
    EXPECT_EQ(report.height_dm.has_value(), !unchecked);
    EXPECT_EQ(report.accuracy.height_cm.has_value(), !unchecked);
    EXPECT_EQ(report.pressure_alt_ft, 9500);
  }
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

TEST(Publisher, AnUpgradeEndsTheTracksOfAircraftThatShareAnAddress) {
  const auto sites = std::make_shared<const Sites>(std::make_shared<const Network>());
  const auto step = [&](Publisher& publisher, Duration time) {
    LaneOutput lane;
    for (const Target target : {Target{.id = 1}, Target{.id = 1, .twin = 1}, Target{.id = 2}}) {
      lane.mode_s.reports.push_back(
          {.target = target, .time = kNoon + time, .stations = {1, 2, 3, 4}});
    }
    return publisher.step(Context(ideal_parts(sites, {.number = 1, .time = kNoon + time})),
                          {&lane, 1}, {});
  };
  Publisher old;
  const std::vector<Report> before = step(old, 0s).reports;
  Publisher next;
  ASSERT_TRUE(next.take_over(old.ledger()));
  const Publication first = step(next, 1s);
  EXPECT_EQ(first.ended.size(), 2U);
  EXPECT_EQ(first.reports.size(), 1U);
  const std::vector<Report> after = step(next, 2s).reports;
  EXPECT_GT(after.at(0).track, 3U);
  EXPECT_GT(after.at(1).track, 3U);
  EXPECT_EQ(after.at(2).track, before.at(2).track);
}

TEST(Publisher, AJumpOfTickTimeIsNoRestForATrackNumber) {
  const auto sites = std::make_shared<const Sites>(std::make_shared<const Network>());
  Publisher publisher;
  const auto step = [&](Duration time, const ModeSOutput& output) {
    const LaneOutput lane{output};
    const Context context(ideal_parts(sites, {.number = 1, .time = kNoon + time}));
    return publisher.step(context, {&lane, 1}, {}).reports;
  };
  const auto track_of = [&](Address address, Duration time) {
    const Report report{.target = {.id = address}, .time = kNoon + time, .stations = {1, 2, 3, 4}};
    return step(time, {.reports = {report}}).at(0).track;
  };
  const std::uint32_t first = track_of(1, 0s);
  step(1s, {.ended = {{.id = 1}}});
  step(1h, {});
  EXPECT_NE(track_of(2, 1h + 1s), first);
  for (Duration time = 2s; time < 62s; time += 1s) {
    step(1h + time, {});
  }
  EXPECT_EQ(track_of(3, 1h + 62s), first);
}

}  // namespace
}  // namespace wam::engine
