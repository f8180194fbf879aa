#include <gmock/gmock.h>

#include "sim/simulation.h"
#include "sizing/estimate.h"
#include "sizing/sample.h"

namespace wam::sizing {
namespace {

// 100,000 receptions a second took 0.9 core beside the 0.3 of idle nodes.
constexpr Trial kTrial{{0.3, 0, 3e8}, {1.2, 0.12, 6e8}, 100'000};

TEST(Estimate, WhatIdleNodesUseDoesNotGrowWithTheRate) {
  const Estimate found = estimate(kTrial, 500'000, {.cores = 4});
  EXPECT_EQ(found.machines, 3);
  EXPECT_NEAR(found.cores, 4.8, 1e-9);
  EXPECT_NEAR(found.share_with_one_lost, (1.6 + 0.1) / 4, 1e-9);
  EXPECT_NEAR(found.memory_bytes_of_each, 6e8, 1);
}

TEST(Estimate, AFourthMachineIsOnlyASpare) {
  const Estimate found = estimate(kTrial, 1'000'000, {.cores = 4});
  EXPECT_EQ(found.machines, 5);
  EXPECT_GT(found.cores, 9.3);
  EXPECT_LE(found.share_with_one_lost, kFullest);
}

TEST(Estimate, NoNumberOfSmallMachinesHoldsALargeLoad) {
  EXPECT_EQ(estimate(kTrial, 10'000'000, {.cores = 2}).machines, std::nullopt);
}

Network peak_network() { return sim::World(sim::load_scenario("peak"), 5, 0).network(); }

TEST(Sample, ThePartKeepsItsShareOfTheBeacons) {
  Network network = peak_network();
  EXPECT_EQ(middle_of(network, 1000), network);
  network.stations[7].enabled = false;
  EXPECT_EQ(middle_of(network, 1000).stations.size(), network.stations.size() - 1);
  const Network part = middle_of(network, 110);
  EXPECT_EQ(part.stations.size(), 110);
  EXPECT_NEAR(part.beacons.size(), network.beacons.size() / 2.0, network.beacons.size() / 6.0);
}

TEST(Sample, TrafficHasTheRateWithAboutAsManyAircraftWhetherThinOrDense) {
  const Network part = middle_of(peak_network(), 70);
  for (const double rate : {50'000, 280'000}) {
    const Traffic traffic = traffic_for(part, rate);
    EXPECT_NEAR(traffic.aircraft, 850, 350) << rate;
    const sim::World world(sim::parse_scenario(traffic.scenario, "test"), 2, 3,
                           std::make_shared<const sim::Survey>(sim::Survey{part}));
    sim::Simulation simulation(world, {world.default_start_ns()}, 3);
    double receptions = 0;
    for (sim::Slice slice; simulation.next(slice);) {
      receptions += static_cast<double>(slice.receptions.size());
    }
    EXPECT_NEAR(receptions / 3, rate, rate / 8);
  }
}

}  // namespace
}  // namespace wam::sizing
