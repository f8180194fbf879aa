// What chance and the radio horizon can explain.
#pragma once

#include <algorithm>
#include <cmath>

namespace wam::engine {

// The 99.9th percentile of chi-square with that many spare measurements, by Wilson and Hilferty's
// approximation.
[[nodiscard]] inline double chi_square_limit(int spare) {
  const double k = std::max(spare, 1);
  const double variance = 2 / (9 * k);
  const double root = 1 - variance + 3.09 * std::sqrt(variance);
  return k * root * root * root;
}

// The radio horizon is 4.12 km times the root of the height in metres. This allows half as much
// again, for ducting, and 300 m for terrain and the geoid.
[[nodiscard]] inline double reach_m(double height_m) {
  return 6200 * std::sqrt(std::max(height_m, 0.0) + 300);
}

}  // namespace wam::engine
