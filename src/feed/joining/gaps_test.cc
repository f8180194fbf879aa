#include "feed/joining/gaps.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/scratch_folder.h"
#include "feed/joining/gap_span.h"
#include "feed/test_reports.h"

namespace wam::feed::joining {
namespace {

using engine::TickNumber;
using ::testing::AllOf;
using ::testing::Ge;
using ::testing::Le;

TEST(GapFolder, EachCentresPartIsWantedUntilItIsFinished) {
  ScratchFolder scratch;
  const GapFolder folder(scratch.path() / "shown");
  EXPECT_FALSE(folder.oldest_wanted_of(0));
  folder.add({kTestMidnight + 1h, kTestMidnight + 2h});
  const Gap set_back{kTestMidnight + 9s, kTestMidnight - 1500ms, {}, {{{7, 900}}}, {kTestMidnight}};
  folder.add(set_back);
  folder.keep_tail(kTestMidnight - 1h, Bytes(3));
  static_cast<void>(scratch.write("shown.gaps/0 notes.centre-1.wanted", ""));

  EXPECT_EQ(folder.oldest_wanted_of(0).value().gap, set_back);
  std::filesystem::path bounds = folder.oldest_wanted_of(0).value().draft;
  ASSERT_TRUE(
      remove(bounds.replace_extension().replace_extension("bounds-1")));  // As 0.5.0 left it.
  const GapFolder::Wanted first = folder.oldest_wanted_of(0).value();
  EXPECT_EQ(first.gap.from, kTestMidnight - 2s);
  EXPECT_EQ(first.gap.to, kTestMidnight + 9s);
  EXPECT_EQ(GapFolder::finish(first, true).extension(), ".centre-1");
  EXPECT_EQ(GapFolder::finish(folder.oldest_wanted_of(0).value(), false).extension(),
            ".incomplete");
  EXPECT_FALSE(folder.oldest_wanted_of(0));
  EXPECT_EQ(folder.oldest_wanted_of(1).value().gap, set_back);
}

class FindingATick : public ::testing::Test {
 protected:
  static constexpr TickNumber kPresent = 10'000'000;
  static constexpr TickNumber kStoppedAfter = 9'000'000;

  [[nodiscard]] WallTime time_at(TickNumber tick) const {
    return kTestMidnight + static_cast<std::int64_t>(tick) * engine::kTickLength +
           (tick > kStoppedAfter ? stopped_for : 0s);
  }

  TickNumber find(TickNumber wanted, TickNumber least = 2) {
    return find_tick_before(time_at(wanted), least, {kPresent, time_at(kPresent)},
                            [&](TickNumber tick) {
                              ++questions;
                              return has(tick) ? std::optional(time_at(tick)) : std::nullopt;
                            });
  }

  static auto is_just_before(TickNumber tick) { return AllOf(Le(tick), Ge(tick - 400)); }

  Duration stopped_for{};
  std::function<bool(TickNumber)> has = [](TickNumber) { return true; };
  int questions = 0;
};

TEST_F(FindingATick, TakesOneQuestionIfTheCentreHasNotStopped) {
  EXPECT_THAT(find(8'000'000), is_just_before(8'000'000));
  EXPECT_EQ(questions, 1);
}

TEST_F(FindingATick, LooksPastAStopAndWhatHasExpired) {
  stopped_for = 100h;
  has = [](TickNumber tick) { return tick >= 7'000'000; };
  EXPECT_THAT(find(kStoppedAfter), is_just_before(kStoppedAfter));
  EXPECT_LE(questions, 25);
  EXPECT_EQ(find(6'000'000), 7'000'000U);
}

TEST_F(FindingATick, AHoleHidesNothingBeforeIt) {
  stopped_for = 10h;
  has = [](TickNumber tick) { return tick < 8'001'000 || tick > 9'900'000; };
  EXPECT_THAT(find(8'000'000), is_just_before(8'000'000));
  EXPECT_EQ(find(8'000'000, 8'001'000), 9'900'001U);
}

// One centre's history under wrong clocks, and a gap in a feed's file.
class GapUnderWrongClocks : public ::testing::Test {
 protected:
  GapUnderWrongClocks() { report_for(5min); }

  void report_for(Duration span, std::size_t reports = 1) {
    for (const WallTime end = now + span; now < end;) {
      now = now + engine::kTickLength;
      const TickNumber tick = history_.size() + 1;
      history_.push_back({.tick = {tick, now + fast_by}});
      history_.back().reports.resize(tick % 40 == 0 ? reports : 0);
    }
  }
  void be_blind_for(Duration span) { report_for(span, 0); }
  void stop_for(Duration span) {
    now = now + span;
    lineage_.push_back({lineage_.size() + 1, recording::Branch::Cause::kResumed,
                        history_.size() + 1, now + fast_by, history_.back().tick.time});
  }

