// Units save their states between a checkpoint's tick and the next, whose results name them.
#include <gtest/gtest.h>

#include "audit.h"
#include "cluster/compute/checkpoints.h"
#include "process.h"
#include "recording/usual_tick.h"
#include "scene.h"

namespace wam::simulation {
namespace {

using cluster::kCheckpointTicks;

TEST(Saving, GivesACheckpointToStartFromThoughAUnitFailsBesideIt) {
  for (const engine::TickNumber tick : {kCheckpointTicks, kCheckpointTicks + 1}) {
    for (const int nodes : {3, 5}) {
      Scene scene(tick + nodes, nodes);
      World& world = scene.world;
      world.engine_faults = {{tick, 0}, {tick, recording::stage_of_tile(0)}};
      ASSERT_TRUE(world.timeline.run_until(
          [&] { return world.witness.last_tick() > 2 * kCheckpointTicks - 40; }, 20s));
      for (const auto& [id, machine] : world.machines) {
        machine->kill();
        EXPECT_EQ(recording::Recording(machine->disk, kDataFolder).newest_checkpoint().has_value(),
                  id <= 3);
        machine->start();
      }
      EXPECT_TRUE(world.timeline.run_until(
          [&] { return world.witness.last_tick() > 3 * kCheckpointTicks; }, 20s));
      for (const auto& [id, machine] : world.machines) {
        machine->kill();
      }
      audit_history(world);
    }
  }
}

// The slower one is still at it when the next checkpoint is due.
TEST(Saving, HoldsNoReportUpHoweverLongTheEncodingTakes) {
  for (const Duration takes : {2s, 6s}) {
    Scene scene(1, 3);
    World& world = scene.world;
    world.extra_time_aside = takes;
    world.timeline.run_for(1s);
    const auto made = [&] {
      return world.process(1)->node().status().counters["checkpoints_joined"];
    };
    ASSERT_TRUE(world.timeline.run_until([&] { return made() > 0; }, 20s));
    EXPECT_GT(world.witness.last_tick(), kCheckpointTicks + takes / engine::kTickLength - 10);
    ASSERT_TRUE(world.timeline.run_until([&] { return made() > 2; }, 10s));
    const auto& ticks = world.witness.ticks();
    for (engine::TickNumber tick = kCheckpointTicks; tick <= ticks.rbegin()->first; ++tick) {
      ASSERT_LT(ticks.at(tick).at - ticks.at(tick - 1).at, 100ms) << tick;
    }
    for (const auto& [id, machine] : world.machines) {
      machine->kill();
    }
    audit_history(world);
  }
}

TEST(Saving, WithLongTicksSomeDiskHasEveryCheckpoint) {
  World world(1, 3, recording::kMostStationsForShortTicks);
  for (engine::TickNumber tick = kCheckpointTicks; tick <= 4 * kCheckpointTicks;
       tick += kCheckpointTicks) {
    ASSERT_TRUE(
        world.timeline.run_until([&] { return world.witness.last_tick() > tick + 40; }, 20s));
    engine::TickNumber newest = 0;
    for (const auto& [id, machine] : world.machines) {
      recording::MemoryFileSystem copy;
      copy.restore(machine->disk.synced_snapshot());
      const auto saved = recording::Recording(copy, kDataFolder).newest_checkpoint();
      newest = std::max(newest, saved ? saved->tick.number : 0);
    }
    EXPECT_EQ(newest, tick);
  }
}

}  // namespace
}  // namespace wam::simulation
