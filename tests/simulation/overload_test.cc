#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <set>

#include "audit.h"
#include "outsiders.h"
#include "process.h"
#include "scene.h"
#include "seeds.h"
#include "service.h"

namespace wam::simulation {
namespace {

using engine::Shedding;

void set_extra_compute_time(World& world, Duration extra) {
  for (const auto& [id, machine] : world.machines) {
    machine->extra_compute_time = extra;
  }
}

void expect_all_saved(World& world, const Outsiders& outsiders) {
  for (const Agent& agent : outsiders.agents) {
    EXPECT_TRUE(agent.is_saved_through(world.timeline.now() - 500ms));
  }
  for (const auto& [id, machine] : world.machines) {
    machine->kill();
  }
  audit_history(world);
}

TEST(Overload, ShedsAtEveryLevelSavesEverythingAndEnds) {
  World world(1, 3);
  const Outsiders outsiders{world};
  world.timeline.run_for(3s);
  set_extra_compute_time(world, 2 * engine::kTickLength);
  world.timeline.run_for(5s);
  set_extra_compute_time(world, 0s);
  world.timeline.run_for(5s);

  std::set<Shedding> levels;
  for (const auto& [number, sighting] : world.witness.ticks()) {
    levels.insert(sighting.publication.tick.shedding);
  }
  EXPECT_EQ(levels.size(), 4U);
  EXPECT_EQ(world.witness.ticks().rbegin()->second.publication.tick.shedding, Shedding::kNothing);
  world.timeline.run_for(2s);  // For the last of what was put off.
  expect_all_saved(world, outsiders);
}

int ticks_that_put_off_since(const World& world, Duration from) {
  return static_cast<int>(std::ranges::count_if(world.witness.ticks(), [&](const auto& tick) {
    return tick.second.at > from && tick.second.publication.tick.put_off_pct > 0;
  }));
}

constexpr int kReceptionsPerSecond = 180;
constexpr int kJobsPerSecond = 160;

// The load is that many times what the processors can do. A fifth of it is for the ticks as such.
void slow_down(World& world, double times) {
  const auto needed = std::chrono::duration_cast<Duration>(times * 1s);
  for (const auto& [id, machine] : world.machines) {
    machine->slow_processor = {needed / 5 / kJobsPerSecond, needed * 4 / 5 / kReceptionsPerSecond};
  }
}

void speed_up(World& world) {
  for (const auto& [id, machine] : world.machines) {
    machine->slow_processor.reset();
  }
}

void add_backlog(Outsiders& outsiders) {
  for (Agent& agent : outsiders.agents) {
    for (int piece = 0; piece < 300; ++piece) {
      agent.add_backlog(10min, 200ms);
    }
  }
}

// From 15 s to 35 s.
void overload(World& world, int times) {
  const Outsiders outsiders{world};
  world.timeline.run_for(15s);
  slow_down(world, times);
  world.timeline.run_for(20s);
  speed_up(world);
  world.timeline.run_for(10s);

  const int usual_reports = 4 * service_between(world, 10s, 15s).reports;
  EXPECT_GT(service_between(world, 15s, 35s).reports, usual_reports / times);
  EXPECT_EQ(world.process(1)->node().status().shedding, Shedding::kNothing);
  expect_all_saved(world, outsiders);
}

class SlowProcessors : public testing::TestWithParam<int> {};

TEST_P(SlowProcessors, GiveFewerReportsButNoSilenceAndNoneLate) {
  World world(GetParam(), 3);
  overload(world, GetParam());
  const Service service = service_between(world, 10s, 45s);
  EXPECT_LE(to_ms(service.longest_silence), 1500);
  EXPECT_LE(to_ms(service.oldest), 1500);
}

INSTANTIATE_TEST_SUITE_P(Overload, SlowProcessors, testing::Values(2, 3));

// In about half the runs. Ticks go on, but a tenth of the tiny world's replies may give no report.
TEST(KnownBug, AFivefoldOverloadLeavesGapsInTheReportsOfAFewAircraft) {
  Duration longest{};
  for (std::uint64_t seed = 5; seed < 25 && longest <= 1500ms; ++seed) {
    World world(seed, 3);
    overload(world, 5);
    const Service service = service_between(world, 10s, 45s);
    EXPECT_LE(to_ms(service.oldest), 1500) << seed;
    EXPECT_LE(to_ms(longest_wait_for_a_tick(world, 10s, 45s)), 1500) << seed;
    EXPECT_LE(to_ms(service_between(world, 36s, 45s).longest_silence), 1500) << seed;
    longest = std::max(longest, service.longest_silence);
  }
  EXPECT_LE(to_ms(longest), 2500);  // It must at least get no worse.
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(to_ms(longest), 1500), "longest");
}

// The tiny world has two reports a second at best, so whether ticks pass is the surer sign.
TEST(Overload, OfFiveTimesGivesNoLateReportWheneverItBegins) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    World world(seed, 3);
    const Outsiders outsiders{world};
    const Duration onset = 5s + seed * 137ms;
    world.timeline.run_for(onset);
    slow_down(world, 5);
    world.timeline.run_for(4s);
    EXPECT_LE(to_ms(service_between(world, onset, onset + 4s).oldest), 1500) << seed;
    Duration last = onset;
    for (const auto& [number, sighting] : world.witness.ticks()) {
      if (sighting.at > onset && sighting.publication.tick.shedding != Shedding::kReports) {
        EXPECT_LE(to_ms(sighting.at - std::exchange(last, sighting.at)), 1500) << seed;
      }
    }
    EXPECT_GT(last, onset + 3s) << seed;
  }
}

