// Fits that are large enough to be made ahead of the ticks, and shared among the nodes.
#include <gtest/gtest.h>

#include "audit.h"
#include "outsiders.h"
#include "process.h"
#include "run.h"

namespace wam::simulation {
namespace {

constexpr int kIdleStations = 60;

// Nodes that lag cannot vouch for fits that they have not come to, so the cuts give those overtime.
TEST(LargeFits, AreSharedAndComeIntoForceInTheSameTickOnReplay) {
  World world(1, 5, kIdleStations);
  const Outsiders outsiders(world);
  for (const Duration extra : {0ms, 40ms, 0ms}) {
    for (const auto& [id, machine] : world.machines) {
      machine->extra_compute_time = extra;
    }
    world.timeline.run_for(4s);
  }
  for (const auto& [id, machine] : world.machines) {
    auto counters = world.process(id)->node().status().counters;
    EXPECT_GT(counters["ticks_with_late_fits"], 0U) << id;
    EXPECT_GT(counters["fits_fetched"], 0U) << id;
    machine->kill();
  }
  audit_history(world);
}

TEST(LargeFits, HoldNoReportUpThroughAFailure) {
  for (const char* const fault : {"kill", "pause", "cut-one-way"}) {
    const Result result = run({.nodes = 5, .faults = {fault}, .idle_stations = kIdleStations});
    EXPECT_EQ(result.failure, std::nullopt) << result.story;
    EXPECT_GT(result.reports, 0U);
  }
}

}  // namespace
}  // namespace wam::simulation
