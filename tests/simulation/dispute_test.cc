// Copies of a lane that differ, with no majority to be had.
#include <gtest/gtest.h>

#include "audit.h"
#include "cluster/compute/checkpoints.h"
#include "engine/tiles/tiling.h"
#include "outsiders.h"
#include "process.h"
#include "world.h"

namespace wam::simulation {
namespace {

void expect_reports_to_go_on(World& world, std::initializer_list<NodeId> odd_machines) {
  const Outsiders outsiders{world};
  world.timeline.run_for(5s);
  if (odd_machines.size() == 1) {
    world.machines.at(3)->kill();
    world.timeline.run_for(5s);
  }
  const engine::TickNumber tick = world.witness.last_tick() + 10;
  for (const NodeId machine : odd_machines) {
    world.engine_faults.push_back({tick, 0, machine});
  }
  world.timeline.run_for(2s);
  EXPECT_EQ(world.witness.last_tick(), tick - 1);
  world.timeline.run_for(5s);
  EXPECT_GT(world.witness.last_tick(), tick + 200);
  for (const auto& [id, machine] : world.machines) {
    machine->kill();
  }
  audit_history(world);
}

TEST(Dispute, IsMendedWhileTheThirdNodeIsDown) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    World world(seed, 3);
    expect_reports_to_go_on(world, {1});
  }
}

TEST(Dispute, AWrongCopyIsNotPublishedAsAnotherNodeFails) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    World world(seed, seed % 2 == 0 ? 3 : 5);
    const Outsiders outsiders{world};
    world.timeline.run_for(5s);
    const auto tile = engine::Tiling(world.first_settings.network)
                          .tile_at(to_ecef(world.first_settings.network.stations.front().position));
    const engine::TickNumber tick = world.witness.last_tick() + 10;
    world.machines.at(1 + seed % 3)->kill();
    world.engine_faults.push_back({tick, recording::stage_of_tile(tile), 1 + (seed + 1) % 3, true});
    EXPECT_TRUE(
        world.timeline.run_until([&] { return world.witness.last_tick() > tick + 200; }, 15s));
    for (const auto& [id, machine] : world.machines) {
      machine->kill();
    }
    audit_history(world);
  }
}

// The publishers that the verdict names.
std::vector<std::uint32_t> disagreeing(World& world, NodeId asked) {
  const auto service =
      world.process(asked)->node().status().service.value_or(cluster::ServiceStatus{});
  for (const auto& reason : service.verdict.reasons) {
    if (reason.cause == engine::Cause::kPublishersDisagree) {
      return reason.ids;
    }
  }
  return {};
}

// journal/bugs/wrong-publisher-went-unnamed.md
TEST(Dispute, APublisherThatGoesWrongJustBeforeACheckpointIsNamed) {
  World world(1, 3);
  const Outsiders outsiders{world};
  world.timeline.run_for(5s);
  world.engine_faults.push_back(
      {2 * cluster::kCheckpointTicks - 33, recording::kPublisherStage, 2, true});
  EXPECT_TRUE(world.timeline.run_until([&] { return !disagreeing(world, 2).empty(); }, 10s));
}

// With the third voter up, and with it down.
TEST(Dispute, WhatOnePublisherGetsWrongIsNeitherSentNorStored) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    World world(seed, seed % 4 < 2 ? 3 : 5);
    const Outsiders outsiders{world};
    world.timeline.run_for(5s);
    const engine::TickNumber tick = world.witness.last_tick() + 10;
    const auto odd = static_cast<NodeId>(1 + seed % 3);
    if (seed % 2 == 0) {
      world.machines.at(1 + odd % 3)->kill();
    }
    world.engine_faults.push_back({tick, recording::kPublisherStage, odd, true});
    EXPECT_TRUE(world.timeline.run_until([&] { return !disagreeing(world, odd).empty(); }, 10s));
    if (seed % 2 != 0) {  // Of two, neither can be told to be the wrong one.
      EXPECT_EQ(disagreeing(world, odd), std::vector<std::uint32_t>{odd});
    }
    const engine::TickNumber named_at = world.witness.last_tick();
    world.timeline.run_for(13s);
    EXPECT_GT(world.witness.last_tick(), named_at + 400);
    EXPECT_TRUE(disagreeing(world, odd).empty());
    EXPECT_EQ(world.process(odd)->node().status().counters["published_seconds_differed"], 1U);
    for (const auto& [id, machine] : world.machines) {
      machine->kill();
    }
    audit_history(world);
  }
}

// With the third voter up, and with it down. The first checkpoint goes to disk.
TEST(Dispute, ACalibratorThatDiffersGetsIntoNoCheckpoint) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    World world(seed, seed <= 2 ? 3 : 5);
    const Outsiders outsiders{world};
    world.timeline.run_for(3s);
    ASSERT_LT(world.witness.last_tick(), cluster::kCheckpointTicks);
    if (seed % 2 == 0) {
      world.machines.at(3)->kill();
    }
    world.engine_faults.push_back({1, recording::kCalibratorStage, 1});
    EXPECT_TRUE(world.timeline.run_until([&] { return world.witness.last_tick() > 400; }, 15s));
    EXPECT_EQ(world.engine_faults.front().tick, 0U);
    for (const auto& [id, machine] : world.machines) {
      machine->kill();
    }
    audit_history(world);
  }
}

TEST(Dispute, IsMendedWhenAllThreeDiffer) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    World world(seed, 3);
    expect_reports_to_go_on(world, {1, 2});
  }
}

}  // namespace
}  // namespace wam::simulation
