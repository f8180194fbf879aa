// Links of the size that docs/performance.md gives for the peak, which fills half of each.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "audit.h"
#include "cluster/peers/node_protocol.h"
#include "peak_weight.h"
#include "process.h"
#include "run.h"
#include "scene.h"
#include "seeds.h"
#include "service.h"

namespace wam::simulation {
namespace {

void narrow_between_nodes(World& world, double bits_per_s) {
  const auto between_nodes = [](ByteView message) {
    return unpack<cluster::FromNode>(cluster::kNodeFormat, message) ? weigh(message) : 0;
  };
  for (const NodeId node : {1, 2, 3}) {
    world.wires.inlets[node] = {bits_per_s, between_nodes};
  }
}

class NarrowLinks : public testing::TestWithParam<int> {};

TEST_P(NarrowLinks, ANodeThatHasBeenBehindIsSoonFitToStandInForAnother) {
  Scene scene(GetParam(), 3);
  Timeline& timeline = scene.world.timeline;
  timeline.run_for(5s);
  for (const NodeId node : {1, 2, 3}) {
    scene.world.wires.inlets[node] = {40e6, weigh};
  }
  Consumer& consumer = scene.outsiders.consumers.front();
  consumer.take_longest_silence();
  const auto node = static_cast<NodeId>(1 + GetParam() % 3);
  const NodeId other = 1 + node % 3;
  scene.world.wires.inlets[node].free_at = timeline.now() + 400ms;
  timeline.run_for(4s);
  scene.machine(other).kill();
  timeline.run_for(6s);
  EXPECT_LE(to_ms(consumer.take_longest_silence()), to_ms(kLongestDelay));
  const Witness::Sighting& newest = scene.world.witness.ticks().rbegin()->second;
  EXPECT_LE(to_ms(timeline.true_time() - newest.publication.tick.time), to_ms(kLongestDelay));
}

// The longest wait for a receipt, while a node flaps on links with ample room.
Duration wait_amid_flapping(int seed) {
  Scene scene(seed, 3);
  for (const NodeId node : {1, 2, 3}) {
    scene.world.wires.inlets[node] = {200e6, weigh};
  }
  Agent& agent = scene.outsiders.agents.front();
  Agent& other = scene.outsiders.agents.back();
  scene.world.timeline.run_for(6s);
  EXPECT_TRUE(scene.world.timeline.run_until(
      [&] { return agent.is_saved_through(5s) && other.is_saved_through(5s); }, 30s));
  agent.take_longest_wait();
  other.take_longest_wait();
  scene.strike("flap", 1 + seed % 3, 5s);
  scene.world.timeline.run_for(13s);
  return std::max(agent.take_longest_wait(), other.take_longest_wait());
}

TEST(AmpleLinks, AreNotTakenForFullByAFlappingNode) {
  for (int seed = 1; seed <= (kSeeksRareSeeds ? 20 : 1); ++seed) {
    EXPECT_LE(to_ms(wait_amid_flapping(seed)), to_ms(kLongestDelay)) << seed;
  }
  // journal/bugs/flapping-node-took-links-for-full.md
  for (const int seed : {51, 194, 733, 1050, 1078, 1189}) {
    EXPECT_LE(to_ms(wait_amid_flapping(seed)), to_ms(kLongestDelay)) << seed;
  }
}

// Says whether it was a full copy again within 10 s, and how long the feed was silent at most.
std::pair<bool, Duration> return_after_4s(int seed, bool as_only_gateway = false) {
  Scene scene(seed, 3);
  Timeline& timeline = scene.world.timeline;
  timeline.run_for(5s + seed * 170ms);
  for (const NodeId node : {1, 2, 3}) {
    scene.world.wires.inlets[node] = {40e6, weigh};
  }
  timeline.run_for(2s);
  Consumer& consumer = scene.outsiders.consumers.front();
  consumer.take_longest_silence();
  const auto node = static_cast<NodeId>(1 + seed % 3);
  scene.machine(node).kill();
  timeline.run_for(4s);
  scene.machine(node).start();
  for (const NodeId other : {1, 2, 3}) {
    scene.world.wires.path(kOutside, other).extra_delay =
        as_only_gateway && other != node ? 1s : 0s;
  }
  const auto is_whole = [&] {
    const cluster::NodeStatus status = scene.world.process(1 + node % 3)->node().status();
    return status.survives_one_failure && status.fewest_live_copies == 3;
  };
  const bool in_time = timeline.run_until(is_whole, 10s);
  return {in_time, consumer.take_longest_silence()};
}

TEST_P(NarrowLinks, ANodeThatReturnsIsAFullCopyWithin10s) {
  for (const int seed : {2 * GetParam(), 14 + GetParam()}) {
    const auto [in_time, silence] = return_after_4s(seed);
    EXPECT_TRUE(in_time) << seed;
    EXPECT_LE(to_ms(silence), to_ms(kLongestDelay)) << seed;
  }
}

// The agents all turn to it as it returns, which leaves its link no room for the units' states.
TEST(FullLinks, ANodeThatReturnsOnOneIsAFullCopyWithin10s) {
  int in_time = 0;
  for (int seed = 1; seed <= 8; ++seed) {
    in_time += return_after_4s(seed, true).first ? 1 : 0;
  }
  EXPECT_EQ(in_time, 8);
}

TEST(FullLinks, ALargeDescriptionHoldsUpNoReports) {
  Scene scene(1, 3);
  World& world = scene.world;
  world.timeline.run_for(5s);
  for (const NodeId node : {1, 2, 3}) {
    world.wires.inlets[node] = {40e6, weigh};
  }
  Consumer& consumer = scene.outsiders.consumers.front();
  consumer.take_longest_silence();
  const auto add_400_kb = [](recording::Settings& settings) {
    Network& network = settings.network;
    if (network.revision == 1) {
      ++network.revision;
      for (int row = 0; row < 2000; ++row) {
        network.airports.push_back({fmt::format("{:166}", row), {-40, 1e-3 * row, 0}, 1});
      }
    }
  };
  const Operator& editor = scene.outsiders.operators.emplace_back(world, add_400_kb, [] {});
  world.timeline.run_for(4s);
  const auto is_over = [&] {
    return editor.is_done() && world.process(1)->node().status().survives_one_failure;
  };
  ASSERT_TRUE(world.timeline.run_until(is_over, 30s));
  const Duration silence = consumer.take_longest_silence();
  EXPECT_LE(to_ms(silence), to_ms(kLongestDelay));
}

TEST(FullLinks, BetweenAllNodesGiveNoSilenceAndNoLateReport) {
  Scene scene(1, 3);
  Timeline& timeline = scene.world.timeline;
  timeline.run_for(5s);
  narrow_between_nodes(scene.world, 6e6);
  Consumer& consumer = scene.outsiders.consumers.front();
  consumer.take_longest_silence();
  timeline.run_for(10s);
  const Duration silence = consumer.take_longest_silence();

  for (auto& [node, inlet] : scene.world.wires.inlets) {
    inlet.bits_per_s = 1e9;
  }
  timeline.run_for(5s);
  consumer.take_longest_silence();
  timeline.run_for(2s);
  EXPECT_LE(to_ms(consumer.take_longest_silence()), to_ms(kLongestDelay));
  for (const Agent& agent : scene.outsiders.agents) {
    EXPECT_TRUE(agent.is_saved_through(timeline.now() - 500ms));
  }
  EXPECT_LE(to_ms(silence), 1500);
  int reports = 0;
  for (const auto& [number, sighting] : scene.world.witness.ticks()) {
    for (const engine::Report& report : sighting.publication.reports) {
      reports += sighting.at > 5s && sighting.at < 15s ? 1 : 0;
      EXPECT_LE(to_ms(Timeline::kStart + sighting.at - report.time), 1500);
    }
  }
  EXPECT_GE(reports, 10);  // Of 40, with room for a sixth of the replies.
}

// Each agent uploads 12 Mbit/s. A run has 48 reports unhindered.
int reports_on_links_that_uploads_fill(int seed, bool agents_thin) {
  Scene scene(seed, 3);
  World& world = scene.world;
  for (Agent& agent : scene.outsiders.agents) {
    agent.client().alter_sent = agents_thin ? nullptr : drop_mark;
  }
  const auto run_on = [&](double bits_per_s, Duration length) {
    for (const NodeId node : {1, 2, 3}) {
      world.wires.inlets[node] = {bits_per_s, weigh};
    }
    world.timeline.run_for(length);
  };
  world.timeline.run_for(5s);
  run_on(14e6, 12s);
  run_on(1e9, 1s);
  for (const Agent& agent : scene.outsiders.agents) {
    EXPECT_TRUE(world.timeline.run_until([&] { return agent.is_saved_through(17s); }, 20s));
  }
  audit_durability(world);
  return service_between(world, 5s, 17s).reports;
}

TEST(FullLinks, ThatUploadsAloneWouldFillStillGiveReportsAndLoseNothing) {
  int reports = 0;
  for (int seed = 1; seed <= 4; ++seed) {
    reports += reports_on_links_that_uploads_fill(seed, true);
  }
  EXPECT_GE(reports, 4 * 12);
}

// journal/bugs/restart-amid-full-links.md
TEST(KnownBug, ANodeThatRestartsAmidFullLinksCanStopReports) {
  Duration longest{};
  for (int seed = 1; seed <= (kSeeksRareSeeds ? 60 : 1) && longest <= 1500ms; ++seed) {
    Scene scene(seed, 3);
    World& world = scene.world;
    world.timeline.run_for(5s);
    for (const NodeId node : {1, 2, 3}) {
      world.wires.inlets[node] = {14e6, weigh};
    }
    Machine& machine = scene.machine(1 + seed % 3);
    world.timeline.run_for(3s);
    machine.kill();
    world.timeline.run_for(3s);
    machine.start();
    world.timeline.run_for(4s);
    longest = longest_wait_for_a_tick(world, 8s, 15s);
  }
  if (kSeeksRareSeeds) {
    EXPECT_NONFATAL_FAILURE(EXPECT_LE(to_ms(longest), 1500), "longest");
  }
}

// journal/bugs/half-links-stall-consensus.md
TEST(KnownBug, AgentsThatDoNotThinCanFillLinksAndStopReports) {
  int reports = 48;
  for (int seed = 1; seed <= 10 && reports >= 12; ++seed) {
    reports = reports_on_links_that_uploads_fill(seed, false);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(reports, 12), "reports");
}

class AThirdOfTheRoom : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, AThirdOfTheRoom, testing::Range(1, kSeeksRareSeeds ? 61 : 4));

Service serve_on_a_third_of_the_room(int seed) {
  Scene scene(seed, 3);
  const Duration onset = 5s + seed % 32 * 137ms;
  scene.world.timeline.run_for(onset);
  narrow_between_nodes(scene.world, 6e6);
  scene.world.timeline.run_for(12s);
  return {.reports = service_between(scene.world, onset, onset + 12s).reports,
          .longest_silence = service_between(scene.world, onset, onset + 12s).longest_silence,
          .oldest = service_between(scene.world, 0s, onset + 12s).oldest};
}

TEST_P(AThirdOfTheRoom, GivesNoLateReport) {
  EXPECT_LE(to_ms(serve_on_a_third_of_the_room(GetParam()).oldest), 1500);
}

TEST_P(NarrowLinks, ThoseWithAThirdOfTheRoomGiveAThirdOfTheReports) {
  EXPECT_GE(serve_on_a_third_of_the_room(GetParam()).reports, 16);  // Of 48.
}

// journal/bugs/half-links-stall-consensus.md
TEST(KnownBug, LinksWithAThirdOfTheRoomLeaveGapsInTheReportsOfAFewAircraft) {
  Duration longest{};
  for (int seed = 1; seed <= 20 && longest <= 1500ms; ++seed) {
    longest = serve_on_a_third_of_the_room(seed).longest_silence;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(to_ms(longest), 1500), "longest");
}

// Its `oldest` is the oldest that any report could have been.
Service serve_stations_that_return_together(int seed) {
  Scene scene(seed, 3);
  World& world = scene.world;
  const auto cut_stations_off = [&](int change) {
    for (const NodeId node : {1, 2, 3}) {
      world.wires.inlets[node] = {40e6, weigh};
      world.wires.path(kOutside, node).cuts += change;
    }
  };
  world.timeline.run_for(3s);
  cut_stations_off(1);
  world.timeline.run_for(8s);
  cut_stations_off(-1);
  world.timeline.run_for(6s);
  return {.reports = service_between(world, 11s, 17s).reports,
          .oldest = oldest_possible_since(world, 11s)};
}

// journal/bugs/stations-return-together.md
TEST_P(NarrowLinks, StationsThatReturnTogetherGiveNoLateReport) {
  const Service service = serve_stations_that_return_together(GetParam());
  EXPECT_GE(service.reports, 18);  // Of 24.
  EXPECT_LE(to_ms(service.oldest), 1500);
}

// In about one run of twelve. journal/one-rule.md
TEST(KnownBug, StationsThatReturnTogetherOnNarrowLinksCanGiveLateOrFewReports) {
  bool is_served = true;
  for (int seed = 4; seed <= (kSeeksRareSeeds ? 300 : 4) && is_served; ++seed) {
    const Service service = serve_stations_that_return_together(seed);
    is_served = service.reports >= 18 && to_ms(service.oldest) <= 1500;
  }
  if (kSeeksRareSeeds) {
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_served), "is_served");
  }
}