  [[nodiscard]] MachineTime here() const { return {now + feed_fast_by, {now.ns}, "boot"}; }

  // The picture's time may be the other centre's.
  void begin_gap(Duration picture_fast_by) {
    after_ = history_.size();
    gap = gap_after({1, after_, lineage_, {}, now + picture_fast_by}, {});
  }
  void end_gap(Duration picture_fast_by) {
    through_ = history_.size();
    gap.to = now + picture_fast_by;
    gap.noticed = here();
  }

  // Expects every report of the gap. Returns how many others are fetched.
  int fetch() {
    const GapSpan span(gap, 0, {1, history_.size(), lineage_, {}, history_.back().tick.time},
                       here());
    report_for(11s);
    TickNumber tick = span.first(2, [&](TickNumber it) { return history_.at(it - 1).tick.time; });
    EXPECT_TRUE(span.is_whole_from(history_.at(tick - 1).tick));
    TickNumber inside = 0;
    int outside = 0;
    for (; !span.is_over_at(history_.at(tick - 1)); ++tick) {
      if (span.holds(history_[tick - 1].tick) && !history_[tick - 1].reports.empty()) {
        const bool is_inside = after_ < tick && tick <= through_;
        inside += is_inside ? 1 : 0;
        outside += is_inside ? 0 : 1;
      }
    }
    EXPECT_EQ(inside, std::ranges::count_if(std::span(history_).first(through_).subspan(after_),
                                            [](const auto& it) { return !it.reports.empty(); }));
    return outside;
  }

  WallTime now = kTestMidnight;
  Duration fast_by{};
  Duration feed_fast_by{};
  Gap gap;

