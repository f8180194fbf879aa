#include "sim/world/world.h"

#include <fmt/core.h>
#include <algorithm>

#include "sim/world/faults.h"
#include "sim/world/layout.h"

namespace wam::sim {
namespace {

// The user's own rows, with the places that faults have given them, and any site that a fault
// added.
template <class Row>
std::vector<Row> as_described(const std::vector<Row>& flown, std::vector<Row> rows,
                              std::uint32_t Row::*key) {
  for (const Row& each : flown) {
    if (const auto row = std::ranges::lower_bound(rows, each.*key, {}, key);
        row != rows.end() && (*row).*key == each.*key) {
      row->position = each.position;
      row->enabled = true;
    } else {
      rows.insert(row, each);
    }
  }
  return rows;
}

}  // namespace

World::World(Scenario chosen, std::uint64_t chosen_seed, double seconds,
             std::shared_ptr<const Survey> survey)
    : scenario(std::move(chosen)),
      seed(chosen_seed),
      map(seed, scenario.area_km2, std::move(survey)),
      weather(seed, map, scenario.storm) {
  lay_out(*this);
  plant_faults(*this, seconds);
  map.widen(1000 * scenario.outside_km);
}

std::int64_t World::default_start_ns() const {
  constexpr double kMidnightS = 1'800'057'600;
  Random random(seed, Stream::kStart);
  const double before_s =
      random.chance(1.0 / 3) ? random.uniform(15, 50) : random.uniform(3600, 50'000);
  return std::llround((kMidnightS - before_s) * 1e3) * 1'000'000;
}

Network World::network() const {
  Network network;
  for (const Site& site : sites) {
    if (!site.stowaway) {
      const auto clock = site.clock == ClockKind::kGnss ? ClockSource::kGnss : ClockSource::kFree;
      network.stations.push_back({site.id, fmt::format("station-{}", site.id), site.surveyed, true,
                                  scenario.declare_clocks != 0 ? clock : ClockSource::kBeacon});
    }
  }
  for (const Mast& mast : masts) {
    network.beacons.push_back(
        {mast.address, fmt::format("beacon-{}", network.beacons.size() + 1), mast.surveyed});
  }
  for (const Airfield& airfield : airfields) {
    network.airports.push_back({fmt::format("airport-{}", network.airports.size() + 1),
                                airfield.place.geodetic, airfield.radius_m / 1000});
  }
  if (const Survey* survey = map.survey()) {
    network.stations = as_described(network.stations, survey->network.stations, &Station::id);
    network.beacons = as_described(network.beacons, survey->network.beacons, &Beacon::address);
    network.airports = survey->network.airports;
  }
  return network;
}

}  // namespace wam::sim
