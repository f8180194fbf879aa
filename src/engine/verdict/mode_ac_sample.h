// What the verdict is told of one lane's Mode A/C replies in one tick. The plots themselves go only
// to the tiles.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/mode_ac/mode_ac_output.h"

namespace wam::engine {

struct ModeAcSample {
  std::vector<Eigen::Vector3f> ground_m;  // Below a few plots that are certain and precise.
  std::uint64_t plots = 0;
  std::uint64_t misfits = 0;  // Replies that were heard apart from others, and fit no place.

  bool operator==(const ModeAcSample&) const = default;

  void take(std::span<const Plot> all, std::uint64_t misfit_count);  // In place of what it held.
};

}  // namespace wam::engine
