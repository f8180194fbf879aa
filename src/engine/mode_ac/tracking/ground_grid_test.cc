#include "engine/mode_ac/tracking/ground_grid.h"

#include <gtest/gtest.h>
#include <random>

namespace wam::engine {
namespace {

// Enough that cells share buckets, and that clear() makes more of them.
TEST(GroundGrid, FindsEachFootprintThatHoldsAPointOnceAndInOrder) {
  std::mt19937_64 random(1);
  std::uniform_real_distribution<float> share;
  const auto anywhere = [&] {
    return ground_below(to_ecef({45 + 5.0 * share(random), 5.0 * share(random), 0}));
  };
  std::vector<Footprint> footprints(20'000);
  GroundGrid grid;
  for (int round = 0; round < 2; ++round) {
    grid.clear();
    for (std::uint32_t row = 0; row < footprints.size(); ++row) {
      footprints[row] = {anywhere(), GroundGrid::kLargestRadiusM * share(random)};
      grid.add(footprints[row], row);
    }
    for (int trial = 0; trial < 1000; ++trial) {
      const Eigen::Vector3f point = anywhere();
      std::vector<std::uint32_t> expected;
      for (std::uint32_t row = 0; row < footprints.size(); ++row) {
        const auto& [centre_m, radius_m] = footprints[row];
        if ((centre_m - point).squaredNorm() < radius_m * radius_m) {
          expected.push_back(row);
        }
      }
      std::vector<std::uint32_t> found;
      grid.near(point, [&](std::uint32_t row) { found.push_back(row); });
      ASSERT_EQ(found, expected);
    }
  }
}

}  // namespace
}  // namespace wam::engine
