#include "engine/estimation/lasting_error.h"

#include <Eigen/LU>
#include <algorithm>

#include "geo/maths.h"

namespace wam::engine {
namespace {

// The running mean of chi-square spans about 40 degrees of freedom.
constexpr double kMisfitGain = 0.025;

// Of a new fix in the means that describe a typical one.
constexpr double kLeastWeight = 0.2;

// A track must still follow an aircraft whose every fix is in doubt.
constexpr double kMostDoubtM = 400;
// A fix that has only just passed the gate may share the fault, so it clears a track with a margin.
constexpr double kClearingSigmas2 = 4;

Eigen::Matrix2d lasting_m2(const Fix& fix) {
  Eigen::Matrix2d lasting = fix.risk ? fix.risk->lasting_m2 : fix.lasting_share * fix.covariance_m2;
  lasting.diagonal().array() += doubt_m2(fix);
  return lasting;
}

}  // namespace

double doubt_m2(const Fix& fix) {
  const std::optional<Doubt> doubt = fix.doubt();
  return doubt ? maths::square(std::min(doubt->off_m, kMostDoubtM)) : 0;
}

LastingError::LastingError(const Eigen::Matrix2d& fix_covariance_m2, double share)
    : information_(fix_covariance_m2.inverse().cast<float>()),
      lasting_(static_cast<float>(share) * information_),
      share_(static_cast<float>(share)) {}

[[gnu::flatten]] void LastingError::on_fix(const Fix& fix, const Eigen::Matrix2d& covariance_m2,
                                           double gain) {
  const auto weight = static_cast<float>(share_ == 0 ? 1 : std::clamp(gain, kLeastWeight, 1.0));
  const Eigen::Matrix2d information = covariance_m2.inverse();
  information_ += weight * (information.cast<float>() - information_);
  lasting_ += weight * ((information * lasting_m2(fix) * information).cast<float>() - lasting_);
  share_ += weight * (static_cast<float>(fix.lasting_share) - share_);
  // Stations that were left out are mostly random echoes, which say nothing of lasting errors.
  if (fix.spare > 0) {
    const double misfit = std::min(fix.chi_square / fix.spare, 5.0);
    misfit_ += static_cast<float>(std::min(1.0, kMisfitGain * fix.spare) * (misfit - misfit_));
  }
}

// A sound fix shows how far those in doubt can have led the track astray.
void LastingError::on_full_fix(Fix fix, double apart_m) {
  double left_m2 = doubt_m2_ + (share_ == 0 ? 1 : kLeastWeight) * (doubt_m2(fix) - doubt_m2_);
  if (fix.risk && fix.risk->of_place) {
    fix.risk->of_place.reset();
  } else {
    left_m2 =
        std::min(left_m2, kClearingSigmas2 * (maths::square(apart_m) + fix.covariance_m2.trace()));
  }
  doubt_m2_ = static_cast<float>(left_m2);
  on_fix(fix, fix.covariance_m2, 0);
}

Eigen::Matrix2d LastingError::fix_m2() const { return information_.cast<double>().inverse(); }

// Residuals that stay larger than the stations' noise explains show errors that stand still.
[[gnu::flatten]] Eigen::Matrix2d LastingError::covariance_m2() const {
  const Eigen::Matrix2d usual_m2 = fix_m2();
  return usual_m2 * lasting_.cast<double>() * usual_m2 + std::max(0.0, misfit_ - 1.0) * usual_m2 +
         doubt_m2_ * Eigen::Matrix2d::Identity();
}

// The filter took each fix's whole variance for noise, so the lasting part is not counted twice.
Eigen::Matrix2d LastingError::whole_m2(const Eigen::Matrix2d& own_m2) const {
  return (1.0 - share_) * own_m2 + covariance_m2();
}

double LastingError::fix_variance_m2() const {
  return std::max(misfit_, 1.0F) * information_.trace() / information_.determinant();
}

}  // namespace wam::engine
