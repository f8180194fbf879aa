#include "cluster/compute/relief.h"

#include <gtest/gtest.h>

#include "cluster/peers/test_mesh.h"

namespace wam::cluster {
namespace {

// Of node 1 of three, when each unit takes it and node 2 so long.
int share_pct(std::uint32_t own_us, std::uint32_t others_us, bool third_is_lost = true) {
  TestMesh node(3, 1);
  CostMeter meter;
  const std::vector results(kUnitCount,
                            Ballots::Taken{.witnesses = {1, 2}, .work_us = {own_us, others_us}});
  Relief relief;
  for (int tick = 1; tick <= 200; ++tick) {
    meter.add(results, WallTime{} + tick * engine::kTickLength, {});
    node.wires.time = node.wires.time + engine::kTickLength;
    node.hear(2);
    node.hear(third_is_lost ? 2 : 3);
    relief.review(node.mesh, meter, node.wires.time);
  }
  return relief.share_pct();
}

TEST(Relief, GrowsWithHowMuchSlowerOneOfTwoSurvivorsIs) {
  EXPECT_EQ(share_pct(100, 200), 0);
  EXPECT_EQ(share_pct(110, 100), 0);
  EXPECT_NEAR(share_pct(140, 100), 33, 8);
  EXPECT_NEAR(share_pct(300, 100), 53, 8);
}

TEST(Relief, IsNotAskedForBesideTwoOthersOrWithLittleToCompute) {
  EXPECT_EQ(share_pct(300, 100, false), 0);
  EXPECT_EQ(share_pct(30, 10), 0);
}

}  // namespace
}  // namespace wam::cluster
