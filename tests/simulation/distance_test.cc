// One cluster over three sites.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "process.h"
#include "run.h"
#include "scene.h"
#include "seeds.h"
#include "service.h"

namespace wam::simulation {
namespace {

class ThreeSites : public testing::TestWithParam<int> {
 protected:
  ThreeSites() {
    world.wires.distances.fill(GetParam() * 500us);
    world.timeline.run_for(8s);
  }

  Scene scene{1, 3};
  World& world = scene.world;
};

INSTANTIATE_TEST_SUITE_P(RoundTripMs, ThreeSites, testing::Values(30, 60));

TEST_P(ThreeSites, ShedNothingWithoutAFaultAndTakeBacklog) {
  Agent& agent = scene.outsiders.agents.front();
  agent.add_backlog(10min, 5s);
  world.timeline.run_for(12s);
  for (const auto& [number, sighting] : world.witness.ticks()) {
    ASSERT_TRUE(sighting.at < 5s ||
                sighting.publication.tick.shedding == engine::Shedding::kNothing)
        << to_seconds(sighting.at);
  }
  EXPECT_TRUE(agent.is_saved_through(world.timeline.now() - 1s));
  EXPECT_TRUE(world.process(1)->node().status().survives_one_failure);
}

TEST_P(ThreeSites, GiveNoLateReportAsEachIsLost) {
  for (const char* fault : {"kill", "cut-off"}) {
    for (const NodeId node : {1, 2, 3}) {
      scene.strike(fault, node, 3s);
      world.timeline.run_for(4s);
      ASSERT_TRUE(world.timeline.run_until(
          [&] { return world.process(node)->node().status().survives_one_failure; }, 30s));
    }
  }
  Duration last = 8s;
  for (const auto& [number, sighting] : world.witness.ticks()) {
    for (const engine::Report& report : sighting.publication.reports) {
      if (sighting.at > 8s) {
        ASSERT_LE(to_ms(Timeline::kStart + sighting.at - report.time), 1500);
        ASSERT_LE(to_ms(sighting.at - std::exchange(last, sighting.at)), 1500);
      }
    }
  }
  EXPECT_GT(last, world.timeline.now() - 1s);
}

TEST_P(ThreeSites, WaitForNoElectionWhenEtcdsLeaderIsLost) {
  Consumer& consumer = scene.outsiders.consumers.front();
  for (int loss = 0; loss < 3; ++loss) {
    consumer.take_longest_silence();
    // The catalogue's pause at times lasts a minute, which would make the next loss a second one.
    const auto leader = world.process(world.etcd.leader().value())->life();
    leader->pause();
    world.timeline.run_for(2s);
    EXPECT_LE(to_ms(consumer.take_longest_silence()), 100 + 5 * GetParam()) << loss;
    leader->resume();
    world.timeline.run_for(6s);
  }
}

Service serve_late_links_through_a_flap(int seed, Duration round_trip, Duration link_delay) {
  Scene scene(seed, 3);
  World& world = scene.world;
  world.wires.distances.fill(round_trip / 2);
  for (const NodeId node : {1, 2, 3}) {
    world.wires.path(kOutside, node).extra_delay = link_delay;
  }
  world.timeline.run_for(12s);
  scene.strike("flap", 1 + seed % 3, 10s);
  world.timeline.run_for(12s);
  return service_between(world, 12s, 24s);
}

// journal/bugs/limits-on-age-add-up.md
TEST(KnownBug, AFailureBetweenSitesOver60MsApartMakesTheReportsOfLateLinksLate) {
  Duration oldest{};
  for (int seed = 1; seed <= 40 && oldest <= 1500ms; ++seed) {
    oldest = serve_late_links_through_a_flap(seed, 80ms, 780ms).oldest;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(to_ms(oldest), 1500), "oldest");
}

// In about one run of fifty. The limit is that of the seeded runs.
TEST(KnownBug, AFlappingGatewayBetweenDistantSitesCanHoldUpReceipts) {
  const Duration limit = kLongestDelay + 5 * 40ms;
  Duration longest{};
  for (int seed = 1; seed <= (kSeeksRareSeeds ? 300 : 4) && longest <= limit; ++seed) {
    Scene scene(seed, 3);
    scene.world.wires.distances.fill(20ms);
    scene.world.timeline.run_for(6s);
    Agent& agent = scene.outsiders.agents.front();
    Agent& other = scene.outsiders.agents.back();
    ASSERT_TRUE(scene.world.timeline.run_until(
        [&] { return agent.is_saved_through(5s) && other.is_saved_through(5s); }, 30s));
    agent.take_longest_wait();
    other.take_longest_wait();
    scene.strike("flap", 1 + seed % 3, 15s);
    scene.world.timeline.run_for(18s);
    longest = std::max(agent.take_longest_wait(), other.take_longest_wait());
  }
  if (kSeeksRareSeeds) {
    EXPECT_NONFATAL_FAILURE(EXPECT_LE(to_ms(longest), to_ms(limit)), "longest");
  }
}

// Wherever the leader is, in some runs it is the nearest site to both others.
TEST(ThreeSitesInARow, WaitForNoElectionWhenEtcdsLeaderIsLost) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Scene scene(seed, 3);
    scene.world.wires.distances = {7ms, 22ms, 28ms};
    scene.world.timeline.run_for(4s);
    const NodeId leader = scene.world.etcd.leader().value();
    scene.strike("pause", leader, 2s);
    Duration longest{};
    for (int look = 0; look < 50; ++look) {
      scene.world.timeline.run_for(20ms);
      longest =
          std::max(longest, scene.world.process(1 + leader % 3)->node().status().since_last_tick);
    }
    EXPECT_LE(to_ms(longest), 150) << seed;
  }
}

}  // namespace
}  // namespace wam::simulation
