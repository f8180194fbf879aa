#include "engine/calibration/records.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <utility>

#include "engine/solving/limits.h"
#include "engine/solving/propagation.h"

namespace wam::engine {
namespace {

template <class Record, class Key>
Record take(std::vector<Record>& old, Key Record::*key, Key wanted) {
  const auto at = std::ranges::lower_bound(old, wanted, {}, key);
  return at != old.end() && (*at).*key == wanted ? std::move(*at) : Record{};
}

// Returns, for each station, whether its position is new.
std::vector<bool> reconcile_stations(std::vector<StationRecord>& records, const Network& network) {
  std::vector<StationRecord> old = std::exchange(records, {});
  std::vector<bool> moved;
  for (const Station& station : network.stations) {
    StationRecord& record = records.emplace_back(take(old, &StationRecord::id, station.id));
    if (!station.enabled) {
      record = {.delivery = record.delivery};
    }
    moved.push_back(record.position != station.position);
    if (moved.back()) {
      record.errors = {};
      record.integrity = {};
    }
    record.id = station.id;
    record.position = station.position;
    if (!station.enabled) {
      record.clock.refusal = NoArrival::kDisabledStation;
    } else if (record.clock.refusal == NoArrival::kDisabledStation) {
      record.clock = {};
    }
  }
  return moved;
}

double flight_ns(const Geodetic& beacon, const Site& site, Air air) {
  return flight_time_ns((site.position_ecef_m - to_ecef(beacon)).norm(), beacon.height_m,
                        site.height_m, air);
}

void find_neighbours(std::vector<BeaconRecord>& beacons) {
  constexpr std::size_t kNeighbours = 4;
  std::vector<Ecef> places(beacons.size());
  std::ranges::transform(beacons, places.begin(),
                         [](const BeaconRecord& beacon) { return to_ecef(beacon.position); });
  std::vector<std::pair<double, std::uint32_t>> others;
  for (std::uint32_t own = 0; own < beacons.size(); ++own) {
    others.clear();
    for (std::uint32_t other = 0; other < beacons.size(); ++other) {
      if (other != own) {
        others.emplace_back((places[other] - places[own]).squaredNorm(), other);
      }
    }
    const auto nearest = std::span(others).first(std::min(others.size(), kNeighbours));
    std::ranges::partial_sort(others, others.begin() + std::ssize(nearest));
    beacons[own].neighbours.resize(nearest.size());
    std::ranges::copy(std::views::values(nearest), beacons[own].neighbours.begin());
  }
}

}  // namespace

void Measurements::note(StationTime arrival) {
  // Measurements closer than this share an entry, so that the entries span 2 s.
  constexpr Duration kLeastGap = 280ms;
  if (count > 0 && arrival <= times[0]) {
    return;
  }
  if (count < 2 || times[0] - times[1] >= kLeastGap) {
    std::shift_right(times.begin(), times.end(), 1);
    count = std::min<std::uint8_t>(count + 1, times.size());
  }
  times[0] = arrival;
}

void survey(Path& path, const Beacon& beacon, StationIndex station, const Sites& sites, Air air) {
  path.index = station;
  path.flight_ns = flight_ns(beacon.position, sites[station], air);
  path.beyond_horizon = (sites[station].position_ecef_m - to_ecef(beacon.position)).norm() >
                        reach_m(beacon.position.height_m) + reach_m(sites[station].height_m);
}

void change_air(Records& records, const Sites& sites, Air air) {
  constexpr double kTellingNs = 3;
  constexpr double kMostByAirNs = 100;  // All the air on a path of 100 km.
  if (std::exchange(records.air, air) == air) {
    return;
  }
  for (BeaconRecord& beacon : records.beacons) {
    for (Path& path : beacon.cell.paths()) {
      const double old_ns =
          std::exchange(path.flight_ns, flight_ns(beacon.position, sites[path.index], air));
      // A small bias was learned to make up for the old air. A large one is for a wrong survey.
      const bool small =
          std::max<double>(std::abs(path.bias.ns), std::abs(path.bias.rest_ns)) < kMostByAirNs;
      if (std::abs(path.flight_ns - old_ns) > kTellingNs && small) {
        // With no misfit it would be no witness for its beacon, and leave the vote to bad paths.
        path.bias = {.misfit_ns2 = path.bias.misfit_ns2};
      }
    }
  }
}

void reconcile(Records& records, const Sites& sites) {
  const Network& network = sites.network();
  const std::vector<bool> station_moved = reconcile_stations(records.stations, network);

  std::vector<BeaconRecord> old = std::exchange(records.beacons, {});
  for (const Beacon& beacon : network.beacons) {
    BeaconRecord& record = records.beacons.emplace_back(
        beacon.enabled ? take(old, &BeaconRecord::address, beacon.address) : BeaconRecord{});
    std::erase_if(record.cell.paths(), [&](const Path& path) {
      const auto index = sites.index_of(path.station);
      return !index || !network.stations[*index].enabled;
    });
    for (Path& path : record.cell.paths()) {
      const double old_flight_ns =
          flight_ns(record.position, sites[*sites.index_of(path.station)], records.air);
      survey(path, beacon, *sites.index_of(path.station), sites, records.air);
      if (record.position == beacon.position && !station_moved[path.index]) {
        continue;
      }
      if (record.shift_m && !station_moved[path.index]) {
        // Traffic has made up for the old survey already, so the clocks stay where they are.
        path.bias.ns += old_flight_ns - path.flight_ns;
      } else {
        path.bias = {};
        records.stations[path.index].errors.forget_bias();
      }
    }
    if (record.position != beacon.position) {
      record.shift_m.reset();
    }
    record.address = beacon.address;
    record.position = beacon.position;
  }
  find_neighbours(records.beacons);
}

}  // namespace wam::engine
