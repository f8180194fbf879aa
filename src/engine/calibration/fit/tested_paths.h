// The paths to one station on which replies have borne its correction out. A station that hears
// some senders later than others may hear any other path either way.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "engine/calibration/echo.h"

namespace wam::engine {

struct TestedPaths {
  // It is heard by an echo under the first, and directly from the second up.
  struct Levels {
    std::uint8_t reflected_under = 0;
    std::uint8_t direct_from = kLevelCount;
  };
  std::array<Levels, kBearingCount> by_bearing;

  [[nodiscard]] bool has(std::size_t bearing, std::size_t level) const {
    const Levels& own = by_bearing.at(bearing);
    return level < own.reflected_under || level >= own.direct_from;
  }
};

}  // namespace wam::engine
