#include "engine/solving/arrival_equations.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <limits>

#include "engine/solving/propagation.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// Multipath only ever delays, so of two stations that fit equally badly the later is the likelier
// culprit. In units of chi-square: odds of about 7 to 1.
constexpr float kEarlyAllowance = 4;

// Far more than a track mispredicts, and enough to drag a solve away from its linear range.
constexpr float kWildM = 2000;

// Keeps an aircraft at a station from dividing by zero.
constexpr float kLeastRangeM2 = 1e-4F;

}  // namespace

ArrivalEquations::ArrivalEquations(std::span<const Timing> group)
    : origin_(group.front().station_ecef_m),
      origin_ns_(group.front().time_ns),
      used_(static_cast<std::uint32_t>((std::uint64_t{1} << group.size()) - 1)),
      used_count_(static_cast<int>(group.size())),
      block_count_((group.size() + kQuadWidth - 1) / kQuadWidth) {
  const std::size_t last = group.size() - 1;
  std::size_t first = 0;
  for (Block& block : blocks()) {
    const Timing& a = group[first];
    const Timing& b = group[std::min(first + 1, last)];
    const Timing& c = group[std::min(first + 2, last)];
    const Timing& d = group[std::min(first + 3, last)];
    const auto each = [&](auto of) {
      return Quad{static_cast<float>(of(a)), static_cast<float>(of(b)), static_cast<float>(of(c)),
                  static_cast<float>(of(d))};
    };
    block.station_m = {
        each([&](const Timing& one) { return one.station_ecef_m.x() - origin_.x(); }),
        each([&](const Timing& one) { return one.station_ecef_m.y() - origin_.y(); }),
        each([&](const Timing& one) { return one.station_ecef_m.z() - origin_.z(); })};
    block.station_height_m = each([](const Timing& one) { return one.station_height_m; });
    block.time_m =
        each([&](const Timing& one) { return (one.time_ns - origin_ns_) * kLightMetresPerNs; });
    block.layered_air = each([](const Timing& one) { return one.air.layered; });
    block.uniform_air = each([](const Timing& one) { return one.air.uniform; });
    const Quad per_ns2 = 1 / each([](const Timing& one) { return one.variance_ns2; });
    const Quad lasting_ns2 = each([](const Timing& one) { return one.lasting_ns2.value_or(-1); });
    block.lasting_share =
        lasting_ns2 < 0 ? Quad{} + static_cast<float>(kUsualLastingShare) : lasting_ns2 * per_ns2;
    block.weight = Quad{0, 1, 2, 3} <= static_cast<float>(last - first)
                       ? per_ns2 * static_cast<float>(1 / maths::square(kLightMetresPerNs))
                       : Quad{};
    first += kQuadWidth;
  }
}

void ArrivalEquations::leave_out(std::size_t arrival) {
  used_ &= ~(1U << arrival);
  --used_count_;
  blocks_[arrival / kQuadWidth].weight[arrival % kQuadWidth] = 0;
}

double ArrivalEquations::lasting_share() const {
  Quad lasting{};
  Quad all{};
  for (const Block& block : blocks()) {
    lasting += block.weight * block.lasting_share;
    all += block.weight;
  }
  return total(lasting) / total(all);
}

// Sets the directions and residuals, and returns their weighted means.
inline Quad ArrivalEquations::measure(const Eigen::Matrix3f& axes, float height_m) {
  const Eigen::Vector3f at_m = (position_ - origin_).cast<float>();
  std::array<Quad, 4> sums{};
  Quad weight{};
  Quad nearest_m = Quad{} + std::numeric_limits<float>::max();
  for (Block& block : blocks()) {
    const Quad x = at_m.x() - block.station_m[0];
    const Quad y = at_m.y() - block.station_m[1];
    const Quad z = at_m.z() - block.station_m[2];
    const Quad range_m2 = (x * x + y * y) + (z * z + kLeastRangeM2);
    const Quad range_m = roots(range_m2);
    const Quad per_range = 1 / range_m;
    const auto along = [&](int row) {
      return (axes(row, 0) * x + axes(row, 1) * y + axes(row, 2) * z) * per_range;
    };
    const Quad air =
        block.uniform_air +
        block.layered_air * mean_refractivity(range_m2, block.station_height_m, height_m);
    block.per_range = per_range;
    block.direction = {along(0), along(1), along(2)};
    block.residual_m = (block.time_m - range_m) - range_m * air;
    sums = {sums[0] + block.weight * block.direction[0],
            sums[1] + block.weight * block.direction[1],
            sums[2] + block.weight * block.direction[2], sums[3] + block.weight * block.residual_m};
    weight += block.weight;
    nearest_m = range_m < nearest_m ? range_m : nearest_m;
  }
  normal_.weight = total(weight);
  normal_.nearest_m =
      std::min(std::min(nearest_m[0], nearest_m[1]), std::min(nearest_m[2], nearest_m[3]));
  return totals(sums[0], sums[1], sums[2], sums[3]) * (1 / total(weight));
}

