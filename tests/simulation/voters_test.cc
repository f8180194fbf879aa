// How long reports stop when voters fail, restart or change.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "audit.h"
#include "cluster/consensus/electorate.h"
#include "process.h"
#include "scene.h"
#include "seeds.h"
#include "service.h"

namespace wam::simulation {
namespace {

class Voters : public testing::TestWithParam<std::uint64_t> {
 protected:
  void start(int nodes, bool in_three_zones = false) {
    scene.emplace(GetParam(), nodes);
    while (in_three_zones && world().first_settings.members.back().zone != "z1") {
      scene.emplace(world().seed + 100, nodes);
    }
    ASSERT_TRUE(becomes_safe());
    for (const auto& [id, machine] : world().machines) {
      machine->old_copy = machine->disk.snapshot();
    }
    run_for(world().timeline.chance.between(1s, 2s));
    take_silence_ms();
  }

  void TearDown() override {
    if (HasFailure()) {
      fmt::print("{}", world().timeline.story());
    }
    audit_durability(world());
  }

  World& world() { return scene->world; }
  void run_for(Duration time) { world().timeline.run_for(time); }

  bool becomes_safe() {
    const auto says_so = [this](NodeId node) {
      const Process* process = world().process(node);
      return process != nullptr && process->node().status().survives_one_failure;
    };
    return world().timeline.run_until(
        [&] { return std::ranges::all_of(world().members(), says_so); }, 30s);
  }

  std::int64_t take_silence_ms() {
    Duration longest{};
    for (Consumer& consumer : scene->outsiders.consumers) {
      longest = std::max(longest, consumer.take_longest_silence());
    }
    return to_ms(longest);
  }

  void retire(NodeId node) {
    const auto edit = [node](recording::Settings& settings) {
      for (recording::Member& member : settings.members) {
        member.leaving |= member.id == node;
      }
    };
    scene->outsiders.operators.emplace_back(world(), edit, [] {});
  }

  std::vector<NodeId> voters() {
    return cluster::electorate_of(nullptr, world().settings()).present;
  }

