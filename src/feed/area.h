// A part of the world between two parallels and two meridians.
#pragma once

#include <string_view>

#include "engine/report.h"
#include "geo/network.h"

namespace wam::feed {

// It runs eastward from `west_deg`, so it may cross longitude 180.
struct Area {
  double south_deg = -90;
  double west_deg = -180;
  double north_deg = 90;
  double east_deg = 180;

  bool operator==(const Area&) const = default;

  // Zero inside. Outside it is good to a few percent over some hundreds of kilometres.
  [[nodiscard]] double distance_km(const Geodetic& position) const;
  // The position itself if it is inside, or else where it would come in by parallel and meridian.
  [[nodiscard]] Geodetic nearest_to(const Geodetic& position) const;
  [[nodiscard]] bool contains(const Geodetic& position) const { return distance_km(position) == 0; }
};

// "SOUTH,WEST,NORTH,EAST" in degrees. Throws Error.
[[nodiscard]] Area parse_area(std::string_view text);

// With no height it is at the pressure altitude, or else on the ellipsoid.
[[nodiscard]] Geodetic position_of(const engine::Report& report);
[[nodiscard]] inline Geodetic position_of(const engine::AdsbReport& report) {
  return {report.lat_e6 / 1e6, report.lon_e6 / 1e6, 0};
}

}  // namespace wam::feed
