// What the Mode A/C tracker expects of an aircraft at one moment, whether Mode S or Mode A/C, so
// that both kinds compete for a plot on equal terms.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "engine/estimation/track_filter.h"
#include "engine/mode_ac/degarbling/quest.h"
#include "engine/mode_ac/mode_ac_output.h"
#include "engine/mode_ac/tracking/ground_grid.h"
#include "engine/mode_s/mode_s_output.h"
#include "engine/solving/solver.h"

namespace wam::engine {

// From the form in which sightings and rumours travel.
[[nodiscard]] inline Eigen::Vector3d vector_of(const std::array<float, 3>& floats) {
  return Eigen::Vector3f(floats.data()).cast<double>();
}

// The square of the distance between the points on the ground below two nearby positions.
[[nodiscard]] inline double level_distance_m2(const Ecef& a, const Ecef& b) {
  const Eigen::Vector3d apart_m = a - b;
  const double up_m = apart_m.dot(a) * (1 / a.norm());
  return apart_m.squaredNorm() - up_m * up_m;
}

// Covers the plots of the second before and the second after the moment of `expected`.
[[nodiscard]] Footprint footprint_of(const TrackEstimate& expected);

// Whether `code` has all the pulses of one of `sent`, since garbling only adds pulses.
[[nodiscard]] bool may_be_garbled_from(const ExpectedCodes& sent, Code code);

// A Mode S aircraft, which answers in Mode A/C too. A plain value that serial.h can encode.
struct ModeSNeighbour {
  Target target;
  Sighting last;
  WallTime first_sighted;
  WallTime squawk_heard;  // In Mode A.
  Footprint footprint;

  void on_plot(const Plot& plot) {
    // Its altitude may be passing through the code of a squawk that it has just left.
    squawk_heard = plot.code == last.squawk && !plot.may_be_altitude ? plot.time : squawk_heard;
  }

  [[nodiscard]] TrackEstimate predict(WallTime time) const;
  // Its squawk, and the codes of the altitudes on either side of its own, as far as known.
  [[nodiscard]] ExpectedCodes codes() const;
  [[nodiscard]] bool may_garble_to(Code code) const { return may_be_garbled_from(codes(), code); }
  [[nodiscard]] double code_cost(const Plot& plot) const;
};

}  // namespace wam::engine
