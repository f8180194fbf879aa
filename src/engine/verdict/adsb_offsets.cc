#include "engine/verdict/adsb_offsets.h"

#include <algorithm>
#include <cmath>

#include "geo/geodesy.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// Where half of the reports are off by more, the promise of 150 m is at stake.
constexpr double kOffsetM = 100;
constexpr double kHonestLagS = 1;
constexpr Duration kLongestApart = 1500ms;  // In that, a turn leaves a straight line by 10 m.
constexpr Duration kLasts = 11s;            // Two slots en route.

}  // namespace

void AdsbOffsets::Aircraft::compare() {
  if (std::chrono::abs(claimed.time - ours.time) > kLongestApart) {
    return;
  }
  // They matter only within some hundreds of metres of each other, where a sphere is 1 m out.
  constexpr double kMetresPerE6 = 1e-6 * maths::kRadiansPerDegree * kMeanEarthRadiusM;
  constexpr double kCircleE6 = 360e6;
  const Eigen::Vector2d apart_e6(std::remainder(1.0 * claimed.lon_e6 - ours.lon_e6, kCircleE6) *
                                     maths::cos(1e-6 * maths::kRadiansPerDegree * ours.lat_e6),
                                 claimed.lat_e6 - ours.lat_e6);
  const Eigen::Vector2d m_per_s(0.01 * velocity.east_cm_per_s, 0.01 * velocity.north_cm_per_s);
  const Eigen::Vector2d miss_m =
      kMetresPerE6 * apart_e6 - m_per_s * to_seconds(claimed.time - ours.time);
  const double lag_s =
      std::clamp(-miss_m.dot(m_per_s) / std::max(1.0, m_per_s.squaredNorm()), 0.0, kHonestLagS);
  offset_at =
      (miss_m + lag_s * m_per_s).norm() > kOffsetM ? std::optional(ours.time) : std::nullopt;
}

void AdsbOffsets::add(const Publication& publication) {
  for (const AdsbReport& claim : publication.adsb) {
    aircraft_.prefetch({.id = claim.address});
  }
  for (const Report& report : publication.reports) {
    aircraft_.prefetch(report.target);
  }
  for (const AdsbReport& claim : publication.adsb) {
    if (!claim.shared_address) {
      Aircraft& aircraft = aircraft_.find_or_add({.id = claim.address});
      aircraft.claimed = {claim.time, claim.lat_e6, claim.lon_e6};
      aircraft.compare();
    }
  }
  for (const Report& report : publication.reports) {
    Aircraft* aircraft = aircraft_.find(report.target);
    if (aircraft != nullptr && report.velocity && !report.shared_address) {
      aircraft->ours = {report.time, report.lat_e6, report.lon_e6};
      aircraft->velocity = *report.velocity;
      aircraft->compare();
    }
  }
}

void AdsbOffsets::forget_old(WallTime now) {
  aircraft_.erase_if(
      [now](const Aircraft& each) { return std::chrono::abs(now - each.claimed.time) > kLasts; });
}

bool AdsbOffsets::is_offset(const Report& report) const {
  const Aircraft* aircraft = aircraft_.find(report.target);
  return aircraft != nullptr && aircraft->offset_at && !report.adsb_lost &&
         report.time - *aircraft->offset_at < kLasts;
}

}  // namespace wam::engine
