// Computing stalls for so long that the reports of ticks which are already cut would be late.
#include <gtest/gtest.h>

#include "audit.h"
#include "process.h"
#include "scene.h"
#include "seeds.h"
#include "service.h"

namespace wam::simulation {
namespace {

class Stall {
 public:
  Stall(int seed, int nodes) : scene(seed, nodes) { world.timeline.run_for(5s + seed % 40 * 53ms); }

  // Between two ticks, since nothing can call back one that a publisher has begun.
  void begin(const std::function<Duration()>& length) {
    const engine::TickNumber tick = world.witness.last_tick();
    while (world.witness.last_tick() == tick) {
      world.timeline.run_for(1ms);
    }
    world.timeline.run_for(4ms);
    for (const auto& [id, machine] : world.machines) {
      machine->slow_processor = {.per_job = 300us, .owed = length()};
    }
  }

  std::uint64_t overdue_ticks() {
    std::uint64_t most = 0;
    for (const auto& [id, machine] : world.machines) {
      most = std::max(most, machine->process()->node().status().counters["overdue_ticks"]);
    }
    return most;
  }

  void expect_reports_and_a_sound_history() {
    EXPECT_GT(service_between(world, world.timeline.now() - 2s, world.timeline.now()).reports, 0);
    for (const auto& [id, machine] : world.machines) {
      machine->kill();
    }
    audit_history(world);
  }

  Scene scene;
  World& world = scene.world;
};

class AStall : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Nodes, AStall, testing::Values(1, 3, 5));

TEST_P(AStall, OfEveryNodeGivesNoLateReport) {
  std::uint64_t overdue = 0;
  for (int seed = 1; seed <= (kSeeksRareSeeds ? 12 : 3); ++seed) {
    SCOPED_TRACE(seed);
    Stall stall(seed, GetParam());
    stall.begin([] { return 2s; });
    stall.world.timeline.run_for(6s);
    const Duration end = stall.world.timeline.now();
    EXPECT_LE(to_ms(service_between(stall.world, 3s, end).oldest), 1500);
    EXPECT_LE(to_ms(longest_wait_for_a_tick(stall.world, 3s, end)), 2500);
    overdue += stall.overdue_ticks();
    stall.expect_reports_and_a_sound_history();
  }
  EXPECT_GT(overdue, 0U);
}

// The first node has the others' results 20 ms before they have each other's.
void let_the_first_begin_first(World& world) {
  for (const NodeId from : {1, 2, 3}) {
    for (const NodeId to : {2, 3}) {
      world.wires.path(from, to).extra_delay = from == to ? 0ms : 20ms;
    }
  }
  world.timeline.run_for(2s);
}

TEST(APauseOfTwoPublishers, GivesNoLateReportOfATickThatTheThirdHasBegun) {
  const int seeds = kSeeksRareSeeds ? 8 : 1;
  int with_a_ruling = 0;
  for (int seed = 1; seed <= seeds; ++seed) {
    SCOPED_TRACE(seed);
    Stall twin(seed, 3);
    let_the_first_begin_first(twin.world);
    const std::uint64_t reports = twin.world.witness.reports();
    while (twin.world.witness.reports() == reports) {
      twin.world.timeline.run_for(1ms);
    }

    Stall stall(seed, 3);
    World& world = stall.world;
    let_the_first_begin_first(world);
    world.timeline.run_for(twin.world.timeline.now() - 12ms - world.timeline.now());
    for (const NodeId node : {2, 3}) {
      const std::shared_ptr<Life> life = world.process(node)->life();
      life->pause();
      world.timeline.after(1600ms, [life] { life->resume(); });
    }
    world.timeline.run_for(6s);
    EXPECT_LE(to_ms(service_between(world, 3s, world.timeline.now()).oldest), 1500);
    with_a_ruling += stall.overdue_ticks() > 0 ? 1 : 0;
    stall.expect_reports_and_a_sound_history();
  }
  EXPECT_GT(with_a_ruling, seeds / 2);
}

TEST(AShortStall, CostsNoReport) {
  for (int seed = 1; seed <= 3; ++seed) {
    Stall stall(seed, 3);
    stall.begin([] { return 600ms; });
    stall.world.timeline.run_for(3s);
    EXPECT_EQ(stall.overdue_ticks(), 0U) << seed;
  }
}

class AFaultAmidARuling : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(Faults, AFaultAmidARuling,
                         testing::Values("kill", "pause", "stutter-all", "cut-off", "cut-pair",
                                         "old-disk", "all-power-loss"),
                         [](const auto& each) {
                           std::string name = each.param;
                           std::ranges::replace(name, '-', '_');
                           return name;
                         });

// The stalls end at different times, so some publishers begin a tick that others hold.
TEST_P(AFaultAmidARuling, LeavesOneHistory) {
  for (int seed = 1; seed <= (kSeeksRareSeeds ? 25 : 2); ++seed) {
    SCOPED_TRACE(seed);
    Stall stall(seed, 3);
    Timeline& timeline = stall.world.timeline;
    stall.begin([&] { return timeline.chance.between(1s, 1400ms); });
    timeline.run_for(timeline.chance.between(1100ms, 1500ms));
    stall.scene.strike(GetParam(), 1 + seed % 3, timeline.chance.between(10ms, 500ms));
    timeline.run_for(std::max(stall.scene.all_mended - timeline.now(), Duration{}) + 12s);
    stall.expect_reports_and_a_sound_history();
  }
}

}  // namespace
}  // namespace wam::simulation
