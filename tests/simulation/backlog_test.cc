// A delay that backlog does not cause must not hold it back.
#include <gtest/gtest.h>

#include "scene.h"
#include "seeds.h"

namespace wam::simulation {
namespace {

class ABacklogDrains : public testing::TestWithParam<int> {
 protected:
  void slow_the_disks(Duration sync) {
    for (const auto& [id, machine] : world.machines) {
      machine->extra_sync_time = sync;
    }
  }

  // At the least pace it would take ten minutes.
  void expect_a_minute_saved_within(Duration limit) {
    Agent& agent = scene.outsiders.agents.front();
    const Duration began = world.timeline.now();
    agent.add_backlog(10min, 1min);
    EXPECT_TRUE(world.timeline.run_until([&] { return agent.is_saved_through(began); }, limit));
  }

  Scene scene{static_cast<std::uint64_t>(GetParam()), 3};
  World& world = scene.world;
};

INSTANTIATE_TEST_SUITE_P(Seeds, ABacklogDrains, testing::Values(1, 2, 3));

TEST_P(ABacklogDrains, OnSlowDisks) {
  slow_the_disks(60ms + GetParam() * 20ms);
  world.timeline.run_for(12s);
  expect_a_minute_saved_within(30s);
}

TEST_P(ABacklogDrains, OnDisksThatHaveJustBecomeSlow) {
  world.timeline.run_for(6s);
  slow_the_disks(60ms + GetParam() * 20ms);
  expect_a_minute_saved_within(30s);
}

TEST_P(ABacklogDrains, OverRoutesThatHaveJustBecomeLong) {
  world.timeline.run_for(6s);
  world.wires.distances.fill(GetParam() * 10ms);
  expect_a_minute_saved_within(30s);
}

class ABacklogAlwaysDrains : public ABacklogDrains {};
INSTANTIATE_TEST_SUITE_P(Seeds, ABacklogAlwaysDrains, testing::Range(1, kSeeksRareSeeds ? 21 : 4));

TEST_P(ABacklogAlwaysDrains, OnDisksWhoseSyncsLastManyTicks) {
  slow_the_disks(250ms);
  world.timeline.run_for(12s);
  expect_a_minute_saved_within(30s);
}

}  // namespace
}  // namespace wam::simulation
