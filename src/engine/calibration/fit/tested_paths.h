// The paths to one station on which replies have borne its correction out. A station that hears
// some senders later than others may hear any other path either way.
#pragma once

#include <Eigen/Core>
#include <array>
#include <cstddef>

#include "engine/calibration/echo.h"
#include "geo/geodesy.h"

namespace wam::engine {

// The sine of the elevation of the unit vector `towards`, from a level that is good to 0.2 degrees.
[[nodiscard]] inline float rise_of(const Eigen::Vector3d& towards, const Ecef& station) {
  return static_cast<float>(towards.dot(station.normalized()));
}

struct TestedPaths {
  struct Rises {
    float lowest = 1;
    float highest = -1;
  };
  std::array<Rises, kBearingCount> by_bearing;

  [[nodiscard]] bool has(std::size_t bearing, float rise) const {
    return by_bearing.at(bearing).lowest <= rise && rise <= by_bearing.at(bearing).highest;
  }
};

}  // namespace wam::engine