inline void ArrivalEquations::sum_centred(Quad means) {
  std::array<Quad, 4> east{};  // Each with east, north, up and the residual.
  std::array<Quad, 3> north{};
  std::array<Quad, 2> up{};
  Quad chi_square{};
  for (Block& block : blocks()) {
    const Quad e = block.direction[0] -= means[0];
    const Quad n = block.direction[1] -= means[1];
    const Quad u = block.direction[2] -= means[2];
    const Quad r = block.residual_m -= means[3];
    const Quad we = block.weight * e;
    const Quad wn = block.weight * n;
    const Quad wu = block.weight * u;
    east = {east[0] + we * e, east[1] + we * n, east[2] + we * u, east[3] + we * r};
    north = {north[0] + wn * n, north[1] + wn * u, north[2] + wn * r};
    up = {up[0] + wu * u, up[1] + wu * r};
    chi_square += block.weight * r * r;
  }
  const Quad e = totals(east[0], east[1], east[2], east[3]);
  const Quad n = totals(north[0], north[1], north[2], up[0]);
  const Quad rest = totals(up[1], chi_square, Quad{}, Quad{});
  normal_.information << e[0], e[1], e[2], e[1], n[0], n[1], e[2], n[1], n[3];
  normal_.gradient = {e[3], n[2], rest[0]};
  normal_.mean_direction = {means[0], means[1], means[2]};
  normal_.sent_m = origin_ns_ * kLightMetresPerNs + means[3];
  normal_.chi_square = rest[1];
}

const ArrivalEquations::Normal& ArrivalEquations::linearise(const Ecef& position,
                                                            const Eigen::Matrix3d& axes,
                                                            double height_m) {
  position_ = position;
  sum_centred(measure(axes.cast<float>(), static_cast<float>(height_m)));
  return normal_;
}

ArrivalEquations::Curvature ArrivalEquations::curvature() const {
  Quad sum{};
  for (const Block& block : blocks()) {
    sum += block.weight * block.per_range;
  }
  const float mean_per_m = total(sum) / static_cast<float>(normal_.weight);
  std::array<Quad, 4> sums{};
  for (const Block& block : blocks()) {
    const Quad centred = block.per_range - mean_per_m;
    const Quad weighted = block.weight * centred;
    sums = {sums[0] + weighted * block.direction[0], sums[1] + weighted * block.direction[1],
            sums[2] + weighted * block.direction[2], sums[3] + weighted * centred};
  }
  const Quad all = totals(sums[0], sums[1], sums[2], sums[3]);
  return {{all[0], all[1], all[2]}, mean_per_m, all[3]};
}

std::optional<std::size_t> ArrivalEquations::wildest() const {
  boost::container::static_vector<std::pair<float, std::size_t>, kMostArrivals> residuals;
  for (std::size_t i = 0; i < block_count_ * kQuadWidth; ++i) {
    if ((used_ >> i & 1U) != 0) {
      residuals.emplace_back(blocks_[i / kQuadWidth].residual_m[i % kQuadWidth], i);
    }
  }
  std::ranges::sort(residuals);
  const float median_m = residuals[residuals.size() / 2].first;
  const float early_m = median_m - residuals.front().first;
  const float late_m = residuals.back().first - median_m;
  if (std::max(early_m, late_m) < kWildM) {
    return std::nullopt;
  }
  return (early_m > late_m ? residuals.front() : residuals.back()).second;
}

// Baarda's test: each residual against its own spread, which is small for a measurement that the
// solution leans on.
std::optional<std::size_t> ArrivalEquations::worst_after(const Eigen::Vector3d& step_m,
                                                         const Eigen::Matrix3d& covariance_m2,
                                                         double least_score) const {
  const Eigen::Vector3f step = step_m.cast<float>();
  const Eigen::Matrix3f covariance = covariance_m2.cast<float>();
  const auto mean_m2 = static_cast<float>(1 / normal_.weight);
  std::optional<std::size_t> suspect;
  auto worst = static_cast<float>(least_score);
  std::size_t next = 0;
  for (const Block& block : blocks()) {
    const std::array<Quad, 3>& to = block.direction;
    const auto dot = [&](const auto& v) { return to[0] * v[0] + to[1] * v[1] + to[2] * v[2]; };
    const Quad residual = block.residual_m - dot(step);
    const Quad leaning_m2 = to[0] * dot(covariance.col(0)) + to[1] * dot(covariance.col(1)) +
                            to[2] * dot(covariance.col(2)) + mean_m2;
    const Quad redundancy = 1 - block.weight * leaning_m2;
    const Quad score = block.weight * residual * residual /
                           (redundancy > kLeastRedundancy ? redundancy : kLeastRedundancy) -
                       (residual < 0 ? Quad{} + kEarlyAllowance : Quad{});
    for (std::size_t side = 0; side < kQuadWidth; ++side, ++next) {
      if (score[side] > worst) {
        suspect = next;
        worst = score[side];
      }
    }
  }
  return suspect;
}

}  // namespace wam::engine
