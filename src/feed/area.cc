#include "feed/area.h"

#include <algorithm>
#include <cmath>
#include <sstream>

#include "base/error.h"
#include "geo/geodesy.h"
#include "geo/maths.h"

namespace wam::feed {

double Area::distance_km(const Geodetic& position) const {
  using maths::kRadiansPerDegree;
  const double width_deg = east_deg - west_deg + (east_deg < west_deg ? 360 : 0);
  const double along_deg = position.lon_deg - west_deg + (position.lon_deg < west_deg ? 360 : 0);
  const double beside_deg = std::max(0.0, std::min(along_deg - width_deg, 360 - along_deg));
  const double beyond_deg =
      std::max({0.0, south_deg - position.lat_deg, position.lat_deg - north_deg});
  if (beside_deg == 0 && beyond_deg == 0) {
    return 0;
  }
  return std::hypot(beside_deg * std::cos(position.lat_deg * kRadiansPerDegree), beyond_deg) *
         kRadiansPerDegree * kMeanEarthRadiusM / 1000;
}

Geodetic Area::nearest_to(const Geodetic& position) const {
  Geodetic nearest{std::clamp(position.lat_deg, south_deg, north_deg), position.lon_deg};
  if (!contains(nearest)) {
    const auto apart_deg = [&](double lon_deg) {
      return std::abs(std::remainder(lon_deg - position.lon_deg, 360));
    };
    nearest.lon_deg = apart_deg(west_deg) <= apart_deg(east_deg) ? west_deg : east_deg;
  }
  return nearest;
}

Geodetic position_of(const engine::Report& report) {
  const double altitude_m = report.pressure_alt_ft.value_or(0) * kMetresPerFoot;
  return {report.lat_e6 / 1e6, report.lon_e6 / 1e6,
          report.height_dm ? *report.height_dm / 10.0 : altitude_m};
}

Area parse_area(std::string_view text) {
  std::string spaced(text);
  std::ranges::replace(spaced, ',', ' ');
  std::istringstream numbers(spaced);
  Area area;
  numbers >> area.south_deg >> area.west_deg >> area.north_deg >> area.east_deg;
  if (!numbers || !numbers.eof() || area.south_deg < -90 || area.south_deg >= area.north_deg ||
      area.north_deg > 90 || std::abs(area.west_deg) > 180 || std::abs(area.east_deg) > 180) {
    throw Error("the area \"{}\" is not SOUTH,WEST,NORTH,EAST in degrees, such as 35,-7,37.5,-4",
                text);
  }
  return area;
}

}  // namespace wam::feed
