// A network of so many stations that its ticks are long.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cluster/ticks/tick_length.h"
#include "costed_cores.h"
#include "engine/calibration/calibrator.h"
#include "outsiders.h"
#include "run.h"
#include "service.h"

namespace wam::simulation {
namespace {

constexpr int kIdleStations = cluster::kMostStationsOfASmallNetwork;

TEST(LargeNetwork, HasTicksOf50MsAndNoRampWhileFewStationsAreHeard) {
  World world(1, 3, kIdleStations);
  const Outsiders outsiders{world};
  world.timeline.run_for(3s);
  const engine::TickNumber before = world.witness.last_tick();
  world.timeline.run_for(5s);
  EXPECT_NEAR(static_cast<double>(world.witness.last_tick() - before), 100, 2);
  EXPECT_GE(service_between(world, 3s, 8s).reports, 18);
  for (const auto& [number, sighting] : world.witness.ticks()) {
    ASSERT_EQ(sighting.publication.tick.shedding, engine::Shedding::kNothing) << number;
  }
}

TEST(LargeNetwork, StationsThatReturnCostThoseThatStayedNoReport) {
  World world(1, 3, kCrowdStations);
  const CostedCores cores(world, 1, 1);
  Outsiders outsiders{world};
  world.timeline.run_for(14s);
  outsiders.agents.emplace_back(world, std::set{kFirstCrowdStation});
  world.timeline.run_for(2s);
  EXPECT_GT(world.witness.ticks().rbegin()->second.publication.tick.put_off_pct, 0);
  world.timeline.run_for(4s);
  // By their own times, since one that is published a tick later is not lost.
  const auto reports_of_5s_from = [&](Duration from) {
    std::ptrdiff_t count = 0;
    for (const auto& [number, sighting] : world.witness.ticks()) {
      count += std::ranges::count_if(sighting.publication.reports, [&](const auto& report) {
        return report.time > Timeline::kStart + from && report.time <= Timeline::kStart + from + 5s;
      });
    }
    return count;
  };
  EXPECT_GE(reports_of_5s_from(14s), std::max<std::ptrdiff_t>(reports_of_5s_from(9s), 20));
  EXPECT_LE(to_ms(service_between(world, 14s, 20s).oldest), 1500);
}

// The verdicts that name an overload, in a cold start on machines that have room once it is warm.
int verdicts_of_overload(double slowness) {
  World world(1, 3, kCrowdStations);
  const CostedCores cores(world, slowness, 1);
  Outsiders outsiders{world};
  world.timeline.run_for(2s);
  outsiders.agents.emplace_back(world, std::set{kFirstCrowdStation});
  world.timeline.run_for(16s);
  EXPECT_EQ(world.witness.ticks().rbegin()->second.publication.tick.put_off_pct, 0);
  int verdicts = 0;
  for (const auto& [number, sighting] : world.witness.ticks()) {
    const std::optional<engine::Verdict>& verdict = sighting.publication.verdict;
    verdicts += verdict && verdict->has(engine::Cause::kOverloaded) ? 1 : 0;
  }
  return verdicts;
}

TEST(KnownBug, ARampThatMeetsAQueueIsCalledAnOverload) {
  EXPECT_EQ(verdicts_of_overload(0.2), 0);
  const int verdicts = verdicts_of_overload(1.2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(verdicts, 0), "verdicts");
}

TEST(LargeNetwork, WhoseCalibratorLearnsAfterEachTickKeepsThePromisesThroughFaults) {
  for (const char* const fault : {"kill", "pause", "power-loss"}) {
    const Result result =
        run({.nodes = 3, .faults = {fault}, .idle_stations = engine::kMostToLearnAtOnce});
    EXPECT_EQ(result.failure, std::nullopt) << result.story;
    EXPECT_GT(result.reports, 0U) << fault;
  }
}

class LargeNetworks : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, LargeNetworks, testing::Range(0, 4));

TEST_P(LargeNetworks, KeepThePromisesThroughTheSeededFaults) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    const Result result = run({.seed = 5 * GetParam() + seed, .idle_stations = kIdleStations});
    EXPECT_EQ(result.failure, std::nullopt) << result.story;
  }
}

}  // namespace
}  // namespace wam::simulation
