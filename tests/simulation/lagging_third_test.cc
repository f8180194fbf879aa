// A nation's third copy has too few cores for its units, and then another node is lost.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "costed_cores.h"
#include "process.h"
#include "scene.h"
#include "seeds.h"
#include "service.h"

namespace wam::simulation {
namespace {

constexpr NodeId kLost = 1;
constexpr NodeId kSlow = 2;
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

  std::uint64_t units_let_go() {
    return world_.process(kSlow)->node().status().counters["units_started_again"];
  }

  Duration oldest_report() { return service_between(world_, 0s, world_.timeline.now()).oldest; }

 private:
  void burden(engine::TickNumber tick) {
    static_cast<void>(cores_.compute(kSlow, [&] {
      for (int step = 0; step < kExtraLaneSteps; ++step) {
        cores_.on_step(0, tick);
      }
    }));
  }

  World world_;
  CostedCores cores_{world_, 1, 1};
  Outsiders outsiders_{world_};
  engine::TickNumber burdened_through_ = 0;
};

// The want of cores does little harm while the node is still level.
TEST(AThirdCopyShortOfCores, StandsInAtOnceAsTheShortageBegins) {
  EXPECT_LE(to_ms(LaggingThird(1).silence_after_a_loss()), 750);
}

// It used to fall seconds behind. journal/bugs/third-copy-seconds-behind.md
TEST(AThirdCopyShortOfCores, KeepsFewerUnitsAndGivesNoLateReportAtALoss) {
  for (int seed = 1; seed <= (kSeeksRareSeeds ? 6 : 1); ++seed) {
    LaggingThird nation(seed);
    ASSERT_LE(to_ms(nation.run_short_of_cores(4500ms + seed * 500ms)), 250);
    EXPECT_GT(nation.units_let_go(), 0U) << seed;
    const std::uint64_t let_go = nation.units_let_go();
    const Duration silence = nation.silence_after_a_loss();
    fmt::print("seed {}: {} let go, {} ms of silence\n", seed, let_go, to_ms(silence));
    EXPECT_LE(to_ms(silence), to_ms(kLongestSilence)) << seed;
    EXPECT_LE(to_ms(nation.oldest_report()), 1500) << seed;
  }
}

Duration silence_after_a_loss_beside_a_calibrator(double times_as_slow) {
  World world(1, 3, kCrowdStations);
  CostedCores cores(world, 1, 1);
  Outsiders outsiders{world};
  world.timeline.run_for(2s);
  outsiders.agents.emplace_back(world, std::set{kFirstCrowdStation});
  world.timeline.run_for(10s);
  cores.slow_calibration(kSlow, times_as_slow);
  world.timeline.run_for(8s);
  EXPECT_LE(to_ms(longest_wait_for_a_tick(world, 12s, 20s)), 250);
  world.process(kLost)->life()->pause();
  world.timeline.run_for(4s);
  return longest_wait_for_a_tick(world, 20s, 24s);
}

// Calibration takes a fifth of a core, and cannot be shared out. journal/slow-third-copy.md
TEST(KnownBug, ANodeThatCannotKeepUpWithCalibrationIsNoThirdCopy) {
  EXPECT_LE(to_ms(silence_after_a_loss_beside_a_calibrator(2)), to_ms(kLongestSilence));
  const Duration silence = silence_after_a_loss_beside_a_calibrator(8);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(to_ms(silence), to_ms(kLongestSilence)), "silence");
}

}  // namespace
}  // namespace wam::simulation
