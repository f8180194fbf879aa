// A report's position as a vector, and its speed.
#pragma once

#include <optional>

#include "engine/report.h"
#include "geo/geodesy.h"
#include "geo/maths.h"

namespace wam::engine {

// The point on the ellipsoid below the aircraft.
[[nodiscard]] inline Ecef ground_of(const Report& report) {
  return to_ecef({report.lat_e6 * 1e-6, report.lon_e6 * 1e-6, 0});
}

[[nodiscard]] inline std::optional<double> speed_m_per_s(const Report& report) {
  if (!report.velocity) {
    return std::nullopt;
  }
  return 0.01 * maths::hypot(report.velocity->east_cm_per_s, report.velocity->north_cm_per_s);
}

}  // namespace wam::engine
