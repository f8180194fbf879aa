#include "engine/estimation/clearance.h"

#include <Eigen/LU>
#include <algorithm>
#include <cmath>

#include "engine/solving/limits.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// Until the next report's fix is weighed. The trials are in journal/fewer-fixes.md.
constexpr Duration kLasts = 5500ms;
// A report's fix renews it in full only within this of its end.
constexpr Duration kRenewedWithin = 1500ms;
// The gate itself takes no notice of a fault that moves a fix by less.
constexpr double kOnCourseM = 30;
// Only a track that is known so well bears a fix out.
constexpr double kSharpM = 25;
constexpr int kSpareToTest = 2;
// The next fix may well do better, and should not take that on.
constexpr double kDoubtfulHeightM = 140;
// But a fix that is coarser than this adds too little to a height to be weighed for it.
constexpr double kUsefulHeightM = 60;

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

[[gnu::flatten]] void Clearance::on_fix(const TrackFilter& track, const Fix& fix) {
  if (!fix.risk || !fix.risk->was_weighed) {
    return;
  }
  if (fix.doubt() || !is_on_course(track, track.time(), fix) ||
      !(track.variance_m2() < square(kSharpM))) {
    *this = {};
    return;
  }
  const Eigen::Matrix2d per_m = root_of(fix.covariance_m2).inverse();
  lasting_ = (per_m * fix.risk->lasting_m2 * per_m).cast<float>();
  variance_m2_ = static_cast<float>(fix.covariance_m2.trace());
  mapped_height_m2_ = static_cast<float>(fix.risk->mapped_height_m2);
  // A doubt of the height that was only carried over grows no younger by it.
  if (fix.risk->timed_height_m2 != timed_height_m2(track.time(), fix)) {
    until_ = track.time() + kLasts;
    spare_ = static_cast<std::uint8_t>(std::min(fix.spare, kSpareToTest));
    timed_sigma_m_ = static_cast<float>(fix.timed_height.value_or(Height{}).sigma_m);
    timed_height_m2_ = static_cast<float>(fix.risk->timed_height_m2);
  }
}

// The course says nothing of the height, whose risk is known only for a fix like the last.
std::optional<double> Clearance::carried_m2(const Fix& fix) const {
  if (fix.rival || fix.height_is_own) {
    return std::nullopt;
  }
  if (fix.timed_height && fix.spare >= spare_ && fix.left_out == 0 &&
      fix.chi_square < chi_square_limit(fix.spare) && timed_sigma_m_ > 0 &&
      timed_height_m2_ < square(kDoubtfulHeightM)) {
    // Stations share some of their lasting errors, so more of them take less off that than off the
    // noise.
    const double coarser = fix.timed_height->sigma_m / timed_sigma_m_;
    return coarser * std::max(coarser, 1.0) * timed_height_m2_;
  }
  const bool may_tell = fix.timed_height && fix.timed_height->sigma_m < kUsefulHeightM;
  return may_tell ? std::nullopt : std::optional(HUGE_VAL);
}

std::optional<double> Clearance::timed_height_m2(WallTime sent, const Fix& fix) const {
  return sent < until_ - kRenewedWithin ? carried_m2(fix) : std::nullopt;
}

[[gnu::flatten]] std::optional<Risk> Clearance::risk_of(const TrackFilter& track, WallTime sent,
                                                        const Fix& fix) const {
  const std::optional<double> timed_m2 = carried_m2(fix);
  if (sent >= until_ || !timed_m2 || !is_on_course(track, sent, fix)) {
    return std::nullopt;
  }
  const Eigen::Matrix2d root_m = root_of(fix.covariance_m2);
  const double sharper = std::sqrt(std::max(variance_m2_ / fix.covariance_m2.trace(), 1.0));
  return Risk{.lasting_m2 = sharper * root_m * lasting_.cast<double>() * root_m,
              .timed_height_m2 = *timed_m2,
              .mapped_height_m2 = mapped_height_m2_,
              .is_aloft = false,
              .was_weighed = false};
}

}  // namespace wam::engine
