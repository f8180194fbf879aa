#include "engine/mode_ac/tracking/neighbour.h"

#include <algorithm>
#include <cmath>

#include "engine/mode_ac/tracking/code_history.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// A jet's flight in a second and a half, and the error of a poor plot.
constexpr double kLeastFootprintM = 1200;

// One standard deviation of each.
constexpr double kAnySpeedMPerS = 180;
constexpr double kSpeedErrorMPerS = 6;
constexpr double kAccelerationMPerS2 = 5;

}  // namespace

Footprint footprint_of(const TrackEstimate& expected) {
  return {ground_below(expected.position_ecef_m),
          static_cast<float>(kLeastFootprintM + 3 * std::sqrt(expected.covariance_m2.trace()))};
}

bool may_be_garbled_from(const ExpectedCodes& sent, Code code) {
  return std::ranges::any_of(sent, [code](ExpectedCode one) { return holds(code, one.code); });
}

TrackEstimate ModeSNeighbour::predict(WallTime time) const {
  const double seconds = to_seconds(time - last.time);
  Ecef position = vector_of(last.position_ecef_m);
  double speed_sigma_m_per_s = kAnySpeedMPerS;
  if (last.velocity_ecef_m_per_s) {
    position += seconds * vector_of(*last.velocity_ecef_m_per_s);
    speed_sigma_m_per_s = kSpeedErrorMPerS;
  }
  const double variance_m2 = square(last.sigma_m) + square(speed_sigma_m_per_s * seconds) +
                             square(0.5 * kAccelerationMPerS2 * seconds * seconds);
  return {position, variance_m2 * Eigen::Matrix2d::Identity()};
}

ExpectedCodes ModeSNeighbour::codes() const {
  ExpectedCodes codes;
  if (last.squawk) {
    codes.push_back({*last.squawk, false});
  }
  for (const int off_ft : {-50, 50}) {
    if (const auto code =
            last.pressure_alt_ft ? gillham_code(*last.pressure_alt_ft + off_ft) : std::nullopt) {
      codes.push_back({*code, true});
    }
  }
  return codes;
}

double ModeSNeighbour::code_cost(const Plot& plot) const {
  if (last.squawk == plot.code) {
    return kKnownCodeCost;
  }
  const bool may_be_unknown = !last.squawk || (!last.pressure_alt_ft && plot.may_be_altitude);
  const double most = may_be_unknown ? kFirstCodeCost : kOtherCodeCost;
  return last.pressure_alt_ft
             ? std::min(most, climb_cost(plot, *last.pressure_alt_ft, plot.time - last.time))
             : most;
}

}  // namespace wam::engine
