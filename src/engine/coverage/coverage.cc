#include "engine/coverage/coverage.h"

#include <fmt/format.h>
#include <algorithm>
#include <cmath>
#include <iterator>

#include "base/error.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

constexpr double kKmPerDegree = kMeanEarthRadiusM / 1000 * maths::kRadiansPerDegree;
constexpr double kUsualCells = 30'000;
constexpr double kMostCells = 1'000'000;

double cos_deg(double degrees) { return maths::cos(degrees * maths::kRadiansPerDegree); }

// One band of latitude, cut into equal columns from longitude -180 to 180. Says which of them may
// be within `reach_deg` of a station.
std::vector<bool> columns_in_reach(const Network& network, double lat_deg, double cell_deg,
                                   double reach_deg) {
  const auto count = std::max<std::int64_t>(4, std::llround(360 * cos_deg(lat_deg) / cell_deg));
  const double per_degree = static_cast<double>(count) / 360;
  std::vector<bool> columns;
  for (const Station& station : network.stations) {
    if (!station.enabled || std::abs(station.position.lat_deg - lat_deg) > reach_deg) {
      continue;
    }
    columns.resize(count);
    // A degree of longitude is shortest where the circle of reach comes nearest to the pole.
    const double poleward_deg = std::abs(station.position.lat_deg) + reach_deg;
    const double half_deg =
        poleward_deg < 90 ? std::min(reach_deg / cos_deg(poleward_deg), 180.0) : 180;
    const double lon_deg = station.position.lon_deg + 540;  // From -180, and a turn on.
    const auto last = static_cast<std::int64_t>((lon_deg + half_deg) * per_degree);
    for (auto i = static_cast<std::int64_t>((lon_deg - half_deg) * per_degree); i <= last; ++i) {
      columns[i % count] = true;
    }
  }
  return columns;
}

std::vector<CoverageCell> cells_in_reach(const Network& network, double cell_km, double reach_km) {
  const std::int64_t rows = std::llround(180 * kKmPerDegree / cell_km);
  const double cell_deg = 180 / static_cast<double>(rows);
  const auto edge = [](double first, std::size_t index, std::size_t count) {
    return first - 2 * first * static_cast<double>(index) / static_cast<double>(count);
  };
  std::vector<CoverageCell> cells;
  for (std::int64_t row = 0; row < rows; ++row) {
    const double south = edge(-90, row, rows);
    const std::vector<bool> columns =
        columns_in_reach(network, south + cell_deg / 2, cell_deg, reach_km / kKmPerDegree);
    for (std::size_t i = 0; i < columns.size(); ++i) {
      if (columns[i]) {
        cells.push_back({south, edge(-180, i, columns.size()), edge(-90, row + 1, rows),
                         edge(-180, i + 1, columns.size())});
      }
    }
  }
  return cells;
}

double choose_cell_km(const Network& network, const CoverageOptions& options, double reach_km) {
  constexpr double kSurveyCellKm = 25;
  const double area_km2 =
      kSurveyCellKm * kSurveyCellKm *
      static_cast<double>(cells_in_reach(network, kSurveyCellKm, reach_km).size());
  const double finest_km = std::ceil(10 * std::sqrt(area_km2 / kMostCells)) / 10;
  if (options.cell_km && *options.cell_km < finest_km) {
    throw Error("cells of {} km would be more than a million; the finest for this network is {} km",
                *options.cell_km, finest_km);
  }
  return options.cell_km.value_or(std::max(1.0, std::round(std::sqrt(area_km2 / kUsualCells))));
}

// One kind of loss in a cell, as the contents of a JSON list and of a JSON object.
struct RiskTexts {
  std::vector<std::string> needed;
  std::vector<std::string> risks;
};

RiskTexts texts_of(const std::map<std::uint32_t, double>& risks, bool are_beacons) {
  constexpr double kLeastRiskShown = 0.05;  // More than one landscape.
  RiskTexts texts;
  for (const auto& [id, risk] : risks) {
    const std::string key =
        are_beacons ? fmt::format(R"("{:06X}")", id) : fmt::format(R"("{}")", id);
    if (risk >= 0.5) {
      texts.needed.push_back(are_beacons ? key : std::to_string(id));
    }
    if (risk >= kLeastRiskShown) {
      texts.risks.push_back(fmt::format("{}:{:.2f}", key, risk));
    }
  }
  return texts;
}

void append_feature(const CoverageCell& cell, std::string& out) {
  const Prediction& prediction = cell.prediction;
  fmt::format_to(std::back_inserter(out),
                 R"({{"type":"Feature","geometry":{{"type":"Polygon","coordinates":[[)"
                 "[{1:.4f},{0:.4f}],[{3:.4f},{0:.4f}],[{3:.4f},{2:.4f}],[{1:.4f},{2:.4f}],"
                 "[{1:.4f},{0:.4f}]]]}},",
                 cell.south_deg, cell.west_deg, cell.north_deg, cell.east_deg);
  const RiskTexts stations = texts_of(prediction.station_risks, false);
  const RiskTexts beacons = texts_of(prediction.beacon_risks, true);
  fmt::format_to(std::back_inserter(out),
                 R"("properties":{{"chance":{:.2f},"error_m":{:.1f},"stations_in_sight":{},)"
                 R"("station_risks":{{{}}},"beacon_risks":{{{}}},"fragile":{},)"
                 R"("needed_stations":[{}],"needed_beacons":[{}]{}}}}})",
                 prediction.chance, prediction.error_m, prediction.stations_in_sight,
                 fmt::join(stations.risks, ","), fmt::join(beacons.risks, ","),
                 !stations.needed.empty() || !beacons.needed.empty(),
                 fmt::join(stations.needed, ","), fmt::join(beacons.needed, ","),
                 cell.lost ? R"(,"lost":true)" : "");
}

}  // namespace

double CoverageCell::area_km2() const {
  return (north_deg - south_deg) * (east_deg - west_deg) * cos_deg((south_deg + north_deg) / 2) *
         maths::square(kKmPerDegree);
}

CoverageMap predict_coverage(const Network& network, const CoverageOptions& options,
                             const ForEach& for_each) {
  const CoveragePredictor predictor(network, options.hearing);
  std::optional<CoveragePredictor> at_present;
  if (!options.down.empty()) {
    at_present.emplace(network, options.hearing, options.down);
  }
  const double reach_km = predictor.reach_m(options.height_m) / 1000;
  CoverageMap map{options.height_m, choose_cell_km(network, options, reach_km)};
  map.cells = cells_in_reach(network, map.cell_km, reach_km);
  for_each(map.cells.size(), [&](std::size_t index) {
    CoverageCell& cell = map.cells[index];
    const Geodetic centre{(cell.south_deg + cell.north_deg) / 2,
                          (cell.west_deg + cell.east_deg) / 2, options.height_m};
    if (std::optional<Prediction> prediction = predictor.at(centre)) {
      std::optional<Prediction> present = at_present ? at_present->at(centre) : prediction;
      cell.lost = !present;
      cell.prediction = std::move(present ? *present : *prediction);
    }
  });
  std::erase_if(map.cells, [](const CoverageCell& cell) { return cell.prediction.chance == 0; });
  return map;
}

std::string coverage_geojson(const CoverageMap& map) {
  std::string out =
      fmt::format(R"({{"type":"FeatureCollection","height_m":{},"cell_km":{},"features":[)",
                  map.height_m, map.cell_km);
  const char* separator = "\n";
  for (const CoverageCell& cell : map.cells) {
    out += separator;
    append_feature(cell, out);
    separator = ",\n";
  }
  return out + "\n]}\n";
}

}  // namespace wam::engine
