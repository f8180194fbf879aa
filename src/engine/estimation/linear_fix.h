// A fix as a linear function of its arrivals: how an error in each moves it, and how much of that
// error its residuals show.
#pragma once

#include <Eigen/Core>
#include <boost/container/static_vector.hpp>
#include <optional>
#include <span>

#include "engine/calibration/fit/doubts.h"
#include "engine/solving/solver.h"

namespace wam::engine {

// A fix that is coarser than this counts for little in any height that is reported.
constexpr double kCoarseHeightM = 300;
// That a station which the solver left out had a glitch of just that size.
constexpr double kLogChanceOfLeavingOut = -7;

// One arrival, linear about a place and a send time.
struct Ray {
  Eigen::Vector4d row;  // Its slope by east, north, up and the send time.
  double late_m;
  double weight;  // Per square metre.
};
using Rays = boost::container::static_vector<Ray, kMostArrivals>;

[[nodiscard]] Rays rays_to(const Ecef& place, double height_m, double sent_ns,
                           std::span<const Timing> timings);

// What the residuals of a fix can show, for one choice of weights. All is linear about the fix.
struct Residuals {
  ByStation<1> weight;       // Per square metre.
  double height_weight = 0;  // Of the height that was given.
  double height_pull = 0;
  ByStation<1> pull;     // Each residual times its weight.
  ByStation<1> visible;  // The information that the residuals hold about each arrival's error.
  ByStation<4> slope;    // By east, north, up and the send time, times the weight.
  Eigen::Matrix4d covariance_m2 = Eigen::Matrix4d::Zero();
  double chi_square = 0;  // But for a constant.
};

struct LinearFix {
  Residuals used;
  std::optional<Residuals> all;  // If the solver left stations out.
  double timed_weight = 0;
  double least_timed_weight = 0;  // Without the station that tells most.
  Eigen::Vector2d by_height_m;  // What an error of one standard deviation in the given height does.
  // Metres east and north, and in the height by timing alone, for each metre of lateness.
  ByStation<3> gain;
  Eigen::Vector3d height_gain;  // The same for the height that was given.
  Eigen::Vector4d timed_gain;   // Turns a row of `used.slope` into the last of those.
  // The fit will soon have this aircraft's replies, or others tell against the sites.
  bool is_wary;
  double suspicion = 1;  // A factor on the chance of each untested place.
  int left_out;

  // The log of the odds that no station needed leaving out.
  [[nodiscard]] double evidence_for_all() const {
    return 0.5 * (used.chi_square - all.value().chi_square) - left_out * kLogChanceOfLeavingOut;
  }

  LinearFix(const Fix& fix, std::span<const Timing> timings, bool mode_ac, double map_m2);
};

}  // namespace wam::engine
