// The Gauss-Newton iteration inside the solver: the arrival times and a height together.
#pragma once

#include <Eigen/Core>
#include <cstdint>
#include <optional>
#include <span>

#include "engine/solving/arrival_equations.h"
#include "engine/solving/solver.h"
#include "geo/geodesy.h"

namespace wam::engine {

// A minimum of the weighted squared residuals.
struct Minimum {
  Ecef position;
  Eigen::Matrix3d axes;  // East, north and up.
  double height_m = 0;
  double sent_m = 0;  // The send time, as a distance that light covers.
  double chi_square = 0;
  Eigen::Matrix3d covariance_m2;  // East, north and up.
  std::optional<Height> timed_height;
};

// Roughly where the equations have their second root.
struct OtherRoot {
  Ecef position;
  double misfit = 0;  // The chi-square there, if the arrivals fitted the first root exactly.
};

class LeastSquares {
 public:
  // At least one, and at most kMostArrivals.
  LeastSquares(std::span<const Timing> group, const std::optional<Height>& height)
      : height_(height), arrivals_(group) {}

  // False if it finds none. The minimum is large, so it is written in place.
  [[nodiscard]] bool descend(const Ecef& seed, Minimum& minimum);

  // In closed form. Empty if the reply would have arrived from there before it was sent.
  [[nodiscard]] std::optional<OtherRoot> other_root(const Minimum& minimum);

  // The arrival that fits `minimum` and `prior` worst, by its squared residual in its own standard
  // deviations. Empty if that is below `least_score`, or if the height fits worse still.
  [[nodiscard]] std::optional<std::size_t> suspect_at(const Minimum& minimum,
                                                      const std::optional<Prior>& prior,
                                                      double least_score);

  // The arrival that is farthest from the median residual at `position`, if it is kilometres off.
  [[nodiscard]] std::optional<std::size_t> wildest_at(const Ecef& position);

  void leave_out(std::size_t arrival) { arrivals_.leave_out(arrival); }
  [[nodiscard]] std::uint32_t used() const { return arrivals_.used(); }
  [[nodiscard]] int used_count() const { return arrivals_.used_count(); }
  [[nodiscard]] int spare() const { return used_count() + (height_ ? 1 : 0) - 4; }
  [[nodiscard]] double lasting_share() const { return arrivals_.lasting_share(); }

 private:
  void linearise_near(const Minimum& minimum);

  std::optional<Height> height_;
  ArrivalEquations arrivals_;
};

}  // namespace wam::engine
