#include "sizing/sample.h"

#include <fmt/format.h>
#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/error.h"
#include "geo/geodesy.h"
#include "sim/simulation.h"

namespace wam::sizing {
namespace {

struct Radio {
  double receptions_per_station_s;
  double fewest_hearing;
  double most_hearing;
  double mode_ac_per_s;
  double classic_radar_share;
};
// Low antennas under Mode S radars, and high ones under radars that every aircraft answers in
// Mode A/C.
constexpr Radio kThin{680, 6, 12, 6, 0.15};
constexpr Radio kDense{4000, 30, 60, 10, 1};
constexpr double kUsualAircraftPerStation = 12;
constexpr double kMostAircraft = 200'000;

std::string scenario_text(double density, int aircraft) {
  const auto blend = [density](double Radio::*setting) {
    return kThin.*setting * std::pow(kDense.*setting / kThin.*setting, density);
  };
  return fmt::format(
      "[traffic]\naircraft = {}\n[radio]\nfewest_hearing = {:.0f}\nmost_hearing = {:.0f}\n"
      "mode_ac_per_s = {:.2f}\nclassic_radar_share = {:.2f}\n",
      aircraft, blend(&Radio::fewest_hearing), blend(&Radio::most_hearing),
      blend(&Radio::mode_ac_per_s), blend(&Radio::classic_radar_share));
}

double rate_of(const std::string& scenario, const std::shared_ptr<const sim::Survey>& survey) {
  constexpr double kSeconds = 2;
  const sim::World world(sim::parse_scenario(scenario, "the trial"), 1, kSeconds, survey);
  sim::Simulation simulation(world, {world.default_start_ns()}, kSeconds);
  std::size_t receptions = 0;
  for (sim::Slice slice; simulation.next(slice);) {
    receptions += slice.receptions.size();
  }
  return static_cast<double>(receptions) / kSeconds;
}

}  // namespace

Network middle_of(const Network& network, std::size_t count) {
  std::vector<std::pair<Ecef, Station>> stations;
  Ecef middle = Ecef::Zero();
  for (const Station& station : network.stations) {
    if (station.enabled) {
      middle += stations.emplace_back(to_ecef(station.position), station).first;
    }
  }
  if (stations.empty()) {
    throw Error("the network has no enabled station");
  }
  const auto distance_from = [](const Ecef& place) {
    return [place](const auto& station) { return (station.first - place).squaredNorm(); };
  };
  // The mean of a network that lies in parts may be far from all of them.
  middle /= static_cast<double>(stations.size());
  middle = std::ranges::min_element(stations, {}, distance_from(middle))->first;
  std::ranges::stable_sort(stations, {}, distance_from(middle));
  count = std::min(count, stations.size());

  Network part;
  for (std::size_t i = 0; i < count; ++i) {
    part.stations.push_back(stations[i].second);
  }
  std::ranges::sort(part.stations, {}, &Station::id);
  const auto is_among_them = [&](const auto& site) {
    const auto nearest =
        std::ranges::min_element(stations, {}, distance_from(to_ecef(site.position)));
    return std::cmp_less(nearest - stations.begin(), count);
  };
  std::ranges::copy_if(network.beacons, std::back_inserter(part.beacons), is_among_them);
  std::ranges::copy_if(network.airports, std::back_inserter(part.airports), is_among_them);
  return part;
}

Traffic traffic_for(const Network& network, double receptions_per_s) {
  const auto stations = static_cast<double>(network.stations.size());
  const double density =
      std::clamp(std::log(receptions_per_s / stations / kThin.receptions_per_station_s) /
                     std::log(kDense.receptions_per_station_s / kThin.receptions_per_station_s),
                 0.0, 1.0);
  const auto survey = std::make_shared<const sim::Survey>(sim::Survey{network});
  const auto traffic_of = [&](double aircraft) {
    const auto count = static_cast<int>(std::clamp(aircraft, 1.0, kMostAircraft));
    return Traffic{count, scenario_text(density, count)};
  };
  Traffic traffic = traffic_of(kUsualAircraftPerStation * stations);
  // Garbling and the beacons keep the rate from being in proportion.
  for (int round = 0; round < 3; ++round) {
    traffic = traffic_of(traffic.aircraft * receptions_per_s /
                         std::max(rate_of(traffic.scenario, survey), 1.0));
  }
  return traffic;
}

}  // namespace wam::sizing
