// Jobs that fail on single nodes, as when memory runs short for a moment.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <algorithm>
#include <array>

#include "audit.h"
#include "cluster/compute/checkpoints.h"
#include "engine/calibration/calibrator.h"
#include "engine/tiles/tiling.h"
#include "process.h"
#include "recording/history/replay.h"
#include "scene.h"

namespace wam::simulation {
namespace {

recording::StageId some_stage(const World& world, std::uint64_t seed) {
  const Network& network = world.first_settings.network;
  const auto tile = engine::Tiling(network).tile_at(to_ecef(network.stations.front().position));
  return std::array<recording::StageId, 3>{0, recording::stage_of_tile(tile),
                                           recording::kPublisherStage}[seed % 3];
}

void expect_reports_past(World& world, engine::TickNumber tick, Duration within) {
  EXPECT_TRUE(
      world.timeline.run_until([&] { return world.witness.last_tick() > tick + 40; }, within));
  EXPECT_TRUE(std::ranges::none_of(world.engine_faults, &EngineFault::crashes));
  world.timeline.run_for(5s);
  for (const auto& [id, machine] : world.machines) {
    machine->kill();
  }
  audit_history(world);
}

TEST(FailedJob, OnTwoNodesInDifferentTicksIsTriedAgain) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Scene scene(seed, 3);
    World& world = scene.world;
    world.timeline.run_for(5s);
    const engine::TickNumber tick = world.witness.last_tick() + 10;
    world.engine_faults.push_back({tick, some_stage(world, seed), 1, false, 1});
    world.engine_faults.push_back({tick + 20, some_stage(world, seed), 2, false, 1});
    expect_reports_past(world, tick, 8s);
  }
}

TEST(FailedJob, OnTwoNodesInOneTickOustsNoOtherAndReplayAgrees) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    Scene scene(seed, seed < 5 ? 3 : 5);
    World& world = scene.world;
    world.timeline.run_for(3s);
    const engine::TickNumber tick = cluster::kCheckpointTicks;
    const auto stage = seed <= 3 ? some_stage(world, seed) : recording::kCalibratorStage;
    for (const NodeId node : {2, 3}) {
      world.engine_faults.push_back({tick, stage, node, false, 1});
    }
    ASSERT_TRUE(world.timeline.run_until([&] { return world.witness.last_tick() > 2 * tick; }, 12s))
        << seed;
    for (const cluster::MemberStatus& member : world.process(1)->node().status().members) {
      EXPECT_NE(member.state, cluster::NodeState::kOutOfService) << seed;
    }
    expect_reports_past(world, tick, 1s);
  }
}

// It learns from a tick while that is being published, so only the next can be skipped.
TEST(FailedJob, OfAVastNetworksCalibratorIsSkippedInTheNextTick) {
  World world(1, 3, engine::kMostToLearnAtOnce);
  const Outsiders outsiders{world};
  world.timeline.run_for(3s);
  const engine::TickNumber tick = world.witness.last_tick() + 10;
  world.engine_faults.push_back({tick, recording::kCalibratorStage});
  ASSERT_TRUE(world.timeline.run_until([&] { return world.witness.last_tick() >= tick; }, 2s));
  EXPECT_LE(world.witness.ticks().at(tick).at - world.witness.ticks().at(tick - 1).at, 200ms);
  ASSERT_TRUE(world.timeline.run_until(
      [&] { return world.witness.last_tick() > cluster::kCheckpointTicks + 20; }, 20s));
  EXPECT_GT(world.process(1)->node().status().counters["engine_failures"], 0U);
  world.machines.at(2)->kill();
  world.machines.at(2)->start();
  expect_reports_past(world, world.witness.last_tick(), 5s);
}

// The next step of the publisher fails on two nodes. They have gone back, so it has been published.
void expect_no_skip_of_the_past(World& world) {
  const engine::TickNumber published = world.witness.last_tick();
  for (const NodeId node : {1, 3}) {
    world.engine_faults.push_back({1, recording::kPublisherStage, node, false, 1});
  }
  expect_reports_past(world, published, 15s);
}

TEST(FailedJob, InATickThatWasPublishedIsNotSkipped) {
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    Scene scene(seed, 3);
    World& world = scene.world;
    ASSERT_TRUE(world.timeline.run_until(
        [&] { return world.witness.last_tick() > cluster::kCheckpointTicks + 100; }, 20s));
    world.engine_faults.push_back({world.witness.last_tick() + 10, recording::kPublisherStage});
    ASSERT_TRUE(world.timeline.run_until(
        [&] {
          return std::ranges::all_of(std::array<NodeId, 3>{1, 2, 3}, [&](NodeId node) {
            return world.process(node)->node().status().counters.contains("engine_failures");
          });
        },
        5s));
    expect_no_skip_of_the_past(world);
  }
}

TEST(FailedJob, InATickThatWasPublishedBeforeAllRestartedIsNotSkipped) {
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    Scene scene(seed, 3);
    World& world = scene.world;
    ASSERT_TRUE(world.timeline.run_until(
        [&] { return world.witness.last_tick() > cluster::kCheckpointTicks + 100; }, 20s));
    for (const auto& [id, machine] : world.machines) {
      machine->kill();
      machine->start();
    }
    expect_no_skip_of_the_past(world);
  }
}