// A gateway cannot tell the first moments of an overload from the lag that backlog makes. So some
// ticks wait too long, and are ruled on.
class AFivefoldOverloadAmidABacklog : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, AFivefoldOverloadAmidABacklog,
                         testing::Range(1, kSeeksRareSeeds ? 41 : 5));

// Returns its onset.
Duration overload_amid_a_backlog(World& world, Outsiders& outsiders, int seed) {
  world.timeline.run_for(5s + seed * 137ms);
  add_backlog(outsiders);
  world.timeline.run_for(1s);
  const Duration onset = world.timeline.now();
  slow_down(world, 5);
  world.timeline.run_for(8s);
  return onset;
}

TEST(KnownBug, AFivefoldOverloadAmidABacklogSilencesTheFeed) {
  Duration longest{};
  for (int seed = 1; seed <= 40 && longest <= 1500ms; ++seed) {
    World world(seed, 3);
    Outsiders outsiders{world};
    const Duration onset = overload_amid_a_backlog(world, outsiders, seed);
    longest = longest_wait_for_a_tick(world, onset, onset + 8s);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(to_ms(longest), 1500), "longest");
}

TEST_P(AFivefoldOverloadAmidABacklog, GivesNoLateReport) {
  World world(GetParam(), 3);
  Outsiders outsiders{world};
  const Duration onset = overload_amid_a_backlog(world, outsiders, GetParam());
  EXPECT_LE(to_ms(service_between(world, 5s, onset + 8s).oldest), 1500);
  EXPECT_LE(to_ms(longest_wait_for_a_tick(world, onset, onset + 8s)), 2500);
  EXPECT_LE(to_ms(longest_wait_for_a_tick(world, onset + 4s, onset + 8s)), 1500);
  speed_up(world);
  world.timeline.run_for(15s);
  expect_all_saved(world, outsiders);
}

// slow_down() slows only computing. On a starved machine each message, to etcd too, also waits for
// its receiver's next turn on a processor.
TEST(Overload, OfThreeTimesThatAlsoDelaysMessagesGivesNoLateReport) {
  Duration oldest{};
  for (std::uint64_t seed = 1; seed <= 10 && oldest <= 1500ms; ++seed) {
    World world(seed, 3);
    const Outsiders outsiders{world};
    const Duration onset = 5s + seed * 137ms;
    world.timeline.run_for(onset);
    slow_down(world, 3);
    for (const NodeId from : {1, 2, 3}) {
      for (const NodeId to : {1, 2, 3}) {
        world.wires.path(from, to).extra_delay = 20ms;
      }
    }
    world.timeline.run_for(8s);
    oldest = service_between(world, onset, onset + 4s).oldest;
    EXPECT_LE(to_ms(service_between(world, onset + 4s, onset + 8s).oldest), 1500) << seed;
    EXPECT_LE(to_ms(longest_wait_for_a_tick(world, onset + 4s, onset + 8s)), 1500) << seed;
  }
  EXPECT_LE(to_ms(oldest), 1500);
}

