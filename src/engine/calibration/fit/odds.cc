#include "engine/calibration/fit/odds.h"

#include "engine/calibration/fit/arithmetic.h"
#include "geo/maths.h"

namespace wam::engine {

Odds::Odds(const Fault& fault, const Evidence& evidence, const Story& story)
    : fault_(fault), sizes_(sizes_of(fault.kind)) {
  for (const FaultSize& size : sizes_) {
    priors_.push_back(prior_of(fault, size, evidence, story));
  }
}

[[gnu::flatten]] std::vector<Branch> Odds::branches(const Parabola& parabola, double log_odds,
                                                    double least) const {
  constexpr double kLogOddsIfImpossible = -22;
  std::vector<Branch> branches;
  for (std::size_t size = 0; size < sizes_.size(); ++size) {
    const FaultPrior& prior = priors_[size];
    // The value's mean and spread are worked out only for a branch that may be given.
    const auto offer = [&](double log_ratio, auto set_value) {
      const double odds = log_odds + prior.log_chance + log_ratio;
      if (odds < least) {
        return;
      }
      Branch branch{static_cast<std::uint8_t>(size), odds, log_ratio, prior.mean_m};
      set_value(branch);
      if (!std::isfinite(log_ratio) || !sizes_[size].allows(branch.mean_m)) {
        branch.log_odds = kLogOddsIfImpossible;
      }
      if (branch.log_odds > least) {
        branches.reserve(sizes_.size() - size);
        branches.push_back(branch);
      }
    };
    if (fault_.dimensions() == 1) {
      const double sigma_m = prior.spread_m(0, 0);
      const double held = parabola.information(0, 0) * prior.mean_m.x();
      const double pull = parabola.gradient.x() - held;
      const double sharper = 1 + maths::square(sigma_m) * parabola.information(0, 0);
      const double variance_m2 = maths::square(sigma_m) / sharper;
      offer((pull + held / 2) * prior.mean_m.x() +
                (maths::square(pull) * variance_m2 - quick_log(sharper)) / 2,
            [&](Branch& branch) {
              branch.mean_m.x() += pull * variance_m2;
              branch.spread_m(0, 0) = std::sqrt(variance_m2);
            });
      continue;
    }
    const Eigen::Matrix3d& wide_m = prior.spread_m;
    const Eigen::Vector3d held = parabola.information * prior.mean_m;
    const Eigen::Vector3d pull = parabola.gradient - held;
    Eigen::Matrix3d sharper = Eigen::Matrix3d::Identity();
    for (int axis = 0; axis < 3; ++axis) {
      sharper.col(axis) += wide_m.transpose() * (parabola.information * wide_m.col(axis));
    }
    const Spread narrowing(sharper);
    const Eigen::Vector3d sigmas = narrowing.in_sigmas(wide_m.transpose() * pull);
    offer((pull + held / 2).dot(prior.mean_m) + sigmas.squaredNorm() / 2 +
              quick_log(narrowing.determinant()),
          [&](Branch& branch) {
            branch.spread_m = wide_m * narrowing.matrix();
            branch.mean_m += branch.spread_m * sigmas;
          });
  }
  return branches;
}

}  // namespace wam::engine
