#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "audit.h"
#include "faults.h"
#include "net/members.h"
#include "process.h"
#include "run.h"
#include "scene.h"
#include "witness.h"

namespace wam::simulation {
namespace {

void expect_to_pass(const Plan& plan) {
  const Result result = run(plan);
  EXPECT_EQ(result.failure, std::nullopt) << result.story;
  EXPECT_GT(result.reports, 0U);
}

TEST(Simulation, ASeedTellsTheSameStoryTwice) {
  const Result first = run({.seed = 2});
  EXPECT_EQ(first.story, run({.seed = 2}).story);
  EXPECT_NE(first.story, run({.seed = 3}).story);
}

TEST(Simulation, EverySizeOfClusterEqualsOneProcess) {
  for (const int nodes : {1, 3, 5, 12}) {
    expect_to_pass({.nodes = nodes, .faults = {"kill"}});
  }
}

// It comes of the faults that this seed draws. Idle stations give them another course.
// journal/bugs/needless-leap-after-a-put-back-disk.md
TEST(KnownBug, APowerLossWithADiskPutBackCanLeapThoughNothingWasLost) {
  std::string failure;
  for (int idle = 0; idle <= 12 && failure.empty(); ++idle) {
    failure = run({.seed = 8831951, .idle_stations = idle}).failure.value_or("");
  }
  EXPECT_THAT(failure, testing::HasSubstr("seq leaps"));
}

class EachFault : public testing::TestWithParam<std::size_t> {};

TEST_P(EachFault, IsSurvivedAlone) {
  const Fault& fault = catalogue()[GetParam()];
  expect_to_pass({.nodes = std::max(3, static_cast<int>(fault.least_nodes)),
                  .faults = {std::string(fault.name)}});
}

INSTANTIATE_TEST_SUITE_P(Simulation, EachFault, testing::Range<std::size_t>(0, catalogue().size()),
                         [](const auto& each) {
                           std::string name(catalogue()[each.param].name);
                           std::ranges::replace(name, '-', '_');
                           return name;
                         });

// Any change to the cluster's code gives a seed another course, so a bug keeps its faults instead.
void expect_seeds_to_pass(int nodes, const std::vector<std::string>& faults) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    expect_to_pass({seed, nodes, faults});
  }
}

TEST(MendedBug, VotersMeetAgainAfterAnOrderThatReachedOnlyOne) {
  expect_seeds_to_pass(3, {"go-on-without"});
}

TEST(MendedBug, StatusWaitsForAReturningDiskToBeAudited) {
  expect_seeds_to_pass(3, {"slow-syncs", "empty-disk"});
}

TEST(MendedBug, ALaneThatCrashesAtTheSwitchDoesNotBlockAnUpgrade) {
  expect_seeds_to_pass(3, {"upgrade-all-at-once", "crash-lane"});
}

TEST(MendedBug, AColdStartFindsAnUpgradeThatHasNoCheckpointYet) {
  expect_seeds_to_pass(1, {"upgrade-all-at-once", "join-feed", "all-power-loss"});
}

TEST(MendedBug, ARestartOfAllPassesOverAMemberWithNoMachineYet) {
  Scene scene(1, 3);
  scene.world.timeline.run_for(5s);
  const auto add = [](recording::Settings& settings) {
    if (settings.member(4) == nullptr) {
      net::add_member(settings, simulated_member(4, "z4"));
    }
  };
  scene.outsiders.operators.emplace_back(scene.world, add, [] {});
  ASSERT_TRUE(
      scene.world.timeline.run_until([&] { return scene.world.members().size() == 4; }, 5s));
  scene.strike("restart-all-in-turn", 1);
  EXPECT_NO_THROW(scene.world.timeline.run_for(7s));
}

// No tick is settled while two voters are away, so the newest cut is old when they return. Their
// clocks run on from it until they have heard the others'.
void expect_no_old_tick_to_pass_for_the_present(std::uint64_t seed) {
  Scene scene(seed, 3);
  Timeline& timeline = scene.world.timeline;
  timeline.run_for(timeline.chance.between(2s, 4s));
  scene.strike("kill", 1, 3s);
  scene.strike("kill", 2, 3s + timeline.chance.between(0ms, 500ms));
  timeline.run_for(3s);
  for (int look = 0; look < 500; ++look) {
    timeline.run_for(2ms);
    for (const NodeId id : {1, 2}) {
      if (const Process* process = scene.world.process(id)) {
        const cluster::NodeStatus status = process->node().status();
        const Duration behind = Timeline::kStart + timeline.now() - status.tick_time;
        ASSERT_FALSE(status.members.at(id - 1).publishing && behind > 1s) << timeline.story();
      }
    }
  }
}

