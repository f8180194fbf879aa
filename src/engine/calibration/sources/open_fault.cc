#include "engine/calibration/sources/open_fault.h"

#include <Eigen/Cholesky>
#include <Eigen/LU>
#include <algorithm>
#include <utility>

#include "geo/maths.h"

namespace wam::engine {
namespace {

using Size = OpenFault::Size;

constexpr double kRuledOut = 1e-6;
constexpr double kLeastLog = -100;

struct Weighed {
  Size size;  // With the prior's chance.
  double log_ratio = 0;
};

Weighed weigh(const Size& prior, const FaultEvidence& evidence) {
  const auto& [chance, mean_m, spread_m] = prior;
  const Eigen::Vector3d unexplained = evidence.pull - evidence.information * mean_m;
  const Eigen::Matrix3d sharpness =
      Eigen::Matrix3d::Identity() + spread_m.transpose() * evidence.information * spread_m;
  const Eigen::Matrix3d root = sharpness.llt().matrixU();
  const Eigen::Matrix3d left_m = spread_m * root.inverse();
  const Eigen::Vector3d sigmas = left_m.transpose() * unexplained;
  return {{chance, mean_m + left_m * sigmas, left_m},
          0.5 * ((evidence.pull + unexplained).dot(mean_m) + sigmas.squaredNorm()) -
              maths::log(root.diagonal().prod())};
}

}  // namespace

double weigh_together(std::span<OpenFault> all, std::span<const FaultEvidence> evidence) {
  std::vector<Weighed> alone;
  double log_unit = 0;  // Odds are in this unit, so that none overflows.
  for (std::size_t i = 0; i < all.size(); ++i) {
    for (const Size& prior : all[i].sizes) {
      log_unit = std::max(log_unit, alone.emplace_back(weigh(prior, evidence[i])).log_ratio);
    }
  }
  const auto ratio = [](double log) { return maths::exp(std::max(log, kLeastLog)); };
  double odds = ratio(-log_unit);
  for (auto& [size, log_ratio] : alone) {
    odds += size.chance *= ratio(log_ratio - log_unit);
  }
  const double none = ratio(-log_unit) / odds;

  auto next = alone.begin();
  for (std::size_t i = 0; i < all.size(); ++i) {
    const auto keep = [&](Size size, double factor) {
      if (size.chance *= factor; size.chance > kRuledOut) {
        all[i].sizes.push_back(size);
        all[i].largest_m = std::max(all[i].largest_m, size.mean_m.norm() + size.spread_m.norm());
      }
    };
    for (const Size& prior : std::exchange(all[i].sizes, {})) {
      keep(next++->size, 1 / odds);
      // If another fault explains the misfits, this one may be there too, as far as it is unseen.
      if (prior.chance * (1 - none) > kRuledOut) {
        const auto [size, log_ratio] = weigh(prior, {.information = evidence[i].information});
        keep(size, (1 - none) * ratio(log_ratio));
      }
    }
  }
  return none;
}

}  // namespace wam::engine
