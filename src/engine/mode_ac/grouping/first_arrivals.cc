#include "engine/mode_ac/grouping/first_arrivals.h"

#include <Eigen/Geometry>
#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

constexpr double kMiddleHeightM = 5000;
constexpr double kHighestM = 20'000;
constexpr double kToleranceM = 120;

using Pair = std::array<Quad, 2>;

Quad quad_at(const float* first) {
  Quad values;
  std::memcpy(&values, first, sizeof values);
  return values;
}

// The squares of the distances from `point` to four others.
Quad squares_from(const Eigen::Vector3f& point, const float* x, const float* y, const float* z) {
  const Quad along_x = quad_at(x) - point.x();
  const Quad along_y = quad_at(y) - point.y();
  const Quad along_z = quad_at(z) - point.z();
  return along_x * along_x + along_y * along_y + along_z * along_z;
}

Quad dot(const Pair& a, const Pair& b) { return a[0] * b[0] + a[1] * b[1]; }

}  // namespace

// The equations are those of BlindSearch::best_of(), solved by least squares.
[[gnu::flatten]] std::optional<Guess> FirstArrivals::place() const {
  const double slowness = slowness_from(kMiddleHeightM, air_);
  Eigen::Matrix3f axes;
  axes.topRows<2>() = seed_.east_north;
  axes.row(2) = axes.row(0).cross(axes.row(1));

  Pair east;
  Pair north;
  Pair up;
  Pair later;
  Pair known;
  for (std::size_t half = 0; half < known.size(); ++half) {
    const std::size_t first = half * kQuadWidth;
    const auto along = [&](int axis) {
      return axes(axis, 0) * quad_at(&x_m_[first]) + axes(axis, 1) * quad_at(&y_m_[first]) +
             axes(axis, 2) * quad_at(&z_m_[first]);
    };
    east[half] = along(0);
    north[half] = along(1);
    up[half] = along(2);
    later[half] = quad_at(&later_m_[first]) * static_cast<float>(1 / slowness);
    known[half] = 0.5F * (east[half] * east[half] + north[half] * north[half] +
                          up[half] * up[half] - later[half] * later[half]);
  }
  const auto sums_with = [&](const Pair& column) {
    const Quad sums = totals(dot(column, east), dot(column, north), dot(column, later), Quad{});
    return Eigen::Vector3d{sums[0], sums[1], sums[2]};
  };
  const Eigen::Vector3d e = sums_with(east);
  const Eigen::Vector3d n = sums_with(north);
  const Eigen::Vector3d l = sums_with(later);
  const auto solved_for = [&, scale = 1 / e.dot(n.cross(l))](const Pair& column) {
    const Eigen::Vector3d sums = sums_with(column);
    return Eigen::Vector3d{scale * sums.dot(n.cross(l)), scale * sums.dot(l.cross(e)),
                           scale * sums.dot(e.cross(n))};
  };
  const Eigen::Vector3d base = solved_for(known);
  const Eigen::Vector3d slope = -solved_for(up);

  const double per_a = 1 / (1 + slope.head<2>().squaredNorm() - square(slope.z()));
  const double vertex = (base.z() * slope.z() - base.head<2>().dot(slope.head<2>())) * per_a;
  const double beyond_m2 =
      square(vertex) + (square(base.z()) - base.head<2>().squaredNorm()) * per_a;
  const double up_m = vertex + std::sqrt(std::max(beyond_m2, 0.0));
  const Eigen::Vector2d level_m = base.head<2>() + slope.head<2>() * up_m;
  const bool can_be_heard =
      std::abs(up_m) < kHighestM && level_m.squaredNorm() < square(kFarthestHearingM);
  if (!can_be_heard) {
    return std::nullopt;
  }
  const Eigen::Vector3d local_m{level_m.x(), level_m.y(), up_m};
  const Guess guess{seed_.position_ecef_m + axes.transpose().cast<double>() * local_m,
                    seed_.height_m + up_m + level_m.squaredNorm() * (0.5 / kMeanEarthRadiusM),
                    -local_m.norm() * slowness, kToleranceM};
  return fit(guess) ? std::optional(guess) : std::nullopt;
}

bool FirstArrivals::fit(const Guess& guess) const {
  const Eigen::Vector3f offset_m = (guess.position - seed_.position_ecef_m).cast<float>();
  const auto slowness = static_cast<float>(slowness_from(guess.height_m, air_));
  const auto fits = [&](std::size_t first) {
    const Quad miss_m =
        quad_at(&later_m_[first]) - static_cast<float>(guess.sent_m) -
        slowness * roots(squares_from(offset_m, &x_m_[first], &y_m_[first], &z_m_[first]));
    return miss_m * miss_m < static_cast<float>(square(guess.tolerance_m));
  };
  const auto halves = std::bit_cast<std::array<std::int64_t, 2>>(fits(0) & fits(kQuadWidth));
  return (halves[0] & halves[1]) == -1;
}

}  // namespace wam::engine
