// A report's position as a vector.
#pragma once

#include "engine/report.h"
#include "geo/geodesy.h"

namespace wam::engine {

// The point on the ellipsoid below the aircraft.
[[nodiscard]] inline Ecef ground_of(const Report& report) {
  return to_ecef({report.lat_e6 * 1e-6, report.lon_e6 * 1e-6, 0});
}

}  // namespace wam::engine
