#include "feed/joining/gaps.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/scratch_folder.h"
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
  folder.add({kTestMidnight + 9s, kTestMidnight - 1500ms});
  folder.keep_tail(kTestMidnight - 1h, Bytes(3));
  static_cast<void>(scratch.write("shown.gaps/0 notes.centre-1.wanted", ""));

  const GapFolder::Wanted first = folder.oldest_wanted_of(0).value();
  EXPECT_EQ(first.gap.from, kTestMidnight - 2s);
  EXPECT_EQ(first.gap.to, kTestMidnight + 9s);
  EXPECT_EQ(GapFolder::finish(first, true).extension(), ".centre-1");
  EXPECT_EQ(GapFolder::finish(folder.oldest_wanted_of(0).value(), false).extension(),
            ".incomplete");
  EXPECT_FALSE(folder.oldest_wanted_of(0));
  EXPECT_EQ(folder.oldest_wanted_of(1).value().gap.to, first.gap.to);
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

TEST_F(FindingATick, OneThatFastClocksDatedDoesNotEndAGap) {
  const engine::Tick present{kPresent, time_at(kPresent)};
  EXPECT_EQ(credible_time({8'000'000, time_at(8'000'000) + 1h}, present), time_at(8'000'000));
  EXPECT_EQ(credible_time({8'000'000, time_at(8'000'000) - 1h}, present), time_at(8'000'000) - 1h);
  EXPECT_EQ(credible_time({kPresent + 1, present.time + 9s}, present), present.time + 9s);
}

TEST_F(FindingATick, OneThatFastClocksDatedLiesInItsGapWhicheverClocksDatedThat) {
  const engine::Tick present{kPresent, time_at(kPresent)};
  const WallTime truly = time_at(8'000'000);
  const engine::Tick tick{8'000'000, truly + 30s};
  EXPECT_TRUE(may_lie_in({truly + 29s, truly + 31s}, tick, present));
  EXPECT_TRUE(may_lie_in({truly - 1s, truly + 1s}, tick, present));
  EXPECT_FALSE(may_lie_in({truly + 31s, truly + 40s}, tick, present));
  EXPECT_FALSE(may_lie_in({truly - 9s, truly - 1s}, tick, present));
}

TEST(KnownBug, AGapAtATimeThatCameTwiceIsFetchedFromTheSecond) {
  constexpr TickNumber kSetBackAfter = 100'000;
  const auto time_at = [](TickNumber tick) {
    return kTestMidnight + static_cast<std::int64_t>(tick) * engine::kTickLength -
           (tick > kSetBackAfter ? 120s : 0s);
  };
  const TickNumber found =
      find_tick_before(time_at(99'000), 2, {110'000, time_at(110'000)}, time_at);
  ASSERT_LE(time_at(found), time_at(99'000));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(found, 99'000U), "found");
}

TEST_F(FindingATick, AHoleHidesNothingBeforeIt) {
  stopped_for = 10h;
  has = [](TickNumber tick) { return tick < 8'001'000 || tick > 9'900'000; };
  EXPECT_THAT(find(8'000'000), is_just_before(8'000'000));
  EXPECT_EQ(find(8'000'000, 8'001'000), 9'900'001U);
}

}  // namespace
}  // namespace wam::feed::joining