TEST(MendedBug, ARestartedNodeDoesNotTakeItsLastCutForThePresent) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    expect_no_old_tick_to_pass_for_the_present(seed);
  }
}

// Node 1 is retired and never exits, so it answers keep-alives and saves nothing. An agent that
// still holds it as its second line has none when its gateway fails.
void expect_a_retired_node_to_be_let_go(std::uint64_t seed, int nodes, NodeId cut_off) {
  Scene scene(seed, nodes);
  World& world = scene.world;
  world.timeline.run_for(world.timeline.chance.between(2s, 8s));
  for (Agent& agent : scene.outsiders.agents) {
    agent.take_longest_wait();  // That of the cold start.
  }
  ASSERT_TRUE(scene.remove("retire-node", 1));
  scene.strike("cut-off", cut_off);
  const Duration struck = world.timeline.now();
  world.timeline.run_for(6s);
  ASSERT_NE(world.process(1), nullptr);
  for (Agent& agent : scene.outsiders.agents) {
    EXPECT_TRUE(agent.is_saved_through(struck + 5s)) << "seed " << seed;
    EXPECT_LE(to_ms(agent.take_longest_wait()), to_ms(kLongestDelay)) << "seed " << seed;
  }
}

TEST(MendedBug, AgentsLetGoOfARetiredNodeBeforeItStopsSaving) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    expect_a_retired_node_to_be_let_go(seed, seed % 4 == 0 ? 5 : 3, seed % 2 == 0 ? 2 : 3);
  }
}

// With an empty disk, node 3 knows only of nodes 1 and 2, and no epoch can start without it.
void expect_a_voter_with_an_old_file_to_rejoin(std::uint64_t seed) {
  Scene scene(seed, 3);
  Timeline& timeline = scene.world.timeline;
  const auto is_sound = [&] {
    const Process* voter = scene.world.process(3);
    return voter != nullptr && voter->node().status().survives_one_failure;
  };
  ASSERT_TRUE(timeline.run_until(is_sound, 30s));
  ASSERT_TRUE(scene.remove("retire-node", 1));
  scene.world.machines.at(1)->kill();  // A real one exits, and tells nobody the settings.
  ASSERT_TRUE(timeline.run_until(is_sound, 30s));
  ASSERT_TRUE(scene.remove("lose-machine", 2));
  ASSERT_TRUE(timeline.run_until(is_sound, 30s));
  scene.strike("all-power-loss-and-a-disk", 3);
  const Duration struck = timeline.now();
  timeline.run_for(10s);
  EXPECT_TRUE(is_sound()) << timeline.story();
  for (Agent& agent : scene.outsiders.agents) {
    EXPECT_TRUE(agent.is_saved_through(struck + 9s));
  }
  audit_durability(scene.world);
}

TEST(MendedBug, AVoterWhoseFileNamesOnlyRetiredPeersRejoinsWithAnEmptyDisk) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    expect_a_voter_with_an_old_file_to_rejoin(seed);
  }
}

engine::Publication tick_with_report(engine::TickNumber tick, std::uint64_t seq, Duration time) {
  return {.tick = {tick, Timeline::kStart + tick * engine::kTickLength},
          .reports = {{.seq = seq, .time = Timeline::kStart + time, .stations = {1, 2, 3, 4}}}};
}

TEST(FeedRules, RefuseAGapARepeatABackdatedReportAndTooFewStations) {
  const auto check_after_first = [](const engine::Publication& second) {
    FeedRules rules("test", 1);
    rules.check(tick_with_report(1, 1, 2s));
    rules.check(second);
  };
  EXPECT_NO_THROW(check_after_first(tick_with_report(2, 2, 3s)));
  EXPECT_THROW(check_after_first(tick_with_report(2, 3, 3s)), Violation);
  EXPECT_THROW(check_after_first(tick_with_report(2, 1, 3s)), Violation);
  EXPECT_THROW(check_after_first(tick_with_report(2, 2, 2s)), Violation);
  engine::Publication thin = tick_with_report(2, 2, 3s);
  thin.reports.front().stations.pop_back();
  EXPECT_THROW(check_after_first(thin), Violation);
}

}  // namespace
}  // namespace wam::simulation