TEST_P(NarrowLinks, ABacklogThatFillsThemPutsNoFreshTrafficOff) {
  Scene scene(GetParam(), 3);
  scene.world.timeline.run_for(5s);
  for (const NodeId node : {1, 2, 3}) {
    scene.world.wires.inlets[node] = {100e6, weigh};
  }
  for (int time = 0; time < 4; ++time) {
    scene.strike("backlog", 1);
  }
  scene.world.timeline.run_for(15s);
  for (const NodeId node : {1, 2, 3}) {
    EXPECT_EQ(scene.world.process(node)->node().status().counters["receptions_put_off"], 0U);
  }
  for (const Agent& agent : scene.outsiders.agents) {
    EXPECT_TRUE(agent.is_saved_through(5s));
  }
}

// In two runs of five. At the 100 Mbit/s above, it is three of a hundred.
TEST(KnownBug, ABacklogOnNarrowLinksCanPutFreshTrafficOff) {
  std::uint64_t put_off = 0;
  for (int seed = 1; seed <= 30 && put_off == 0; ++seed) {
    Scene scene(seed, 3);
    scene.world.timeline.run_for(5s);
    for (const NodeId node : {1, 2, 3}) {
      scene.world.wires.inlets[node] = {50e6, weigh};
    }
    for (int time = 0; time < 4; ++time) {
      scene.strike("backlog", 1);
    }
    scene.world.timeline.run_for(15s);
    for (const NodeId node : {1, 2, 3}) {
      put_off += scene.world.process(node)->node().status().counters["receptions_put_off"];
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(put_off, 0U), "put_off");
}

// Its queue grows to 1.3 s, so gently that neither end is ever silent.
TEST_P(NarrowLinks, OneThatIsCongestedBetweenTwoNodesIsBypassed) {
  for (const NodeId node : {1, 2, 3}) {
    Scene scene(GetParam(), 3);
    Timeline& timeline = scene.world.timeline;
    timeline.run_for(5s);
    Consumer& consumer = scene.outsiders.consumers.front();
    consumer.take_longest_silence();
    const NodeId other = 1 + node % 3;
    Duration oldest{};
    for (int step = 1; step <= 300; ++step) {
      scene.world.wires.path(node, other).extra_delay = std::min(step, 130) * 10ms;
      scene.world.wires.path(other, node).extra_delay = std::min(step, 130) * 10ms;
      timeline.run_for(25ms);
      const Witness::Sighting& newest = scene.world.witness.ticks().rbegin()->second;
      oldest = std::max(oldest, timeline.true_time() - newest.publication.tick.time);
    }
    EXPECT_LE(to_ms(consumer.take_longest_silence()), to_ms(kLongestDelay));
    EXPECT_LE(to_ms(oldest), to_ms(kLongestDelay));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, NarrowLinks, testing::Range(1, 4));

}  // namespace
}  // namespace wam::simulation