// The ticks since the last checkpoint are computed again, in what the fresh ones leave.
TEST(Overload, AColdStartUnderLoadPutsNoTrafficOff) {
  int put_off = 0;
  for (int seed = 1; seed <= 8 && put_off == 0; ++seed) {
    SCOPED_TRACE(seed);
    World world(seed, 3);
    const Outsiders outsiders{world};
    world.timeline.run_for(10s);
    slow_down(world, 0.5);
    world.timeline.run_for(4s);
    ASSERT_EQ(ticks_that_put_off_since(world, 0s), 0);
    for (const auto& [id, machine] : world.machines) {
      machine->kill();
      machine->start();
    }
    world.timeline.run_for(20s);
    EXPECT_LE(to_ms(service_between(world, 20s, 34s).longest_silence), 1500);
    EXPECT_LE(to_ms(service_between(world, 20s, 34s).oldest), 750);
    EXPECT_EQ(ticks_that_put_off_since(world, 24s), 0);
    put_off = ticks_that_put_off_since(world, 14s);
    expect_all_saved(world, outsiders);
  }
  EXPECT_EQ(put_off, 0);
}

// journal/bugs/slow-recovery-from-a-cold-start.md
TEST(Overload, OfAColdStartsFirstSecondsEndsSoonAfterThem) {
  World world(1, 3);
  const Outsiders outsiders{world};
  ASSERT_TRUE(world.timeline.run_until([&] { return world.witness.last_tick() > 0; }, 5s));
  slow_down(world, 2.6 * 0.8);
  world.timeline.run_for(2s);
  slow_down(world, 0.8);
  const Duration eased = world.timeline.now();
  world.timeline.run_for(8s);
  EXPECT_GT(ticks_that_put_off_since(world, 0s), 0);
  EXPECT_EQ(ticks_that_put_off_since(world, eased + 2s), 0);
}

// journal/bugs/starved-machines-set-the-pace.md
TEST(Overload, TheLossOfAVoterAmidItGivesNoSilenceAndNoLateReport) {
  for (const NodeId node : {1, 2, 3}) {
    Scene scene(node, 3);
    scene.world.timeline.run_for(5s);
    slow_down(scene.world, 3);
    scene.world.timeline.run_for(8s);
    scene.strike("pause", node, 20s);
    scene.world.timeline.run_for(8s);
    EXPECT_LE(to_ms(longest_wait_for_a_tick(scene.world, 13s, 21s)), 1500);
    EXPECT_LE(to_ms(service_between(scene.world, 13s, 21s).oldest), 1500);
  }
}

// The others take over the units of two nodes at once, with a tenth of their processors to spare.
class LoadedCluster : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, LoadedCluster, testing::Range(2, 22));

TEST_P(LoadedCluster, AKillDuringARetirementPutsNoTrafficOff) {
  const int seed = GetParam();
  Scene scene(seed, 5);
  World& world = scene.world;
  world.timeline.run_for(5s);
  slow_down(world, 0.9);
  world.timeline.run_for(5s);
  ASSERT_EQ(ticks_that_put_off_since(world, 0s), 0);
  retire({world, scene.outsiders, scene.machine(1), scene.machine(1), 0s, scene.all_mended});
  world.timeline.run_for(seed * 230ms);
  scene.strike("kill", 2, 8s);
  EXPECT_TRUE(world.timeline.run_until([&] { return world.members().size() == 4; }, 60s));
  const Duration end = world.timeline.now();
  EXPECT_LE(to_ms(service_between(world, 10s, end).oldest), 1500);
  EXPECT_LE(to_ms(longest_wait_for_a_tick(world, 10s, end)), 1500);
  EXPECT_EQ(ticks_that_put_off_since(world, 10s), 0);
}

TEST(Overload, ARetirementEndsWhileItLasts) {
  Scene scene(1, 5);
  World& world = scene.world;
  world.timeline.run_for(5s);
  slow_down(world, 1.5);
  world.timeline.run_for(3s);
  retire({world, scene.outsiders, scene.machine(1), scene.machine(1), 0s, scene.all_mended});
  world.timeline.run_for(1s);
  scene.strike("kill", 2, 8s);
  EXPECT_TRUE(world.timeline.run_until([&] { return world.members().size() == 4; }, 90s));
  EXPECT_GT(ticks_that_put_off_since(world, world.timeline.now() - 3s), 0);
  EXPECT_LE(to_ms(service_between(world, 5s, world.timeline.now()).oldest), 1500);
}

