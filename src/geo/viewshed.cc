#include "geo/viewshed.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "geo/geoid.h"
#include "geo/horizon.h"
#include "geo/maths.h"

namespace wam {
namespace {

using maths::kDegreesPerRadian;
using maths::kRadiansPerDegree;

constexpr int kBearings = 720;
constexpr double kBearingStep = 2 * std::numbers::pi / kBearings;
constexpr double kFarthestM = 400'000;
constexpr double kStepByRange = 0.003;  // Far off, a ridge that counts is wider than this.

Eigen::Vector3d up_at(const Geodetic& place) {
  const double lat = place.lat_deg * kRadiansPerDegree;
  const double lon = place.lon_deg * kRadiansPerDegree;
  return {std::cos(lat) * std::cos(lon), std::cos(lat) * std::sin(lon), std::sin(lat)};
}

}  // namespace

Viewshed::Viewshed(const Terrain& terrain, const Geodetic& antenna)
    : height_m_(antenna.height_m),
      east_north_up_(east_north_up(to_ecef(antenna))),
      crests_(kBearings) {
  const double sea_m = sea_level_at(antenna);
  const double cell_m =
      std::max(terrain.lat_step_deg * kRadiansPerDegree * kMeanEarthRadiusM, 25.0);
  for (int bearing = 0; bearing < kBearings; ++bearing) {
    const Eigen::Vector3d way = east_north_up_.row(0) * std::sin(bearing * kBearingStep) +
                                east_north_up_.row(1) * std::cos(bearing * kBearingStep);
    std::vector<Crest>& crests = crests_[bearing];
    double range_m = 2 * cell_m;
    while (range_m < kFarthestM) {
      const Eigen::Vector3d up =
          east_north_up_.row(2).transpose() + way * std::tan(range_m / kMeanEarthRadiusM);
      Geodetic ground{std::asin(up.z() / up.norm()) * kDegreesPerRadian,
                      std::atan2(up.y(), up.x()) * kDegreesPerRadian};
      ground.height_m = sea_m + terrain.above_sea_m(ground).value_or(0);
      const auto slope = static_cast<float>(slope_to(range_m, ground));
      if (crests.empty() || slope > crests.back().slope) {
        crests.push_back({static_cast<float>(range_m), slope});
      }
      range_m += std::max(cell_m, range_m * kStepByRange);
    }
    crests.shrink_to_fit();
  }
}

double Viewshed::slope_to(double range_m, const Geodetic& place) const {
  return (place.height_m - height_m_ - maths::square(range_m / radio_horizon_m(1))) / range_m;
}

bool Viewshed::hides(const Geodetic& place) const {
  const Eigen::Vector3d local = east_north_up_ * up_at(place);
  const double range_m = kMeanEarthRadiusM * std::atan2(local.head<2>().norm(), local.z());
  const std::vector<Crest>& crests =
      crests_[(std::lround(std::atan2(local.x(), local.y()) / kBearingStep) + kBearings) %
              kBearings];
  const auto beyond = std::ranges::lower_bound(crests, range_m, std::less{}, &Crest::range_m);
  return beyond != crests.begin() && slope_to(range_m, place) < std::prev(beyond)->slope;
}

}  // namespace wam
