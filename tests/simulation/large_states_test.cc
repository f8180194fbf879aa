// States so large that checkpoints only name them, and they stay with the nodes that made them.
#include <gtest/gtest.h>

#include "audit.h"
#include "cluster/compute/checkpoints.h"
#include "process.h"
#include "run.h"
#include "scene.h"
#include "seeds.h"

namespace wam::simulation {
namespace {

using cluster::kCheckpointTicks;
using engine::TickNumber;

class LargeStates : public testing::Test {
 protected:
  static constexpr NodeId kNodes = 12;

  LargeStates() { world.has_large_states = true; }

  bool reaches(TickNumber tick, Duration within = 40s) {
    return world.timeline.run_until([&] { return world.witness.last_tick() > tick; }, within);
  }

  std::uint64_t counted_by_voters(const std::string& name) {
    std::uint64_t total = 0;
    for (const NodeId voter : {1, 2, 3}) {
      total += world.process(voter)->node().status().counters[name];
    }
    return total;
  }

  void restart(NodeId first, NodeId last) {
    for (NodeId node = first; node <= last; ++node) {
      scene.machine(node).kill();
      scene.machine(node).start();
    }
  }

  void TearDown() override {
    for (const auto& [id, machine] : world.machines) {
      machine->kill();
    }
    audit_history(world);
  }

  Scene scene{1, kNodes};
  World& world = scene.world;
};

TEST_F(LargeStates, AVoterFetchesThemOnlyToSaveThemAndAColdStartGoesOnFromThere) {
  ASSERT_TRUE(reaches(5 * kCheckpointTicks + 60));
  const std::uint64_t joined_before = counted_by_voters("checkpoints_joined");
  ASSERT_TRUE(reaches(9 * kCheckpointTicks + 60));
  EXPECT_EQ(counted_by_voters("checkpoints_joined") - joined_before, 3U);  // Of twelve.
  for (const NodeId voter : {1, 2, 3}) {
    scene.machine(voter).kill();
    const recording::Recording recording(scene.machine(voter).disk, kDataFolder);
    EXPECT_GT(recording.newest_checkpoint().value().tick.number, 5 * kCheckpointTicks);
  }
  for (const NodeId voter : {1, 2, 3}) {
    scene.machine(voter).start();
  }
  restart(1, kNodes);
  EXPECT_TRUE(reaches(11 * kCheckpointTicks, 15s));
}

// No voter has the turn to save the seventh.
TEST_F(LargeStates, ALastCopyOfThemIsEnoughToStartFrom) {
  ASSERT_TRUE(reaches(7 * kCheckpointTicks + 5));
  restart(4, 5);
  EXPECT_TRUE(reaches(7 * kCheckpointTicks + 150, 4s)) << world.timeline.story();
  EXPECT_EQ(counted_by_voters("checkpoints_withdrawn"), 0U);
}

TEST_F(LargeStates, TheVotersGoBackToAWholeCheckpointOnceNoNodeHasThem) {
  ASSERT_TRUE(reaches(7 * kCheckpointTicks + 60));
  restart(4, kNodes);
  EXPECT_TRUE(reaches(9 * kCheckpointTicks, 10s)) << world.timeline.story();
  EXPECT_EQ(counted_by_voters("checkpoints_withdrawn"), 3U);
}

class LargeStatesOfSeeds : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, LargeStatesOfSeeds, testing::Range(0, kSeeksRareSeeds ? 4 : 1));

TEST_P(LargeStatesOfSeeds, KeepThePromisesThroughTheSeededFaults) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const Result result = run({.seed = 4 * GetParam() + seed,
                               .nodes = seed == 1 ? 12 : 5,
                               .rounds = 2,
                               .large_states = true});
    EXPECT_EQ(result.failure, std::nullopt) << result.story;
  }
}

}  // namespace
}  // namespace wam::simulation
