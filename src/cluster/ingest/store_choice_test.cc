#include "cluster/ingest/store_choice.h"

#include <gmock/gmock.h>
#include <algorithm>
#include <map>
#include <string>
#include <string_view>

namespace wam::cluster {
namespace {

using ::testing::ElementsAre;

// A letter for each node's zone, in capitals for a voter.
std::vector<recording::Member> members_of(std::string_view zones) {
  std::vector<recording::Member> members;
  for (const char zone : zones) {
    members.push_back({.id = static_cast<NodeId>(members.size() + 1),
                       .zone = std::string(1, static_cast<char>(std::tolower(zone))),
                       .voter = std::isupper(zone) != 0});
  }
  return members;
}

std::vector<Candidate> without(const std::vector<recording::Member>& members, NodeId down) {
  std::vector<Candidate> candidates;
  candidates.reserve(members.size());
  for (const recording::Member& member : members) {
    candidates.push_back({&member, member.id != down});
  }
  return candidates;
}

// Of the nodes without a vote, what the fullest gets from other gateways over what the emptiest
// does. Node 1 is `busiest` times as busy as each other gateway.
double unevenness(std::string_view zones, std::uint64_t turns, double busiest) {
  const auto members = members_of(zones);
  std::map<NodeId, double> stored;
  for (const recording::Member& gateway : members) {
    for (std::uint64_t turn = 0; turn < turns; ++turn) {
      const auto stores = choose_stores(without(members, 0), gateway.id, turn, 3);
      EXPECT_EQ(stores.at(0), gateway.id);
      for (const NodeId store : {stores.at(1), stores.at(2)}) {
        stored[store] += gateway.id == 1 ? busiest : 1;
      }
    }
  }
  std::vector<double> shares;
  for (const recording::Member& member : members) {
    if (!member.voter) {
      shares.push_back(stored[member.id]);
    }
  }
  return std::ranges::max(shares) / std::ranges::min(shares);
}

TEST(StoreChoice, StartsAtTheGatewayAndUsesNewZonesFirst) {
  const auto members = members_of("ABCdd");
  EXPECT_THAT(choose_stores(without(members, 1), 4, 0, 5), ElementsAre(4, 2, 3, 5));
}

TEST(StoreChoice, DisksFillEvenlyHoweverTheNodesAreListed) {
  for (const auto* zones : {"AaaaBbbbCccc", "ABCabcabcabc", "AaaaaaaaBbbbbbbbCccccccc",
                            "AaaBbbCccddd", "ABCdefghijkl", "AAaaaaBbbbb"}) {
    EXPECT_LT(unevenness(zones, 504, 1), 1.15) << zones;
  }
}

TEST(StoreChoice, ABusyGatewaysCopiesAreSpread) {
  EXPECT_LT(unevenness("ABCdefghijkl", 504, 20), 1.05);
}

TEST(StoreChoice, NoNodeIsCrowdedWithinOneTurn) {
  EXPECT_LE(unevenness("AaaaaaaaBbbbbbbbCccccccc", 1, 1), 1.5);
}

TEST(StoreChoice, ThePlanAllowsForALostNodeAndForSmallZones) {
  EXPECT_EQ(fullest_store_share(members_of("ABCd")), 1);
  EXPECT_NEAR(fullest_store_share(members_of("ABCdefg")), 3.0 / 6, 0.01);
  // The two that are left beside a zone's voter share all blocks but that voter's own.
  EXPECT_NEAR(fullest_store_share(members_of("AaaaBbbbCccc")), 10.0 / 11 / 2, 0.03);
  EXPECT_EQ(fullest_store_share(members_of("AaaaBbbbC")), 1);
}

}  // namespace
}  // namespace wam::cluster
