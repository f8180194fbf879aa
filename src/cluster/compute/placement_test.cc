#include "cluster/compute/placement.h"

#include <gmock/gmock.h>
#include <algorithm>
#include <map>
#include <string>

#include "engine/routing.h"

namespace wam::cluster {
namespace {

using ::testing::Contains;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Gt;

struct Cluster {
  Cluster(NodeId nodes, int zones) {
    for (NodeId id = 1; id <= nodes; ++id) {
      members.push_back({.id = id, .zone = std::to_string(id % zones), .voter = id <= 3});
    }
  }

  [[nodiscard]] std::vector<Candidate> without(NodeId down) const {
    std::vector<Candidate> candidates;
    candidates.reserve(members.size());
    for (const recording::Member& member : members) {
      candidates.push_back({&member, member.id != down});
    }
    return candidates;
  }

  std::vector<recording::Member> members;
};

int most_lanes_on_one_node(const LanePlacement& placement) {
  std::map<NodeId, int> lanes;
  int most = 0;
  for (const auto& nodes : placement) {
    for (const NodeId node : nodes) {
      most = std::max(most, ++lanes[node]);
    }
  }
  return most;
}

TEST(Placement, SpreadsTwoCopiesEvenlyOverDifferentZones) {
  for (const NodeId nodes : {3, 6, 12, 24}) {
    const LanePlacement placement = place_lanes(Cluster(nodes, 3).without(0), 2, {});
    for (const auto& copies : placement) {
      ASSERT_EQ(copies.size(), 2U);
      EXPECT_NE(copies[0] % 3, copies[1] % 3);
    }
    const int sharing = nodes <= 6 ? nodes : nodes - 3;  // A large cluster spares its voters.
    EXPECT_LE(most_lanes_on_one_node(placement), 2 * 96 / sharing + 4) << nodes;
  }
}

TEST(Placement, MovesOnlyTheLanesOfANodeThatIsDown) {
  const Cluster cluster(12, 12);
  const LanePlacement before = place_lanes(cluster.without(0), 2, {});
  const LanePlacement after = place_lanes(cluster.without(5), 2, {});
  for (std::size_t lane = 0; lane < before.size(); ++lane) {
    EXPECT_EQ(after[lane].size(), 2U);
    for (const NodeId node : before[lane]) {
      EXPECT_THAT(after[lane], Contains(node).Times(node == 5 ? 0 : 1));
    }
  }
  const int share = (most_lanes_on_one_node(before) + 7) / 8;  // Eight nodes that are no voters.
  EXPECT_LE(most_lanes_on_one_node(after), most_lanes_on_one_node(before) + share);
}

TEST(Placement, GivesFewerLanesToTheNodesThatRunTheCommonestSquawk) {
  const LanePlacement placement = place_lanes(Cluster(12, 12).without(0), 2, {});
  for (const NodeId node : placement[engine::lane_of_code(07000)]) {
    const auto runs = [node](const auto& nodes) { return std::ranges::count(nodes, node) > 0; };
    EXPECT_LE(std::ranges::count_if(placement, runs), most_lanes_on_one_node(placement) - 4);
  }
}

TEST(Placement, LeavesTheVotersOfALargeClusterToPublish) {
  for (const auto& copies : place_lanes(Cluster(12, 3).without(0), 2, {})) {
    EXPECT_THAT(copies, Each(Gt(3)));
  }
}

TEST(Placement, PassingAVoteOnStartsFewLanes) {
  for (const auto& [nodes, most_started] : {std::pair(5, 0), std::pair(12, 2 * 96 / 9 + 4)}) {
    Cluster cluster(nodes, 3);
    const LanePlacement before = place_lanes(cluster.without(1), 2, {});
    std::swap(cluster.members[0].voter, cluster.members[3].voter);
    const LanePlacement after = place_lanes(cluster.without(1), 2, {});
    int started = 0;
    for (std::size_t lane = 0; lane < after.size(); ++lane) {
      for (const NodeId node : after[lane]) {
        started += std::ranges::count(before[lane], node) == 0 ? 1 : 0;
      }
    }
    EXPECT_LE(started, most_started) << nodes;
  }
}

TEST(Placement, GivesADisputedLaneAThirdNode) {
  const LanePlacement placement = place_lanes(Cluster(3, 3).without(0), 2, LaneSet{}.set(7));
  EXPECT_EQ(placement[7].size(), 3U);
  EXPECT_EQ(placement[8].size(), 2U);
}

TEST(Placement, StoresStartAtTheGatewayAndUseNewZonesFirst) {
  Cluster cluster(5, 5);
  cluster.members[4].zone = cluster.members[3].zone;
  EXPECT_THAT(rank_stores(cluster.without(1), 4), ElementsAre(4, 2, 3, 5));
}

}  // namespace
}  // namespace wam::cluster