  std::optional<Scene> scene;
};

// Its vote passes to a node in another voter's zone, and so is given back.
TEST_P(Voters, OneThatReturnsAsItsVotePassesOnDoesNotJoinEtcdBesideItsSuccessor) {
  start(4, true);
  scene->machine(2).kill();
  run_for(9800ms + GetParam() * 100ms);
  scene->machine(2).start();
  const auto is_joining = [&](NodeId node) {
    const std::string& story = world().timeline.story();
    return story.rfind(fmt::format("n{} joins", node)) + 1 >
           story.rfind(fmt::format("n{} votes", node)) + 1;
  };
  const auto both_join = [&] { return voters().size() == 4 && is_joining(2) && is_joining(4); };
  EXPECT_FALSE(world().timeline.run_until(both_join, 2s));
  EXPECT_TRUE(world().timeline.run_until(
      [&] {
        return voters() == std::vector<NodeId>{1, 2, 3};
      },
      20s));
  EXPECT_TRUE(becomes_safe());
}

TEST_P(Voters, TwoGoOnByThemselvesIfTheThirdHasBeenDeadForAWhile) {
  start(3);
  scene->machine(1).kill();
  for (const char* restart : {"kill", "all-power-loss", "old-disk"}) {
    run_for(15s);
    take_silence_ms();
    world().disk_lost = true;
    scene->strike(restart, 2, 100ms);
    run_for(12s);
    EXPECT_LT(take_silence_ms(), 10'000) << restart;
  }
  scene->machine(1).start();
  EXPECT_TRUE(becomes_safe());
}

// The two may have settled a cut that the third never saw, and the restarted disk may be old.
TEST_P(Voters, TwoWaitIfTheThirdDiedAsOneOfThemRestarted) {
  start(3);
  scene->machine(1).kill();
  scene->strike("kill", 2, 100ms);
  run_for(1s);
  const engine::TickNumber last = world().witness.last_tick();
  run_for(20s);
  EXPECT_EQ(world().witness.last_tick(), last);
  scene->machine(1).start();
  EXPECT_TRUE(becomes_safe());
}

TEST_P(Voters, OneThatDroppedOutStepsInOnAnOrderWhenAnotherIsLost) {
  start(3);
  scene->strike(GetParam() % 2 == 0 ? "kill" : "cut-off", 1, 6s);
  run_for(5s);
  scene->machine(2).kill();
  run_for(5s);
  const engine::TickNumber last = world().witness.last_tick();
  for (const NodeId node : {1, 3}) {
    scene->outsiders.orders.emplace_back(world(), node, cluster::GoOnWithout{2});
  }
  run_for(8s);
  EXPECT_GT(world().witness.last_tick(), last + 40);
  scene->machine(2).start();
  EXPECT_TRUE(becomes_safe());
}

TEST_P(Voters, ASuccessorStepsInOnAnOrderThoughTheDeadOneIsStillAVoter) {
  start(5);
  scene->machine(1).kill();
  const auto voters_known_to_3 = [&] {
    return std::ranges::count(world().process(3)->node().settings().members, true,
                              &recording::Member::voter);
  };
  for (int waits = 0; waits < 15'000 && voters_known_to_3() < 4; ++waits) {
    run_for(1ms);
  }
  ASSERT_EQ(voters_known_to_3(), 4);
  scene->machine(2).kill();
  run_for(5s);
  const engine::TickNumber last = world().witness.last_tick();
  for (const NodeId node : {3, 4, 5}) {
    scene->outsiders.orders.emplace_back(world(), node, cluster::GoOnWithout{2});
  }
  run_for(8s);
  EXPECT_GT(world().witness.last_tick(), last + 40);
  scene->machine(1).start();
  scene->machine(2).start();
  EXPECT_TRUE(becomes_safe());
}

// A tick needs two publishers, and such a node runs none.
TEST_P(Voters, OnesThatAreOutOfServicePassTheirVotesOn) {
  start(5);
  const auto outvote = [&](NodeId node) {
    for (recording::StageId lane = 0; lane < engine::kLaneCount; ++lane) {
      world().engine_faults.push_back({world().witness.last_tick() + 10, lane, node});
    }
    run_for(1s);
    world().engine_faults.clear();
  };
  outvote(1);
  const bool two = GetParam() % 2 == 0;
  if (two) {
    outvote(2);
  }
  ASSERT_TRUE(world().timeline.run_until(
      [&] { return voters().size() == 3 && voters().front() == (two ? 3 : 2); }, 30s));
  run_for(2s);
  take_silence_ms();
  scene->machine(3).kill();
  run_for(5s);
  EXPECT_LT(take_silence_ms(), 600);
}

TEST_P(Voters, OneMayDieAtAnyStepOfAnothersRetirement) {
  start(5);
  retire(1);
  run_for(GetParam() % 2 == 0 ? 0s : world().timeline.chance.between(0s, 2s));
  scene->machine(2).kill();
  run_for(25s);
  EXPECT_LT(take_silence_ms(), 1500);
  EXPECT_EQ(voters(), (std::vector<NodeId>{3, 4, 5}));
}

TEST_P(Voters, MayRestartInTurnAsSoonAsStatusHasNoProblem) {
  start(3);
  for (int turn = 0; turn < 9; ++turn) {
    scene->strike("kill", 1 + turn % 3, 10ms);
    run_for(500ms);
    const NodeId asked = 1 + world().timeline.chance.below(3);
    ASSERT_TRUE(world().timeline.run_until(
        [&] { return world().process(asked)->node().status().problems.empty(); }, 15s));
  }
  EXPECT_LT(take_silence_ms(), 1000);
}

// journal/bugs/emptied-tmp-costs-a-vote.md
TEST_P(Voters, OneMayRestartAfterEtcdsSocketsAreDeleted) {
  start(3);
  world().etcd.delete_sockets();
  run_for(3s);
  scene->strike("kill", 1 + GetParam() % 3, 10ms);
  run_for(2s);
  EXPECT_TRUE(becomes_safe());
  run_for(1s);
  EXPECT_LE(take_silence_ms(), 4000);  // As in tests/voters.
}

TEST(KnownBug, ARestartAfterEtcdsSocketsAreDeletedStopsReportsWhileEtcdIsFounded) {
  Duration longest{};
  for (std::uint64_t seed = 13; seed <= (kSeeksRareSeeds ? 80 : 13) && longest <= 1500ms; ++seed) {
    Scene scene(seed, 3);
    scene.world.timeline.run_for(5s);
    scene.world.etcd.delete_sockets();
    scene.strike("kill", 1, 10ms);
    scene.world.timeline.run_for(12s);
    longest = longest_wait_for_a_tick(scene.world, 5s, 17s);
  }
  if (kSeeksRareSeeds) {
    EXPECT_NONFATAL_FAILURE(EXPECT_LE(to_ms(longest), 1500), "longest");
  }
}

TEST_P(Voters, AVoteReturnsToItsZoneBeforeTheAllClear) {
  start(4);
  const auto edit = [](recording::Settings& settings) {
    settings.members[3].zone = settings.members[0].zone;
  };
  scene->outsiders.operators.emplace_back(world(), edit, [] {});
  scene->strike("kill", 2, 15s);
  run_for(14s);
  EXPECT_EQ(voters(), (std::vector<NodeId>{1, 3, 4}));
  ASSERT_TRUE(becomes_safe());
  scene->machine(1).kill();
  scene->machine(4).kill();
  run_for(10s);
  EXPECT_LT(take_silence_ms(), 1500);
}

TEST_P(Voters, ConsumersDoNotFollowOneThatKnowsOnlyRetiredNodes) {
  start(3);
  for (const NodeId node : {1, 2}) {
    scene->strike("add-node", node);
    run_for(3s);
    retire(node);
    ASSERT_TRUE(world().timeline.run_until(
        [&] { return world().settings().member(node) == nullptr; }, 30s));
    scene->machine(node).kill();
    ASSERT_TRUE(becomes_safe());
  }
  world().disk_lost = true;
  scene->strike("cut-from-peers", 3, 9s);
  scene->strike("empty-disk", 3, 100ms);
  run_for(8s);
  EXPECT_LT(take_silence_ms(), 1500);
}

TEST_P(Voters, ADiskThatIsLostBeforeTheFirstCutIsRefilledBeforeTheAllClear) {
  scene.emplace(GetParam(), 3);
  world().etcd.mishap_percent = 100;
  run_for(1s);
  scene->strike("kill", 2, 1s);
  run_for(300ms);
  scene->strike("empty-disk", 1, 100ms);
  world().etcd.mishap_percent = 0;
  ASSERT_TRUE(becomes_safe());  // The audit then requires two copies of every block.
}

// Its zone has no other node, so until then two voters share one.
TEST(Succession, AVoterThatCouldNotJoinIsSoonTriedAgain) {
  std::optional<World> world;
  for (std::uint64_t seed = 1; !world || world->first_settings.member(4)->zone != "z1"; ++seed) {
    world.emplace(seed, 5);
  }
  const Outsiders outsiders{*world};
  world->timeline.run_for(5s);
  for (int kills = 0; kills < 280; ++kills) {
    world->process(3)->kill_etcd();
    world->timeline.run_for(50ms);
  }
  ASSERT_FALSE(world->settings().member(3)->voter);
  EXPECT_TRUE(world->timeline.run_until(
      [&] { return world->process(1)->node().status().survives_one_failure; }, 30s));
}

TEST_P(Voters, OneThatIsStillJoiningAsItsVotePassesSoonHasItBack) {
  start(4);
  const auto edit = [](recording::Settings& settings) {
    settings.members[3].zone = settings.members[0].zone;
  };
  scene->outsiders.operators.emplace_back(world(), edit, [] {});
  scene->strike("kill", 3, 9s);
  run_for(9100ms);
  for (int kills = 0; kills < 60; ++kills) {
    world().process(3)->kill_etcd();
    run_for(50ms);
  }
  run_for(8s);
  EXPECT_EQ(voters(), (std::vector<NodeId>{1, 2, 3}));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Voters, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace wam::simulation
