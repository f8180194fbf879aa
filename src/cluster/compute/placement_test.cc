#include "cluster/compute/placement.h"

#include <gmock/gmock.h>
#include <algorithm>
#include <numeric>
#include <string>

namespace wam::cluster {
namespace {

struct Cluster {
  Cluster(NodeId nodes, int zones, std::size_t its_copies = 2)
      : copies(its_copies), members(nodes) {
    for (NodeId id = 1; id <= nodes; ++id) {
      members[id - 1] = {.id = id, .zone = std::to_string(id % zones), .voter = id <= 3};
      seats.push_back({{&members[id - 1], true}});
    }
    for (std::size_t unit = 0; unit < kUnitCount; ++unit) {
      costs[unit] = 200 + 70 * static_cast<double>(unit % 7);
    }
    plan();
  }

  void plan(const UnitSet& disputed = {}) {
    place_units(seats, costs, copies, disputed);
    even_out(seats, costs);
  }

  [[nodiscard]] std::vector<const recording::Member*> copies_of(UnitId unit) const {
    std::vector<const recording::Member*> nodes;
    for (const Seat& seat : seats) {
      if (seat.units[unit]) {
        nodes.push_back(seat.node.member);
      }
    }
    return nodes;
  }

  [[nodiscard]] bool has_each_in_two_zones() const {
    return std::ranges::all_of(ids_of(~UnitSet{}), [this](UnitId unit) {
      const auto nodes = copies_of(unit);
      return nodes.size() == 2 && !same_zone(*nodes[0], *nodes[1]);
    });
  }

  [[nodiscard]] double most_over_mean() const {
    double most = 0;
    for (const Seat& seat : seats) {
      double load = 0;
      for (const UnitId unit : ids_of(seat.units)) {
        load += costs[unit];
      }
      most = std::max(most, load);
    }
    const auto up = std::ranges::count_if(seats, &Candidate::available, &Seat::node);
    return most * static_cast<double>(up) / (2 * std::reduce(costs.begin(), costs.end()));
  }

  [[nodiscard]] std::size_t started_since(const std::vector<Seat>& before) const {
    std::size_t started = 0;
    for (std::size_t seat = 0; seat < seats.size(); ++seat) {
      started += (seats[seat].units & ~before[seat].units).count();
    }
    return started;
  }

  [[nodiscard]] int pairs_that_share_a_unit() const {
    int pairs = 0;
    for (std::size_t a = 0; a < seats.size(); ++a) {
      for (std::size_t b = 0; b < a; ++b) {
        pairs += (seats[a].units & seats[b].units).any() ? 1 : 0;
      }
    }
    return pairs;
  }

  std::size_t copies;
  std::vector<recording::Member> members;
  std::vector<Seat> seats;
  Costs costs{};
};

TEST(Placement, SpreadsTwoCopiesEvenlyOverDifferentZones) {
  // The mean counts no votes, and voters get less.
  for (const auto& [nodes, most] : {std::pair(3, 1.01), {6, 1.11}, {12, 1.12}, {24, 1.15}}) {
    const Cluster cluster(static_cast<NodeId>(nodes), 3);
    EXPECT_TRUE(cluster.has_each_in_two_zones()) << nodes;
    EXPECT_LT(cluster.most_over_mean(), most) << nodes;
  }
}

TEST(Placement, MovesOnlyTheUnitsOfANodeThatIsDownAndGivesItItsShareBack) {
  Cluster cluster(12, 12);
  std::vector<Seat> before = cluster.seats;
  cluster.seats[4].node.available = false;
  cluster.plan();
  EXPECT_TRUE(cluster.seats[4].units.none());
  EXPECT_EQ(cluster.started_since(before), before[4].units.count());
  EXPECT_TRUE(cluster.has_each_in_two_zones());
  EXPECT_LT(cluster.most_over_mean(), 1.2);

  before = cluster.seats;
  cluster.seats[4].node.available = true;
  cluster.plan();
  EXPECT_GT(cluster.seats[4].units.count(), 15U);
  EXPECT_EQ(cluster.started_since(before), cluster.seats[4].units.count());
  EXPECT_TRUE(cluster.has_each_in_two_zones());
}

TEST(Placement, KeepsALargeClusterInGroupsThroughALossAndAReturn) {
  Cluster cluster(24, 3, 3);
  EXPECT_EQ(cluster.pairs_that_share_a_unit(), 24);  // Of 276.
  const std::vector<Seat> before = cluster.seats;
  cluster.seats[10].node.available = false;
  cluster.plan();
  for (std::size_t seat = 0; seat < before.size(); ++seat) {
    EXPECT_LE((cluster.seats[seat].units & ~before[seat].units).count(), 8U);
  }
  cluster.seats[10].node.available = true;
  cluster.plan();
  EXPECT_LE(cluster.pairs_that_share_a_unit(), 36);
}

TEST(Placement, GivesANewNodeItsShareOfAnIdleCluster) {
  Cluster cluster(3, 3);
  cluster.costs = {};
  cluster.seats[2].node.available = false;
  cluster.plan();
  cluster.seats[2].node.available = true;
  cluster.plan();
  EXPECT_GT(cluster.seats[2].units.count(), 120U);
}

TEST(Placement, ClearsTheNodesOfAUnitThatGrowsCostlyAndThenRests) {
  Cluster cluster(12, 3);
  cluster.costs[100] = 12'000;
  cluster.plan();
  EXPECT_LT(cluster.most_over_mean(), 1.2);
  EXPECT_TRUE(cluster.has_each_in_two_zones());

  const std::vector<Seat> before = cluster.seats;
  cluster.costs[100] *= 1.1;
  cluster.plan();
  EXPECT_EQ(cluster.started_since(before), 0U);
}

TEST(Placement, GivesASlowNodeLess) {
  Cluster cluster(6, 6);
  const std::size_t before = cluster.seats[5].units.count();
  cluster.seats[5].slowness = 2;
  cluster.plan();
  EXPECT_LT(cluster.seats[5].units.count(), before * 3 / 4);
  EXPECT_TRUE(cluster.has_each_in_two_zones());
}

TEST(Placement, PassingAVoteOnMovesNothing) {
  for (const NodeId nodes : {5, 12, 24}) {
    Cluster cluster(nodes, 3);
    cluster.seats[0].node.available = false;
    cluster.plan();
    const std::vector<Seat> before = cluster.seats;
    std::swap(cluster.members[0].voter, cluster.members[3].voter);
    cluster.plan();
    EXPECT_EQ(cluster.started_since(before), 0U) << nodes;
  }
}

TEST(Placement, EmptiesANodeThatIsLeaving) {
  Cluster cluster(5, 5);
  cluster.members[4].leaving = true;
  cluster.plan();
  EXPECT_TRUE(cluster.seats[4].units.none());
  EXPECT_TRUE(cluster.has_each_in_two_zones());
}

TEST(Placement, GivesADisputedUnitAThirdNode) {
  Cluster cluster(3, 3);
  cluster.plan(UnitSet{}.set(7));
  EXPECT_EQ(cluster.copies_of(7).size(), 3U);
  EXPECT_EQ(cluster.copies_of(8).size(), 2U);
  cluster.plan();
  EXPECT_TRUE(cluster.has_each_in_two_zones());
}

}  // namespace
}  // namespace wam::cluster
