#include "cluster/publish/ballots.h"

#include <gtest/gtest.h>

namespace wam::cluster {
namespace {

constexpr TickNumber kTick = 9;
constexpr SteadyTime kStart{1'000};

LaneResults lane_zero_says(std::uint8_t byte) { return {1, kTick, {{0, share({byte})}}}; }

std::optional<std::uint8_t> taken(const Ballots& ballots, SteadyTime now) {
  const auto count = ballots.count(kTick, {{1, ~LaneSet{}}, {2, ~LaneSet{}}}, now);
  return count.open[0] ? std::nullopt : std::optional(count.taken.front().output->front());
}

TEST(Ballots, TakesAResultAsSoonAsTwoNodesAgree) {
  Ballots ballots;
  ballots.add(1, lane_zero_says(7), kStart);
  ballots.add(1, lane_zero_says(7), kStart);
  EXPECT_EQ(taken(ballots, kStart), std::nullopt);

  ballots.add(2, lane_zero_says(7), kStart);
  EXPECT_EQ(taken(ballots, kStart), 7);
}

TEST(Ballots, TakesALoneResultWhenTheOtherIsLateOrNotExpected) {
  Ballots ballots;
  ballots.add(1, lane_zero_says(7), kStart);
  EXPECT_EQ(taken(ballots, kStart + kSecondCopyWait), 7);
  EXPECT_FALSE(ballots.count(kTick, {{1, ~LaneSet{}}}, kStart).open[0]);
  EXPECT_EQ(ballots.count(kTick, {}, kStart).alone, 1U);
  ballots.add(2, lane_zero_says(7), kStart);
  EXPECT_EQ(ballots.count(kTick, {}, kStart).alone, 0U);
}

TEST(Ballots, ResultsThatDifferWaitForAThirdWhichNamesTheOddOne) {
  Ballots ballots;
  ballots.add(1, lane_zero_says(6), kStart);
  ballots.add(2, lane_zero_says(7), kStart);
  EXPECT_EQ(taken(ballots, kStart + 1h), std::nullopt);
  EXPECT_TRUE(ballots.disputed()[0]);

  const auto dissents = ballots.add(3, lane_zero_says(7), kStart);
  ASSERT_EQ(dissents.size(), 1U);
  EXPECT_EQ(dissents.front().node, 1);
  EXPECT_EQ(taken(ballots, kStart), 7);
  EXPECT_TRUE(ballots.disputed().none());
}

TEST(Ballots, ANodeMayReviseADisputedResultButNotAnAgreedOne) {
  Ballots ballots;
  ballots.add(1, lane_zero_says(6), kStart);
  ballots.add(2, lane_zero_says(7), kStart);
  ballots.add(1, lane_zero_says(5), kStart);
  EXPECT_EQ(taken(ballots, kStart + 1h), std::nullopt);

  EXPECT_TRUE(ballots.add(1, lane_zero_says(7), kStart).empty());
  ballots.add(2, lane_zero_says(8), kStart);
  EXPECT_EQ(taken(ballots, kStart), 7);
  EXPECT_TRUE(ballots.disputed().none());
}

}  // namespace
}  // namespace wam::cluster
