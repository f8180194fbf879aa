// A nation's third copy falls seconds behind on too few cores, and then another node is lost.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cluster/compute/units.h"
#include "costed_cores.h"
#include "process.h"
#include "scene.h"
#include "seeds.h"
#include "service.h"

namespace wam::simulation {
namespace {

constexpr NodeId kLost = 1;
constexpr NodeId kSlow = 2;
constexpr NodeId kSound = 3;
constexpr Duration kLongestSilence = 1500ms;
// In each tick: about 2.6 of the four cores, where the node itself needs 2.7.
constexpr int kExtraLaneSteps = 250;

class LaggingThird {
 public:
  explicit LaggingThird(int seed) : world_(seed, 3, kCrowdStations) {
    world_.timeline.run_for(2s);
    outsiders_.agents.emplace_back(world_, std::set{kFirstCrowdStation});
    world_.timeline.run_for(10s);
    burdened_through_ = cores_.costs.newest();
  }

  // Returns the longest silence. The extra work shrinks with the traffic, as the node's own does.
  Duration run_short_of_cores(Duration length) {
    const Duration from = world_.timeline.now();
    while (world_.timeline.now() < from + length) {
      world_.timeline.run_for(5ms);
      while (burdened_through_ < cores_.costs.newest()) {
        burden(++burdened_through_);
      }
    }
    return longest_wait_for_a_tick(world_, from, world_.timeline.now());
  }

  Duration silence_after_a_loss() {
    world_.process(kLost)->life()->pause();
    return run_short_of_cores(4s);
  }

  // On average over its units, as long as it has let go of none.
  std::int64_t ticks_behind() {
    return (steps_of(kSound) - steps_of(kSlow)) / std::int64_t{cluster::kUnitCount};
  }

 private:
  void burden(engine::TickNumber tick) {
    static_cast<void>(cores_.compute(kSlow, [&] {
      for (int step = 0; step < kExtraLaneSteps; ++step) {
        cores_.on_step(0, tick);
      }
    }));
  }

  std::int64_t steps_of(NodeId node) {
    return static_cast<std::int64_t>(
        world_.process(node)->node().status().counters.at("unit_ticks_computed"));
  }

  World world_;
  CostedCores cores_{world_, 1, 1};
  Outsiders outsiders_{world_};
  engine::TickNumber burdened_through_ = 0;
};

// journal/bugs/third-copy-seconds-behind.md
TEST(KnownBug, ALossWhileTheThirdCopyIsSecondsBehindGivesLateReports) {
  if (kSeeksRareSeeds) {
    // The want of cores does no such harm while the node is still level.
    ASSERT_LE(to_ms(LaggingThird(1).silence_after_a_loss()), 750);
  }
  Duration longest{};
  for (int seed = 1; seed <= (kSeeksRareSeeds ? 6 : 1) && longest <= kLongestSilence; ++seed) {
    LaggingThird nation(seed);
    ASSERT_LE(to_ms(nation.run_short_of_cores(4500ms + seed * 500ms)), 250);
    const std::int64_t behind = nation.ticks_behind();
    ASSERT_GE(behind, 30);  // Of 50 ms.
    longest = nation.silence_after_a_loss();
    fmt::print("seed {}: {} ticks behind, and {} ms of silence\n", seed, behind, to_ms(longest));
  }
  EXPECT_LE(to_ms(longest), 3000);  // It must at least get no worse.
  if (kSeeksRareSeeds) {
    EXPECT_NONFATAL_FAILURE(EXPECT_LE(to_ms(longest), to_ms(kLongestSilence)), "longest");
  }
}

}  // namespace
}  // namespace wam::simulation
