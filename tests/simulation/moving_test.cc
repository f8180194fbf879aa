// Lanes and tiles that move, crash or differ.
#include <gtest/gtest.h>

#include "audit.h"
#include "cluster/compute/units.h"
#include "engine/tiles/tiling.h"
#include "outsiders.h"
#include "process.h"
#include "world.h"

namespace wam::simulation {
namespace {

struct Moving {
  Moving(std::uint64_t seed, int nodes) : world(seed, nodes) { world.timeline.run_for(6s); }

  // Of the nodes that run.
  std::uint64_t counted(const std::string& name) {
    std::uint64_t total = 0;
    for (const NodeId node : world.members()) {
      if (const Process* process = world.process(node); process != nullptr) {
        total += process->node().status().counters[name];
      }
    }
    return total;
  }

  cluster::NodeStatus status(NodeId node = 2) { return world.process(node)->node().status(); }

  bool regains_all_copies(Duration within, NodeId seen_by = 2) {
    world.timeline.run_for(400ms);
    return world.timeline.run_until([&] { return status(seen_by).fewest_live_copies == 3; },
                                    within);
  }

  [[nodiscard]] cluster::UnitId used_tile() const {
    const engine::Tiling tiling(world.first_settings.network);
    return cluster::ids_of(cluster::copy_bits<cluster::UnitSet>(
                               tiling.used(), 0, engine::kTileCount, engine::kLaneCount))
        .at(0);
  }

  void expect_reports_and_a_sound_history(engine::TickNumber past) {
    EXPECT_TRUE(world.timeline.run_until([&] { return world.witness.last_tick() > past; }, 6s))
        << world.timeline.story();
    world.timeline.run_for(1s);
    for (const auto& [id, machine] : world.machines) {
      machine->kill();
    }
    audit_history(world);
  }

  World world;
  Outsiders outsiders{world};
};

TEST(Moving, ALostVotersUnitsAreCopiedAsTheyAreAndItsVotePassesWithoutMore) {
  Moving run(1, 12);
  run.world.machines.at(1)->kill();
  const std::uint64_t from_checkpoints = run.counted("catch_ups_started");
  ASSERT_TRUE(run.regains_all_copies(3s));
  EXPECT_EQ(run.counted("catch_ups_started"), from_checkpoints);
  const std::uint64_t copied = run.counted("units_copied");
  EXPECT_GT(copied, 0U);

  const auto three_publish = [&] {
    return std::ranges::count(run.status().members, true, &cluster::MemberStatus::publishing) == 3;
  };
  ASSERT_TRUE(run.world.timeline.run_until(three_publish, 15s));
  run.world.timeline.run_for(2s);
  EXPECT_EQ(run.counted("units_copied"), copied);
}

TEST(Moving, ANodeThatReturnsGetsItsShareWithNoUnitEverShortOfACopy) {
  Moving run(2, 5);
  run.world.machines.at(5)->kill();
  ASSERT_TRUE(run.regains_all_copies(3s));
  run.world.machines.at(5)->start();
  EXPECT_FALSE(
      run.world.timeline.run_until([&] { return run.status().fewest_live_copies < 3; }, 3s));
  EXPECT_GT(run.status(5).counters["units_copied"], cluster::kUnitCount / 4);
  run.expect_reports_and_a_sound_history(0);
}

TEST(Moving, ANodeThatFallsBehindLetsGoAndReportsDoNotWait) {
  for (const int ticks_a_job : {4, 32}) {
    Moving run(3, 5);
    run.world.machines.at(5)->extra_compute_time = ticks_a_job * engine::kTickLength;
    EXPECT_FALSE(run.world.timeline.run_until(
        [&] { return run.status().shedding >= engine::Shedding::kSurplus; }, 5s));
    EXPECT_GT(run.counted("units_started_again"), 0U) << ticks_a_job;
    run.world.machines.at(5)->extra_compute_time = 0s;
    EXPECT_TRUE(run.regains_all_copies(4s));
    run.expect_reports_and_a_sound_history(0);
  }
}

TEST(Moving, ANodeWhoseResultsAreAlwaysLateIsGivenLess) {
  Moving run(6, 4);
  const auto lanes = [&] { return run.status().members.back().lanes; };
  const std::uint32_t before = lanes();
  for (const NodeId other : {1, 2, 3}) {
    run.world.wires.path(4, other).extra_delay += 200ms;
  }
  run.world.timeline.run_for(10s);
  EXPECT_LT(lanes(), before * 3 / 4);
  EXPECT_EQ(run.status().fewest_live_copies, 3U);
}

TEST(Moving, ATileThatDiffersIsJudgedByAThirdNode) {
  Moving run(4, 3);
  const engine::TickNumber tick = run.world.witness.last_tick() + 10;
  run.world.engine_faults = {{tick, run.used_tile(), 1}};
  run.world.timeline.run_for(2s);
  EXPECT_EQ(std::ranges::count(run.status(3).members, cluster::NodeState::kOutOfService,
                               &cluster::MemberStatus::state),
            1);
  EXPECT_EQ(run.counted("disputes_recomputed"), 0U);
  run.expect_reports_and_a_sound_history(tick + 200);
}

// Two of its three copies are odd, so a node that did not run it must judge, from the lanes' past
// results. Only one of them is a voter, or nobody would second the last publisher.
TEST(Moving, ATileThatDiffersTwiceIsJudgedByANodeThatDidNotRunIt) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Moving run(seed, 5);
    std::vector<EngineFault>& faults = run.world.engine_faults;
    const engine::TickNumber tick = run.world.witness.last_tick() + 10;
    for (const NodeId node : {1, 4, 5}) {
      faults.push_back({tick, run.used_tile(), node});
    }
    while (run.world.witness.last_tick() + 1 < tick) {
      run.world.timeline.run_for(1ms);
    }
    run.world.timeline.run_for(2 * engine::kTickLength);
    if (std::ranges::count(std::exchange(faults, {}), 0U, &EngineFault::tick) != 2) {
      continue;
    }
    EXPECT_LT(run.world.witness.last_tick(), tick);
    run.world.timeline.run_for(2s);
    EXPECT_EQ(std::ranges::count(run.status(3).members, cluster::NodeState::kOutOfService,
                                 &cluster::MemberStatus::state),
              2);
    EXPECT_EQ(run.counted("disputes_recomputed"), 0U);
    run.expect_reports_and_a_sound_history(tick + 200);
    return;
  }
  FAIL() << "no plan put the tile on just two of these nodes";
}

// The tile starts again from the checkpoint, and needs results that went with the restarts.
TEST(Moving, ATileThatCrashesIsSkippedEvenWhenTheLanesHaveJustMoved) {
  Moving run(5, 5);
  World& world = run.world;
  ASSERT_TRUE(world.timeline.run_until([&] { return world.witness.last_tick() > 330; }, 4s));
  for (const NodeId node : {4, 5}) {
    world.machines.at(node)->kill();
    world.machines.at(node)->start();
    ASSERT_TRUE(run.regains_all_copies(2s));
  }
  const engine::TickNumber tick = world.witness.last_tick() + 10;
  ASSERT_LT(tick, 480U);
  world.engine_faults.push_back({tick, run.used_tile()});
  ASSERT_TRUE(world.timeline.run_until([&] { return world.witness.last_tick() > tick; }, 4s));
  EXPECT_EQ(run.counted("engine_failures"), 3U);
  EXPECT_GT(run.counted("units_started_again"), 0U);
  run.expect_reports_and_a_sound_history(tick + 200);
}

}  // namespace
}  // namespace wam::simulation
