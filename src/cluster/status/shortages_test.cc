#include "cluster/status/shortages.h"

#include <gmock/gmock.h>

namespace wam::cluster {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Shortages : public testing::Test {
 protected:
  // Each letter is a node's zone. Each uses 1.6 of 4 cores, of which 0.4 for stations.
  void make(std::string_view zones) {
    nodes.clear();
    for (const char zone : zones) {
      const auto id = static_cast<recording::NodeId>(nodes.size() + 1);
      nodes.push_back({.member = {.id = id, .name = "n" + std::to_string(id), .zone = {zone}},
                       .load = NodeLoad{{.cpu_free_pct = 240, .cpu_pct = {40, 20, 100}}, 1000}});
    }
  }
  MachineLoad& machine(int id) { return nodes.at(id - 1).load.value().machine; }
  void queue(recording::NodeId from, int to) {
    nodes.at(to - 1).load.value().queues.push_back({from, 80});
  }
  [[nodiscard]] std::vector<std::string> said() const {
    return shortage_texts(judge_load(nodes).shortages, nodes);
  }

  std::vector<MemberStatus> nodes;
};

TEST_F(Shortages, RoomIsThatOfTheNodeWhichInheritsMost) {
  make("abc");
  EXPECT_THAT(said(), IsEmpty());
  EXPECT_EQ(judge_load(nodes).saved_per_s, 3000);
  EXPECT_EQ(judge_load(nodes).capacity_used_pct, 40);
  EXPECT_EQ(judge_load(nodes).capacity_used_with_one_lost_pct, 45);
  machine(2).cpu_free_pct = 40;  // Something else runs there.
  EXPECT_EQ(judge_load(nodes).capacity_used_with_one_lost_pct, 90);
  make("abcabc");
  EXPECT_EQ(judge_load(nodes).capacity_used_with_one_lost_pct, 67);
  make("abcdef");
  EXPECT_EQ(judge_load(nodes).capacity_used_with_one_lost_pct, 47);
  make("a");
  EXPECT_EQ(judge_load(nodes).capacity_used_with_one_lost_pct, std::nullopt);
}

TEST_F(Shortages, AStarvedNodeIsNotBlamedForItsDiskNorAnotherForTheLinks) {
  make("abc");
  for (const recording::NodeId starved : {1, 2}) {
    machine(starved).own_waiting_pct = 70;
    machine(starved).sync_us = 200'000;
    queue(starved, 3);
    queue(3, starved);
  }
  EXPECT_THAT(said(), ElementsAre("n1 and n2 are short of CPU"));
}

TEST_F(Shortages, ANodeMayFillItsOwnCores) {
  make("abc");
  machine(3) = {.cpu_free_pct = 10, .cpu_pct = {40, 20, 330}, .engine_waiting_pct = 150};
  EXPECT_THAT(said(), ElementsAre("n3 is short of CPU"));
}

TEST_F(Shortages, ALinkIsNamedByTheEndThatItsQueuesShare) {
  make("abc");
  queue(2, 1);
  EXPECT_THAT(said(), IsEmpty());
  queue(2, 3);
  queue(1, 2);
  queue(3, 2);
  machine(1).sync_us = 90'000;
  EXPECT_THAT(said(), ElementsAre("n1 has a slow disk", "n2 has a full link"));
}

TEST_F(Shortages, AMomentsPauseHidesNoFullLink) {
  make("abc");
  queue(2, 1);
  queue(2, 3);
  machine(2).pauses = 1;
  EXPECT_THAT(said(), ElementsAre("n2 has a full link"));
  machine(2).paused_pct = 2;
  EXPECT_THAT(said(), IsEmpty());
}

TEST_F(Shortages, AQueueCanMakeAClockSeemSlowButNotFast) {
  make("abc");
  queue(2, 1);
  nodes[1].clock_error = -13s;
  EXPECT_TRUE(may_only_seem_slow(nodes[1], nodes[0]));
  EXPECT_FALSE(may_only_seem_slow(nodes[1], nodes[2]));
  nodes[1].clock_error = 13s;
  EXPECT_FALSE(may_only_seem_slow(nodes[1], nodes[0]));
}

TEST_F(Shortages, OnePauseIsNoStutter) {
  EXPECT_FALSE(stutters({.pauses = 1, .paused_pct = 80}));
  EXPECT_FALSE(stutters({.pauses = 3, .paused_pct = 7}));
  EXPECT_TRUE(stutters({.pauses = 8, .paused_pct = 45}));
}

}  // namespace
}  // namespace wam::cluster
