#include "engine/estimation/clearance.h"

#include <Eigen/LU>
#include <algorithm>
#include <cmath>

#include "engine/solving/limits.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// The fixes that are averaged for one report span a second. The trials are in journal/gate-cost.md.
constexpr Duration kLasts = 1200ms;
// The gate itself takes no notice of a fault that moves a fix by less.
constexpr double kOnCourseM = 30;
// Only a track that is known so well bears a fix out.
constexpr double kSharpM = 25;
constexpr int kFewestSpare = 2;
constexpr double kMostCoarserHeight = 1.5;
// The next fix may well do better, and should not take that on.
constexpr double kDoubtfulHeightM = 140;
// But with its share of lasting errors, no fix that is coarser than this can bear a height out.
constexpr double kUsefulHeightM = 150;

bool is_on_course(const TrackFilter& track, WallTime sent, const Fix& fix) {
  const Eigen::Vector3d& place = fix.position_ecef_m;
  const Eigen::Vector3d apart_m = place - track.position_at(sent);
  return apart_m.squaredNorm() - square(apart_m.dot(place)) / place.squaredNorm() <
         square(kOnCourseM);
}

Eigen::Matrix2d root_of(const Eigen::Matrix2d& covariance_m2) {
  const double area_m2 = std::sqrt(covariance_m2.determinant());
  return (covariance_m2 + area_m2 * Eigen::Matrix2d::Identity()) /
         std::sqrt(covariance_m2.trace() + 2 * area_m2);
}

}  // namespace

void Clearance::on_fix(const TrackFilter& track, const Fix& fix) {
  if (!fix.risk || !fix.risk->was_weighed) {
    return;
  }
  if (fix.doubt() || !is_on_course(track, track.time(), fix) ||
      !(track.estimate().covariance_m2.trace() < square(kSharpM))) {
    *this = {};
    return;
  }
  until_ = track.time() + kLasts;
  const Eigen::Matrix2d per_m = root_of(fix.covariance_m2).inverse();
  lasting_ = (per_m * fix.risk->lasting_m2 * per_m).cast<float>();
  variance_m2_ = static_cast<float>(fix.covariance_m2.trace());
  timed_sigma_m_ = static_cast<float>(fix.timed_height.value_or(Height{}).sigma_m);
  timed_height_m2_ = static_cast<float>(fix.risk->timed_height_m2);
  mapped_height_m2_ = static_cast<float>(fix.risk->mapped_height_m2);
}

std::optional<Risk> Clearance::risk_of(const TrackFilter& track, WallTime sent,
                                       const Fix& fix) const {
  const bool is_quiet = fix.spare >= kFewestSpare && fix.left_out == 0 && !fix.rival &&
                        fix.chi_square < chi_square_limit(fix.spare);
  const double timed_sigma_m = fix.timed_height.value_or(Height{}).sigma_m;
  const bool may_do_better = timed_height_m2_ > square(kDoubtfulHeightM) && fix.timed_height &&
                             timed_sigma_m < kUsefulHeightM;
  if (sent >= until_ || may_do_better || !is_quiet || fix.height_is_own ||
      timed_sigma_m > kMostCoarserHeight * timed_sigma_m_ || !is_on_course(track, sent, fix)) {
    return std::nullopt;
  }
  const Eigen::Matrix2d root_m = root_of(fix.covariance_m2);
  const double coarser = timed_sigma_m > timed_sigma_m_ ? timed_sigma_m / timed_sigma_m_ : 1;
  // Stations share some of their lasting errors, so more of them take less off that than off the
  // noise.
  const double sharper = std::sqrt(std::max(variance_m2_ / fix.covariance_m2.trace(), 1.0));
  return Risk{.lasting_m2 = sharper * root_m * lasting_.cast<double>() * root_m,
              .timed_height_m2 = square(coarser) * timed_height_m2_,
              .mapped_height_m2 = mapped_height_m2_,
              .is_aloft = false,
              .was_weighed = false};
}

}  // namespace wam::engine
