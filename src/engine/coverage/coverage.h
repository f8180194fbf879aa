// A map of predicted coverage at one height. docs/coverage.md describes the GeoJSON.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "engine/coverage/predictor.h"
#include "engine/for_each.h"

namespace wam::engine {

struct CoverageOptions {
  double height_m = 3000;         // Above the ellipsoid.
  std::optional<double> cell_km;  // By default, what gives about 30,000 cells in radio range.
  HearingModel hearing;
  std::vector<StationId> down;  // Stations that cannot be used at present.
};

// Nearly square. None crosses longitude 180.
struct CoverageCell {
  double south_deg = 0;
  double west_deg = 0;
  double north_deg = 0;
  double east_deg = 0;
  Prediction prediction;  // For its centre.
  bool lost = false;      // It has that only while no station is down.

  [[nodiscard]] double area_km2() const;
};

struct CoverageMap {
  double height_m = 0;
  double cell_km = 0;
  std::vector<CoverageCell> cells;  // Only those that have a position.
};

// Throws Error if `cell_km` would make more than a million cells.
[[nodiscard]] CoverageMap predict_coverage(const Network& network, const CoverageOptions& options,
                                           const ForEach& for_each = one_by_one);

// A FeatureCollection. It holds no names, and so no text of the user's.
[[nodiscard]] std::string coverage_geojson(const CoverageMap& map);

}  // namespace wam::engine
