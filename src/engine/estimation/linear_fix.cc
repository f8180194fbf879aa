#include "engine/estimation/linear_fix.h"

#include <Eigen/LU>
#include <algorithm>
#include <array>
#include <bit>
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

// Of east, north and the send time, with the height held.
Matrix4d level_covariance(const Matrix4d& information) {
  const std::array<int, 3> level{0, 1, 3};
  Matrix4d covariance_m2 = Matrix4d::Zero();
  covariance_m2(level, level) = Matrix3d(information(level, level)).inverse();
  return covariance_m2;
}

// The normal equations of some arrivals, with the height split off.
struct Normal {
  Vector4d gradient = Vector4d::Zero();
  double chi_square = 0;
  Matrix4d level_m2;
  Vector4d upward;  // How the solution moves for each metre of height.
  double timed_weight;

  // Sets the slopes of `residuals`, which has its weights.
  Normal(std::span<const Ray> rays, Residuals& residuals) {
    Matrix4d information = Matrix4d::Zero();
    residuals.slope.resize(std::ssize(rays), 4);
    for (Eigen::Index i = 0; i < std::ssize(rays); ++i) {
      const Ray& ray = rays[i];
      const Vector4d slope = residuals.weight[i] * ray.row;
      residuals.slope.row(i) = slope;
      information += slope.lazyProduct(ray.row.transpose());
      gradient += ray.late_m * slope;
      chi_square += residuals.weight[i] * square(ray.late_m);
    }
    information = information.selfadjointView<Eigen::Lower>();
    level_m2 = level_covariance(information);
    upward = Vector4d::UnitZ() - level_m2.lazyProduct(information.col(2));
    timed_weight = std::max(upward.dot(information.col(2)), 0.0);
  }

  // Moves the fix to where the weights put it. `each` gets each row's number, the information about
  // it that a fix at a known height takes up, its level gain, and its slope along `upward`.
  void fit(std::span<const Ray> rays, Residuals& residuals, const auto& each) const {
    const double height_m2 = 1 / (timed_weight + residuals.height_weight);
    residuals.covariance_m2 = level_m2 + (height_m2 * upward).lazyProduct(upward.transpose());
    const Vector4d whole = gradient + residuals.height_pull * Vector4d::UnitZ();
    const Vector4d step_m = residuals.covariance_m2.lazyProduct(whole);
    residuals.chi_square = chi_square - whole.dot(step_m);
    residuals.height_pull -= residuals.height_weight * step_m.z();
    residuals.pull.resize(std::ssize(rays));
    residuals.visible.resize(std::ssize(rays));
    for (Eigen::Index i = 0; i < std::ssize(rays); ++i) {
      const double weight = residuals.weight[i];
      const Vector4d slope = weight * rays[i].row;
      const Vector4d level = level_m2.lazyProduct(slope);
      const double up = slope.dot(upward);
      residuals.pull[i] = weight * rays[i].late_m - slope.dot(step_m);
      residuals.visible[i] = weight - slope.dot(level) - height_m2 * square(up);
      each(i, slope.dot(level), (level + height_m2 * up * upward).head<2>().eval(), up);
    }
  }
};

}  // namespace

[[gnu::flatten]] Rays rays_to(const Ecef& place, double height_m, double sent_ns,
                              std::span<const Timing> timings) {
  const Matrix3d axes = rough_axes(place);
  Rays rays(timings.size(), boost::container::default_init);
  for (std::size_t i = 0; i < timings.size(); ++i) {
    const Timing& timing = timings[i];
    const Vector3d away_m = place - timing.station_ecef_m;
    const double range_m = std::max(away_m.norm(), 1.0);
    rays[i].row.head<3>() = axes.lazyProduct(away_m) * (1 / range_m);
    rays[i].row[3] = 1;
    rays[i].late_m = (timing.time_ns - sent_ns) * kLightMetresPerNs -
                     radio_path_m(range_m, timing.station_height_m, height_m, timing.air);
    rays[i].weight = 1 / (timing.variance_ns2 * square(kLightMetresPerNs));
  }
  return rays;
}

[[gnu::flatten]] LinearFix::LinearFix(const Fix& fix, std::span<const Timing> timings, bool mode_ac,
                                      double map_m2)
    : is_wary(!mode_ac && !fix.height_is_own), left_out(fix.left_out) {
  const Rays room = rays_to(fix.position_ecef_m, fix.height.value_m, fix.sent_ns, timings);
  const std::span<const Ray> rays(room.data(), room.size());
  const Eigen::Index count = std::ssize(rays);
  used.weight.resize(count);
  for (Eigen::Index i = 0; i < count; ++i) {
    used.weight[i] = (fix.used >> i & 1U) * rays[i].weight;
  }
  const Normal normal(rays, used);
  timed_weight = normal.timed_weight;
  const double given = std::max(1 / square(fix.height.sigma_m) - timed_weight, 0.0);
  by_height_m = normal.upward.head<2>() * (std::sqrt(given) / (given + timed_weight));
  // What a track took from this same timing would follow any fault, and so tests none.
  const double most =
      1 / (fix.height_is_own ? square(kOwnHeightM) : map_m2 + square(kAltimeterSigmaM));
  used.height_weight = std::min(given, most);
  used.height_pull = -normal.gradient.z() * (given > most ? most / given : 1);
  if (std::countr_one(fix.used) < count) {
    all = {ByStation<1>(count), used.height_weight, used.height_pull};
    std::ranges::transform(rays, all->weight.begin(), &Ray::weight);
    Normal(rays, *all).fit(rays, *all, [](const auto&... /*unused*/) {});
  }
  const double timed_m2 = 1 / (timed_weight + 1 / square(kCoarseHeightM));
  timed_gain = timed_m2 * normal.upward;
  double most_by_one = 0;
  gain.resize(count, 3);
  normal.fit(
      rays, used, [&](Eigen::Index i, double leaning, const Eigen::Vector2d& aside, double up) {
        most_by_one = std::max(most_by_one, square(up) / std::max(rays[i].weight - leaning, 1e-12));
        gain(i, 0) = aside.x();
        gain(i, 1) = aside.y();
        gain(i, 2) = timed_m2 * up;
      });
  least_timed_weight = std::max(timed_weight - most_by_one, 0.0);
  height_gain << used.height_weight * used.covariance_m2.col(2).head<2>(), 0;
}

}  // namespace wam::engine
