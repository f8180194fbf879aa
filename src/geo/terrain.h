// A model of the ground's height, from a GeoTIFF. Thread-safe.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "geo/network.h"

namespace wam {

struct Terrain {
  // The outer corner of the first cell. Rows run southward.
  double north_deg = 0;
  double west_deg = 0;
  double lat_step_deg = 0;
  double lon_step_deg = 0;
  std::size_t columns = 0;
  std::vector<std::int16_t> heights_m;  // Above sea level.

  // Of the cell that holds the place. Empty outside the model.
  [[nodiscard]] std::optional<double> above_sea_m(const Geodetic& place) const;
};

// One band of metres above sea level, on a grid of latitude and longitude, as SRTM and Copernicus
// come. A cell with no data is at sea level. Throws Error, also if it holds none of the stations.
[[nodiscard]] Terrain read_terrain(const std::filesystem::path& path, const Network& network);

}  // namespace wam