// All restart before a published tick is stored, and the publisher then fails there on two nodes.
engine::TickNumber fail_in_an_unstored_tick(World& world, int times) {
  EXPECT_TRUE(world.timeline.run_until(
      [&] { return world.witness.last_tick() > cluster::kCheckpointTicks + 100; }, 20s));
  for (const auto& [id, machine] : world.machines) {
    ++machine->report_writes_fail;
  }
  world.timeline.run_for(500ms);
  const engine::TickNumber unstored = world.witness.last_tick() - 10;
  for (const auto& [id, machine] : world.machines) {
    machine->kill();
    --machine->report_writes_fail;
    machine->start();
  }
  for (const NodeId node : {1, 3}) {
    world.engine_faults.push_back({unstored, recording::kPublisherStage, node, false, times});
  }
  return unstored;
}

TEST(FailedJob, InATickThatWasPublishedAndNeverStoredIsTriedAgain) {
  Scene scene(1, 3);
  fail_in_an_unstored_tick(scene.world, 1);
  expect_reports_past(scene.world, scene.world.witness.last_tick(), 15s);
}

// journal/bugs/published-tick-skipped.md
TEST(FailedJob, ThatKeepsFailingInSuchATickIsNotSkippedIfAConsumerHadIt) {
  Scene scene(1, 3);
  World& world = scene.world;
  const engine::TickNumber unstored = fail_in_an_unstored_tick(world, 2);
  const engine::Publication sent = world.witness.ticks().at(unstored).publication;
  expect_reports_past(world, world.witness.last_tick(), 15s);
  const auto stored = recording::Recording(scene.machine(2).disk, kDataFolder)
                          .publications_between(unstored, unstored);
  ASSERT_EQ(stored.size(), 1U);
  EXPECT_TRUE(stored.front() == sent);
}

// All that had the tick are out of reach until it has been skipped.
// Returns it as it was sent.
engine::Publication skip_a_tick_that_nobody_speaks_for(Scene& scene) {
  World& world = scene.world;
  const engine::TickNumber unstored = fail_in_an_unstored_tick(world, 2);
  engine::Publication sent = world.witness.ticks().at(unstored).publication;
  const engine::TickNumber published = world.witness.last_tick();
  const auto cut_off = [&](int change) {
    for (const NodeId node : {1, 2, 3}) {
      world.wires.path(kOutside, node).cuts += change;
    }
  };
  cut_off(1);
  world.timeline.run_for(10s);
  cut_off(-1);
  world.witness.seq_may_leap = true;
  world.witness.may_differ_after_a_leap = true;  // Under a used number it is a violation.
  expect_reports_past(world, published, 5s);
  return sent;
}

TEST(FailedJob, ThatFailsAgainInATickThatNobodySpeaksForLeavesANamedGap) {
  Scene scene(1, 3);
  const engine::TickNumber unstored = skip_a_tick_that_nobody_speaks_for(scene).tick.number;
  EXPECT_GT(scene.world.witness.ticks().at(unstored).publication.first_seq, 1'000'000U);

  std::vector<std::string> notices;
  recording::History history(scene.machine(2).disk, std::array{recording::Path(kDataFolder)},
                             [&](const std::string& notice) { notices.push_back(notice); });
  const auto names_it = testing::HasSubstr(fmt::format("seq leaps at tick {}", unstored));
  const auto ignore = [](const auto& /*settings*/, const engine::Publication& /*publication*/) {};
  recording::read_published(history, {}, ignore);
  EXPECT_THAT(std::exchange(notices, {}), testing::Contains(names_it));
  recording::replay(history, {.to = history.cut(unstored + 1).tick.time}, 1, ignore);
  EXPECT_THAT(notices, testing::Contains(names_it));
}

// journal/bugs/published-tick-skipped.md
TEST(KnownBug, APublishedTickThatKeepsFailingIsLostIfNoDiskOrConsumerSpeaksForIt) {
  Scene scene(1, 3);
  const engine::Publication sent = skip_a_tick_that_nobody_speaks_for(scene);
  const auto stored = recording::Recording(scene.machine(2).disk, kDataFolder)
                          .publications_between(sent.tick.number, sent.tick.number);
  ASSERT_EQ(stored.size(), 1U);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(stored.front() == sent), "sent");
}

// On their way back from the checkpoint the publishers are live before they have all that they
// sent.
TEST(FailedJob, ASkipTurnsNoConsumerAway) {
  Scene scene(1, 3);
  World& world = scene.world;
  for (const auto& [id, machine] : world.machines) {
    machine->extra_compute_time = 3ms;
  }
  const engine::TickNumber tick = cluster::kCheckpointTicks + 35;
  world.engine_faults.push_back({tick, recording::kPublisherStage});
  ASSERT_TRUE(world.timeline.run_until([&] { return world.witness.last_tick() > 2 * tick; }, 20s));
  EXPECT_THAT(world.timeline.story(), testing::HasSubstr("the publisher failed"));
  EXPECT_THAT(world.timeline.story(), testing::Not(testing::HasSubstr("the next report will be")));
}

TEST(FailedJob, IsTriedAgainAndAgainWhileTheThirdNodeIsDown) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Scene scene(seed, 3);
    World& world = scene.world;
    world.timeline.run_for(5s);
    scene.machine(3).kill();
    world.timeline.run_for(5s);
    const engine::TickNumber tick = world.witness.last_tick() + 10;
    world.engine_faults.push_back({tick, some_stage(world, seed), 1, false, 2});
    expect_reports_past(world, tick, 16s);
  }
}

}  // namespace
}  // namespace wam::simulation
