#include "engine/calibration/fit/odds.h"

#include "engine/calibration/fit/arithmetic.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

std::span<const double> log_chances_of(FaultKind kind) {
  static const auto kAll = [] {
    std::array<std::vector<double>, static_cast<std::size_t>(FaultKind::kAltitude) + 1> all;
    for (std::size_t each = 0; each < all.size(); ++each) {
      for (const FaultSize& size : sizes_of(static_cast<FaultKind>(each))) {
        all.at(each).push_back(maths::log(size.chance));
      }
    }
    return all;
  }();
  return kAll.at(static_cast<std::size_t>(kind));
}

Eigen::Vector3d sigmas_m(const Fault& fault, const FaultSize& size) {
  return {size.sigma_m, fault.dimensions() == 3 ? size.sigma_m : 0, size.upward_sigma_m};
}

}  // namespace

Odds::Odds(const Fault& fault, const Evidence& evidence, const Story& story)
    : fault_(fault),
      sizes_(sizes_of(fault.kind)),
      log_chances_(log_chances_of(fault.kind)),
      log_suspicion_(story.log_suspicion(fault)) {
  if (fault.dimensions() == 3) {
    const SurveyedSite& site = *evidence.site_of(fault);
    axes_ = east_north_up(site.position).transpose();
    height_m_ = site.height_m;
  }
  if (fault.kind == FaultKind::kSectorEcho) {
    // An early echo stands for a late one that has the beacons, so no other arc needs one.
    constexpr double kLogNever = -100;
    const Arc arc = Arc::of(fault.detail);
    log_share_if_late_ = log_share_of(arc);
    log_share_if_early_ = arc.is_plain() ? 0 : kLogNever;
  }
}

Eigen::Vector3d Odds::mean_m(const FaultSize& size) const {
  return {size.mean_m, 0, size.in_feet ? height_m_ * (kMetresPerFoot - 1) : 0};
}

FaultPrior Odds::prior(std::size_t size) const {
  return {log_chance(size), axes_ * mean_m(sizes_[size]),
          axes_ * sigmas_m(fault_, sizes_[size]).asDiagonal()};
}

[[gnu::flatten]] std::vector<Branch> Odds::branches(const Parabola& parabola, double log_odds,
                                                    double least) const {
  constexpr double kLogOddsIfImpossible = -22;
  const bool is_a_place = fault_.dimensions() == 3;
  // No size has a better ratio than the one value that fits best, or a chance over 1.
  if (!is_a_place && maths::square(parabola.gradient.x()) <
                         2 * (least - log_odds) * std::max(parabola.information(0, 0), 0.0)) {
    return {};
  }
  const Parabola local = is_a_place ? Parabola{axes_.transpose() * parabola.information * axes_,
                                               axes_.transpose() * parabola.gradient}
                                    : parabola;
  std::vector<Branch> branches;
  for (std::size_t size = 0; size < sizes_.size(); ++size) {
    const Eigen::Vector3d usual_m = mean_m(sizes_[size]);
    const Eigen::Vector3d wide_m = sigmas_m(fault_, sizes_[size]);
    // The value's mean and spread are worked out only for a branch that may be given.
    const auto offer = [&](double log_ratio, auto set_value) {
      const double odds = log_odds + log_chance(size) + log_ratio;
      if (odds < least) {
        return;
      }
      Branch branch{static_cast<std::uint8_t>(size), odds, log_ratio, usual_m};
      set_value(branch);
      if (!std::isfinite(log_ratio) || !sizes_[size].allows(branch.mean_m)) {
        branch.log_odds = kLogOddsIfImpossible;
      }
      if (branch.log_odds > least) {
        branches.reserve(sizes_.size() - size);
        branches.push_back(branch);
      }
    };
    if (!is_a_place) {
      const double sigma_m = wide_m.x();
      const double held = parabola.information(0, 0) * usual_m.x();
      const double pull = parabola.gradient.x() - held;
      const double sharper = 1 + maths::square(sigma_m) * parabola.information(0, 0);
      const double variance_m2 = maths::square(sigma_m) / sharper;
      offer((pull + held / 2) * usual_m.x() +
                (maths::square(pull) * variance_m2 - quick_log(sharper)) / 2,
            [&](Branch& branch) {
              branch.mean_m.x() += pull * variance_m2;
              branch.spread_m(0, 0) = std::sqrt(variance_m2);
            });
      continue;
    }
    const Eigen::Vector3d held = local.information * usual_m;
    const Eigen::Vector3d pull = local.gradient - held;
    const Spread narrowing(Eigen::Matrix3d::Identity() +
                           wide_m.asDiagonal() * local.information * wide_m.asDiagonal());
    const Eigen::Vector3d sigmas = narrowing.in_sigmas(wide_m.cwiseProduct(pull));
    offer((pull + held / 2).dot(usual_m) + sigmas.squaredNorm() / 2 +
              quick_log(narrowing.determinant()),
          [&](Branch& branch) {
            branch.spread_m = axes_ * wide_m.asDiagonal() * narrowing.matrix();
            branch.mean_m = axes_ * usual_m + branch.spread_m * sigmas;
          });
  }
  return branches;
}

}  // namespace wam::engine
