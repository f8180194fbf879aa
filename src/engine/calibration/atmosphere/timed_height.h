// When arrival times can be trusted for a height.
//
// Near the level of the stations they tell only the square of the height above it. A fix that
// strays upwards then seems the surer for it, and one that strays downwards finds its mirror image,
// so a mean of such heights climbs and grows certain. The timing is therefore judged at the lowest
// height that the aircraft's altitude allows, which no stray fix can raise.
#pragma once

#include <algorithm>

#include "engine/solving/solver.h"

namespace wam::engine {

// `sigma_m` is the timing's at the height of `fix`.
// `by_altitude` must owe nothing to this aircraft's own fixes.
[[nodiscard]] inline bool timing_tells_height(const Fix& fix, double sigma_m, Height by_altitude) {
  constexpr double kLowestSigmas = 2;
  constexpr double kLeastSigmasAbove = 4;
  const double fixed_m = fix.height.value_m - fix.level_m;
  const double lowest_m =
      std::min(fixed_m, by_altitude.value_m - kLowestSigmas * by_altitude.sigma_m - fix.level_m);
  // The standard deviation is inversely proportional to the height above that level.
  return lowest_m > 0 && lowest_m * lowest_m > kLeastSigmasAbove * sigma_m * fixed_m;
}

}  // namespace wam::engine
