#include "engine/estimation/linear_fix.h"

#include <Eigen/LU>
#include <algorithm>
#include <cmath>

#include "engine/estimation/track_filter.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using Eigen::Matrix3d;
using Eigen::Matrix4d;
using Eigen::Vector3d;
using Eigen::Vector4d;
using maths::square;

// What is known of the height of an aircraft that gives no altitude.
constexpr double kOwnHeightM = 2000;

}  // namespace

void Residuals::fit(const ByStation<4>& rows, const ByStation<1>& late_m) {
  slope = weight.asDiagonal() * rows;
  Matrix4d information = rows.transpose().lazyProduct(slope);
  information(2, 2) += height_weight;
  covariance_m2 = information.inverse();
  const Vector4d gradient = slope.transpose().lazyProduct(late_m) + height_pull * Vector4d::UnitZ();
  const Vector4d step_m = covariance_m2 * gradient;
  pull = weight.cwiseProduct(late_m);
  chi_square = pull.dot(late_m) - gradient.dot(step_m);
  pull -= slope.lazyProduct(step_m);
  height_pull -= height_weight * step_m.z();
  visible = weight - slope.lazyProduct(covariance_m2).cwiseProduct(slope).rowwise().sum();
}

[[gnu::flatten]] LinearFix::LinearFix(const Fix& fix, std::span<const Timing> timings, bool mode_ac,
                                      double map_m2)
    : is_wary(!mode_ac && !fix.height_is_own), left_out(fix.left_out) {
  const Eigen::Index count = std::ssize(timings);
  const Matrix3d axes = rough_axes(fix.position_ecef_m);
  ByStation<4> rows(count, 4);
  ByStation<1> late_m(count);
  ByStation<1> weight(count);
  used.weight.resize(count);
  for (Eigen::Index i = 0; i < count; ++i) {
    const Timing& timing = timings[i];
    const Vector3d away_m = fix.position_ecef_m - timing.station_ecef_m;
    const double range_m = std::max(away_m.norm(), 1.0);
    rows.row(i) << (axes * away_m / range_m).transpose(), 1;
    late_m[i] = (timing.time_ns - fix.sent_ns) * kLightMetresPerNs -
                radio_path_m(range_m, timing.station_height_m, fix.height.value_m, timing.air);
    weight[i] = 1 / (timing.variance_ns2 * square(kLightMetresPerNs));
    used.weight[i] = (fix.used >> i & 1U) != 0 ? weight[i] : 0;
  }
  // With a height weighed by 1, the variance of the height shows the timing's own weight.
  Matrix4d information = rows.transpose().lazyProduct((used.weight.asDiagonal() * rows).eval());
  information(2, 2) += 1;
  const Vector4d with_height_m2 = information.inverse().col(2);
  const Vector4d upward = with_height_m2 / with_height_m2.z();
  timed_weight = std::max(1 / with_height_m2.z() - 1, 0.0);
  const double given = std::max(1 / square(fix.height.sigma_m) - timed_weight, 0.0);
  by_height_m = upward.head<2>() * (std::sqrt(given) / (given + timed_weight));
  // What a track took from this same timing would follow any fault, and so tests none.
  const double most =
      1 / (fix.height_is_own ? square(kOwnHeightM) : map_m2 + square(kAltimeterSigmaM));
  used.height_weight = std::min(given, most);
  used.height_pull =
      -used.weight.cwiseProduct(late_m).dot(rows.col(2)) * (given > most ? most / given : 1);
  if (used.weight != weight) {
    all = {weight, used.height_weight, used.height_pull};
    all->fit(rows, late_m);
  }
  used.fit(rows, late_m);
  const Matrix4d level_m2 =
      used.covariance_m2 - used.covariance_m2(2, 2) * upward * upward.transpose();
  double most_by_one = 0;
  for (Eigen::Index i = 0; i < count; ++i) {
    const Vector4d slope = used.slope.row(i);
    most_by_one =
        std::max(most_by_one, square(slope.dot(upward)) /
                                  std::max(weight[i] - slope.dot(level_m2 * slope), 1e-12));
  }
  least_timed_weight = std::max(timed_weight - most_by_one, 0.0);
  gain.resize(count, 3);
  gain.leftCols<2>() = used.slope.lazyProduct(used.covariance_m2.leftCols<2>());
  gain.col(2) = used.slope.lazyProduct(upward) / (timed_weight + 1 / square(kCoarseHeightM));
  height_gain << used.height_weight * used.covariance_m2.col(2).head<2>(), 0;
}

}  // namespace wam::engine
