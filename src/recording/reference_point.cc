#include "recording/reference_point.h"

#include <cmath>

#include "geo/geodesy.h"

namespace wam::recording {

std::optional<Geodetic> centre_of(const std::vector<Station>& stations) {
  if (stations.empty()) {
    return std::nullopt;
  }
  Ecef sum = Ecef::Zero();
  for (const Station& station : stations) {
    sum += to_ecef(station.position);
  }
  const Geodetic centre = to_geodetic(sum.normalized() * kMeanEarthRadiusM);
  return Geodetic{std::round(centre.lat_deg), std::round(centre.lon_deg)};
}

}  // namespace wam::recording