 private:
  std::vector<engine::Publication> history_;
  recording::Lineage lineage_{{.id = 1, .first_tick = 1}};
  TickNumber after_ = 0;
  TickNumber through_ = 0;
};

TEST_F(GapUnderWrongClocks, BeginsWhereTheCentreWasThoughTheOtherDatedItLater) {
  begin_gap(2min);
  report_for(3min);
  end_gap(0s);
  report_for(5min);
  EXPECT_LE(fetch(), 22);
}

TEST_F(GapUnderWrongClocks, BeginsAtTheFirstOfATimeThatCameTwice) {
  fast_by = 2min;
  be_blind_for(10s);
  begin_gap(fast_by);
  be_blind_for(10s);
  fast_by = 0s;
  report_for(3min);
  end_gap(0s);
  EXPECT_LE(fetch(), 22);
}

TEST_F(GapUnderWrongClocks, BeginsAtThePicturesLastReportForACentreThatWasNotHeard) {
  begin_gap(2min);
  gap.start = {.reported = now - 5s};
  report_for(3min);
  end_gap(0s);
  EXPECT_LE(fetch(), 27);
}

TEST_F(GapUnderWrongClocks, IsWholeForACentreThatWasNotHeardThoughFastClocksDatedTheLastReport) {
  begin_gap(2min);
  gap.start = {.reported = gap.from, .seen = here()};
  report_for(3min);
  end_gap(0s);
  stop_for(100h);
  report_for(1min);
  EXPECT_LE(fetch(), 27);
}

TEST_F(GapUnderWrongClocks, IsWholeForACentreThatWasNotHeardAndReturnsWithSlowClocks) {
  be_blind_for(3min);
  begin_gap(0s);
  gap.start = {.reported = now, .seen = here()};
  fast_by = -2min;
  report_for(1min);
  fast_by = 0s;
  report_for(1min);
  end_gap(0s);
  EXPECT_LE(fetch(), 22);
}

TEST_F(GapUnderWrongClocks, IsWholeForACentreThatWasNotHeardThoughTheFeedsClockIsPutForward) {
  feed_fast_by = -1h;
  begin_gap(0s);
  gap.start = {.reported = now, .seen = here()};
  report_for(1min);
  feed_fast_by = 0s;
  end_gap(0s);
  EXPECT_LE(fetch(), 27);
}

TEST_F(GapUnderWrongClocks, IsWholeThoughTheFeedsClockIsPutForwardBeforeTheFetch) {
  begin_gap(0s);
  report_for(3min);
  end_gap(-2min);
  feed_fast_by = 1h;
  report_for(1min);
  EXPECT_LE(fetch(), 22);
}

// journal/bugs/a-clock-step-made-a-whole-part-incomplete.md
TEST(KnownBug, AWholePartIsIncompleteIfTheFeedsMachineRestartsWithItsClockPutForward) {
  const recording::Lineage lineage{{.id = 1, .first_tick = 1}};
  const WallTime now = kTestMidnight + 15s;
  const Gap gap{.from = kTestMidnight,
                .to = now,
                .start = {.seen = {.wall = kTestMidnight - 1h, .boot = "first"}}};
  const GapSpan span(gap, 0, {1, 6000, lineage, {}, now}, {.wall = now, .boot = "second"});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(span.is_whole_from({2, now - 150s})), "is_whole_from");
}

TEST_F(GapUnderWrongClocks, GoesOnPastAFastBootThoughTheCentreHasSinceBeenPaused) {
  begin_gap(0s);
  fast_by = 1h;
  be_blind_for(20s);
  fast_by = 0s;
  report_for(1min);
  end_gap(0s);
  now = now + 2h;
  report_for(1min);
  EXPECT_LE(fetch(), 22);
}

TEST_F(GapUnderWrongClocks, HasWhatFastClocksDatedThoughTheCentreHasSinceStopped) {
  begin_gap(0s);
  fast_by = 2min;
  report_for(1min);
  end_gap(0s);
  be_blind_for(125s);
  fast_by = 0s;
  report_for(1min);
  stop_for(1h);
  report_for(1min);
  EXPECT_LE(fetch(), 22);
}

TEST_F(GapUnderWrongClocks, EndsWhereTheCentreWasThoughTheOtherDatedItEarlier) {
  begin_gap(0s);
  report_for(3min);
  end_gap(-2min);
  report_for(5min);
  EXPECT_LE(fetch(), 22);
}

TEST(GapSpan, APlaceThatASnapshotTookAwayGivesAllSinceThatAndIsNotWhole) {
  const recording::Lineage lineage{{.id = 1, .first_tick = 1},
                                   {2, recording::Branch::Cause::kResumed, 5000}};
  const GapSpan span({.start = {{{1, 9000}}}}, 0, {1, 6000, lineage}, {});
  EXPECT_THAT(span.first(2, {}), AllOf(Le(5000), Ge(4500)));
  EXPECT_FALSE(span.is_whole_from({4500}));
}

TEST(GapSpan, APlaceOnABranchThatASnapshotTookAwayIsNotWhole) {
  const recording::Lineage lineage{{.id = 1, .first_tick = 1},
                                   {3, recording::Branch::Cause::kResumed, 5000}};
  const Gap gap{kTestMidnight, kTestMidnight + 15s, {}, {{{2, 9000, 1}}}};
  const engine::Tick before{4500, kTestMidnight - 1min};
  EXPECT_FALSE(GapSpan(gap, 1, {1, 6000, lineage}, {}).is_whole_from(before));
  EXPECT_TRUE(GapSpan(gap, 0, {1, 6000, lineage}, {}).is_whole_from(before));
}

TEST(GapSpan, APlaceIsKnownByItsBranchThoughTheCentresHaveChangedPlaces) {
  const recording::Lineage lineage{{.id = 1, .first_tick = 1}};
  const Gap gap{.start = {{{1, 5000, 0}, {2, 9000, 1}}}};
  EXPECT_TRUE(GapSpan(gap, 1, {1, 6000, lineage}, {}).is_whole_from({4500}));
}

TEST(GapSpan, ARestoreThatSpansItIsNotWholeThoughThereIsNoPlace) {
  const auto is_whole_if_restored = [](Duration to, Duration at) {
    const recording::Lineage lineage{
        {.id = 1, .first_tick = 1},
        {3, recording::Branch::Cause::kRestored, 5000, kTestMidnight + at, kTestMidnight + to}};
    return GapSpan({kTestMidnight, kTestMidnight + 15s}, 1, {1, 6000, lineage}, {})
        .is_whole_from({4500, kTestMidnight - 1min});
  };
  EXPECT_FALSE(is_whole_if_restored(-50s, 1min));
  EXPECT_TRUE(is_whole_if_restored(20s, 1min));
  EXPECT_TRUE(is_whole_if_restored(-50s, -20s));
}

TEST_F(GapUnderWrongClocks, DoesNotWaitForAnEndThatLiesInTheFuture) {
  begin_gap(0s);
  report_for(1min);
  end_gap(24h);
  EXPECT_LE(fetch(), 22);
}

}  // namespace
}  // namespace wam::feed::joining
