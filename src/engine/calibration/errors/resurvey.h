// Finds where an antenna really is, from the lengths of radio paths between it and known points:
// aircraft for a station, stations for a beacon. All lengths share one unknown offset.
//
// Three stories compete by their likelihood under Student's t, so that echoes and wrong fixes do no
// harm: the survey is right; its height was given in feet; or the antenna is anywhere else.
#pragma once

#include <Eigen/Core>
#include <optional>
#include <span>

#include "engine/calibration/errors/source.h"
#include "geo/network.h"

namespace wam::engine {

struct PathLength {
  Eigen::Vector3f far_end_m;  // From where the antenna is said to be, along the ECEF axes.
  float excess_m = 0;         // The measured length less the one that the survey gives.
  float variance_m2 = 0;      // That a sound antenna's would have.
  SourceId source = 0;        // For an aircraft.
};

struct Resurvey {
  enum class Finding : std::uint8_t { kUnclear, kAsSurveyed, kElsewhere };

  Finding finding = Finding::kUnclear;
  // These are not for kUnclear.
  Eigen::Vector3d shift_m = Eigen::Vector3d::Zero();  // Along the ECEF axes.
  double offset_m = 0;
  double misfit = 0;  // The typical residual that is left, in standard deviations.
  // The negative logarithm of the likelihood of the best story, whatever the finding.
  double loss = 0;
};

// The free fit holds the height near the survey's by `height_sigma_m`.
[[nodiscard]] Resurvey resurvey(std::span<const PathLength> lengths, const Geodetic& surveyed,
                                double height_sigma_m = 1000);

// Whether one reflector, which lengthens the paths from a range of directions alike, explains them
// about as well as what was `found`.
[[nodiscard]] bool may_be_a_reflector(std::span<const PathLength> lengths, const Geodetic& surveyed,
                                      const Resurvey& found);

}  // namespace wam::engine