// Fresh traffic takes 60% of the processors, and the backlog needs 8 s of them: 20 s of the rest.
TEST(Overload, BacklogUsesOnlyWhatFreshTrafficLeaves) {
  World world(1, 3);
  Outsiders outsiders{world};
  world.timeline.run_for(5s);
  for (const auto& [id, machine] : world.machines) {
    machine->slow_processor = {Duration(200ms) / kJobsPerSecond,
                               Duration(400ms) / kReceptionsPerSecond,
                               Duration(100ms) / kReceptionsPerSecond};
  }
  world.timeline.run_for(10s);
  add_backlog(outsiders);
  const auto drained = [&] {
    return std::ranges::all_of(outsiders.agents,
                               [](const Agent& agent) { return agent.is_saved_through(14s); });
  };
  EXPECT_TRUE(world.timeline.run_until(drained, 30s));
  world.timeline.run_for(10s);  // The processors may still owe all that work.
  const Duration end = world.timeline.now();

  for (const auto& [number, sighting] : world.witness.ticks()) {
    ASSERT_EQ(sighting.publication.tick.put_off_pct, 0) << to_seconds(sighting.at);
  }
  EXPECT_LE(to_ms(service_between(world, 15s, end).oldest),
            to_ms(service_between(world, 5s, 15s).oldest) + 200);
  EXPECT_LE(to_ms(service_between(world, 15s, end).longest_silence),
            to_ms(service_between(world, 5s, 15s).longest_silence) + 500);
}

// journal/bugs/starved-machines-set-the-pace.md
TEST(Overload, ThreeSlowNodesOfNineSoonStopSettingThePace) {
  World world(1, 9);
  const Outsiders outsiders{world};
  world.timeline.run_for(3s);
  for (const NodeId node : {7, 8, 9}) {
    world.machines.at(node)->extra_compute_time = 2 * engine::kTickLength;
  }
  const auto sheds = [&] {
    return world.witness.ticks().rbegin()->second.publication.tick.shedding != Shedding::kNothing;
  };
  ASSERT_TRUE(world.timeline.run_until(sheds, 3s));
  world.timeline.run_for(10s);
  EXPECT_FALSE(world.timeline.run_until(sheds, 2s));
}

// Whether traffic is shed 15 to 17 s after two nodes of six have slowed down for good.
bool still_sheds_with_slow(std::initializer_list<NodeId> nodes) {
  World world(1, 6);
  const Outsiders outsiders{world};
  world.timeline.run_for(3s);
  for (const NodeId node : nodes) {
    world.machines.at(node)->extra_compute_time = 2 * engine::kTickLength;
  }
  world.timeline.run_for(15s);
  return world.timeline.run_until(
      [&] {
        return world.witness.ticks().rbegin()->second.publication.tick.shedding !=
               Shedding::kNothing;
      },
      2s);
}

// journal/bugs/starved-voters-set-the-pace.md
TEST(KnownBug, TwoSlowVotersOfSixNodesKeepSettingThePace) {
  EXPECT_FALSE(still_sheds_with_slow({4, 5}));  // These have no vote.
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(still_sheds_with_slow({1, 2})), "still_sheds");
}

TEST(Overload, AStuckEngineStopsNoStorage) {
  World world(1, 3);
  const Outsiders outsiders{world};
  world.timeline.run_for(3s);
  set_extra_compute_time(world, 1h);
  for (int second = 0; second < 10; ++second) {
    world.timeline.run_for(1s);
    for (const Agent& agent : outsiders.agents) {
      EXPECT_TRUE(agent.is_saved_through(world.timeline.now() - 500ms)) << second;
    }
  }
}

TEST(Overload, IsSeenWhenOnlyOnePublisherKeepsUp) {
  World world(1, 3);
  const Outsiders outsiders{world};
  world.timeline.run_for(3s);
  set_extra_compute_time(world, 2 * engine::kTickLength);
  world.machines.at(1)->extra_compute_time = 0s;
  const auto sheds = [&] {
    return world.process(1)->node().status().shedding == Shedding::kReports;
  };
  EXPECT_TRUE(world.timeline.run_until(sheds, 1s));
}

}  // namespace
}  // namespace wam::simulation
