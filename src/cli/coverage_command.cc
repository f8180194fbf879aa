// wam coverage: predicts accuracy and single points of failure from a network description.
#include <spdlog/spdlog.h>
#include <tbb/parallel_for.h>
#include <algorithm>
#include <map>
#include <memory>

#include "commands.h"
#include "engine/coverage/coverage.h"
#include "engine/solving/solver.h"
#include "geo/network_csv.h"
#include "net/output_file.h"

namespace wam::cli {
namespace {

struct Arguments {
  std::filesystem::path folder;
  std::filesystem::path terrain;
  engine::CoverageOptions coverage;
};

void summarise(const engine::CoverageMap& map) {
  constexpr std::size_t kWorstShown = 5;
  double covered_km2 = 0;
  std::map<std::string, double> blinded_km2;
  for (const engine::CoverageCell& cell : map.cells) {
    covered_km2 += cell.area_km2();
    for (const auto& [station, risk] : cell.prediction.station_risks) {
      blinded_km2[fmt::format("station {}", station)] += risk * cell.area_km2();
    }
    for (const auto& [beacon, risk] : cell.prediction.beacon_risks) {
      blinded_km2[fmt::format("beacon {:06X}", beacon)] += risk * cell.area_km2();
    }
  }
  spdlog::info("{:.0f} km2 are covered at {} m, in cells of {} km", covered_km2, map.height_m,
               map.cell_km);
  if (map.cells.empty()) {
    spdlog::warn("nowhere are four calibrated stations in sight; `wam network check` may say why");
  }
  std::vector<std::pair<std::string, double>> worst(blinded_km2.begin(), blinded_km2.end());
  std::ranges::stable_sort(worst, std::greater{}, [](const auto& each) { return each.second; });
  worst.resize(std::min(worst.size(), kWorstShown));
  for (const auto& [what, km2] : worst) {
    spdlog::info("losing {} would blind about {:.0f} km2", what, km2);
  }
}

// CLI::Range lets "nan" through.
CLI::Validator between(double least, double most) {
  return CLI::Range(least, most) & CLI::Validator(
                                       [](const std::string& text) {
                                         const bool nan =
                                             std::isnan(std::strtod(text.c_str(), nullptr));
                                         return std::string(nan ? "not a number" : "");
                                       },
                                       "");
}

}  // namespace

void add_coverage_command(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  engine::CoverageOptions& options = arguments->coverage;
  CLI::App* command = app.add_subcommand(
      "coverage", "Print predicted accuracy, and what one loss would blind, as GeoJSON");
  command
      ->add_option("DIR", arguments->folder,
                   "The folder of stations.csv, beacons.csv and airports.csv")
      ->required();
  command->add_option("--height-m", options.height_m, "The aircraft's height above the ellipsoid")
      ->check(between(-500, 20'000))
      ->capture_default_str();
  command->add_option("--cell-km", options.cell_km, "The side of a cell (default: by the area)")
      ->check(between(0.1, 500));
  command
      ->add_option("--stations-hearing", options.hearing.stations_hearing,
                   "How many of the stations in sight hear a reply")
      ->check(CLI::Range(engine::kFewestArrivals, engine::kMostArrivals))
      ->capture_default_str();
  command
      ->add_option("--timing-ns", options.hearing.timing_sigma_ns,
                   "The standard deviation of a calibrated arrival time")
      ->check(between(1, 1000))
      ->capture_default_str();
  command
      ->add_option("--obstructed", options.hearing.obstructed_share,
                   "The share of paths near the horizon that hills or buildings block")
      ->check(between(0, 1))
      ->capture_default_str();
  command->add_option("--terrain", arguments->terrain,
                      "A GeoTIFF of the ground's height; --obstructed is then 0 by default");
  command->callback([arguments, command] {
    const Network network = read_network(arguments->folder);
    engine::CoverageOptions chosen = arguments->coverage;
    std::optional<Terrain> terrain;
    if (!arguments->terrain.empty()) {
      chosen.hearing.terrain = &terrain.emplace(read_terrain(arguments->terrain, network));
      chosen.hearing.obstructed_share *= command->count("--obstructed") > 0 ? 1 : 0;
    }
    const engine::CoverageMap map = engine::predict_coverage(
        network, chosen,
        [](std::size_t count, const auto& job) { tbb::parallel_for(std::size_t{0}, count, job); });
    net::OutputFile("-").write(engine::coverage_geojson(map));
    summarise(map);
  });
}

}  // namespace wam::cli
