#include "cluster/compute/ballots.h"

#include <gtest/gtest.h>

namespace wam::cluster {
namespace {

constexpr TickNumber kTick = 9;
constexpr SteadyTime kStart{1'000};
constexpr Ballots::Need kOfTileZero{kTick, 1};
constexpr Ballots::Need kOnALoneNode{kTick, 1, 1};

// Of every lane. All but the first always say the same.
Results lane_zero_says(std::uint8_t byte) {
  Results results{kTick, kOfTileZero.readers};
  for (const UnitId lane : ids_of(all_lanes())) {
    const std::uint8_t says = lane == 0 ? byte : 0;
    results.results.push_back({lane, {says}, 0, share({says})});
  }
  return results;
}

Results digests_only(Results results) {
  for (UnitResult& result : results.results) {
    result.output.reset();
  }
  return results;
}

std::optional<std::uint8_t> taken(const Ballots& ballots) {
  const auto count = ballots.count(kOfTileZero);
  return count.served.none() ? std::nullopt : std::optional(count.taken.front().output->front());
}

TEST(Ballots, TakesAResultAsSoonAsTwoNodesAgree) {
  Ballots ballots;
  ballots.add(1, lane_zero_says(7), kStart);
  ballots.add(1, lane_zero_says(7), kStart);
  EXPECT_EQ(taken(ballots), std::nullopt);

  ballots.add(2, digests_only(lane_zero_says(7)), kStart);
  EXPECT_EQ(taken(ballots), 7);
}

TEST(Ballots, TakesALoneResultOnlyWhereNoOtherNodeCanCompute) {
  Ballots ballots;
  ballots.add(1, lane_zero_says(7), kStart);
  EXPECT_EQ(taken(ballots), std::nullopt);
  EXPECT_EQ(ballots.lack(kOfTileZero, kStart).open, all_lanes());
  EXPECT_TRUE(ballots.count(kOnALoneNode).served.any());
}

TEST(Ballots, NamesTheNodeToAskWhenOnlyItsDigestsHaveCome) {
  Ballots ballots;
  ballots.add(2, digests_only(lane_zero_says(7)), kStart);
  EXPECT_TRUE(ballots.lack(kOfTileZero, kStart).unsupplied.empty());
  EXPECT_EQ(ballots.lack(kOfTileZero, kStart + kSecondCopyWait).unsupplied.at(2), all_lanes());
  EXPECT_EQ(taken(ballots), std::nullopt);

  ballots.add(2, lane_zero_says(7), kStart);
  ballots.add(1, digests_only(lane_zero_says(7)), kStart);
  EXPECT_EQ(taken(ballots), 7);
}

TEST(Ballots, ServesOnlyTheTilesWhoseSectionsAreThere) {
  Ballots ballots;
  ballots.add(1, lane_zero_says(7), kStart);
  ballots.add(2, lane_zero_says(7), kStart);
  EXPECT_EQ(ballots.count({kTick, 0b11}).served, kOfTileZero.readers);
  EXPECT_EQ(ballots.lack({kTick, 0b10}, kStart).open, all_lanes());
}

TEST(Ballots, ResultsThatDifferWaitForAThirdWhichNamesTheOddOne) {
  Ballots ballots;
  ballots.add(1, lane_zero_says(6), kStart);
  ballots.add(2, lane_zero_says(7), kStart);
  EXPECT_EQ(taken(ballots), std::nullopt);
  EXPECT_TRUE(ballots.disputed()[0]);

  const auto dissents = ballots.add(3, lane_zero_says(7), kStart);
  ASSERT_EQ(dissents.size(), 1U);
  EXPECT_EQ(dissents.front().node, 1);
  EXPECT_EQ(taken(ballots), 7);
  EXPECT_TRUE(ballots.disputed().none());
}

TEST(Ballots, ANodeMayReviseADisputedResultButNotAnAgreedOne) {
  Ballots ballots;
  ballots.add(1, lane_zero_says(6), kStart);
  ballots.add(2, lane_zero_says(7), kStart);
  ballots.add(1, lane_zero_says(5), kStart);
  EXPECT_EQ(taken(ballots), std::nullopt);

  EXPECT_TRUE(ballots.add(1, lane_zero_says(7), kStart).empty());
  ballots.add(2, lane_zero_says(8), kStart);
  EXPECT_EQ(taken(ballots), 7);
  EXPECT_TRUE(ballots.disputed().none());
}

}  // namespace
}  // namespace wam::cluster
