#include "engine/calibration/network_time/islands.h"

#include <algorithm>
#include <cmath>

#include "engine/calibration/order_statistics.h"

namespace wam::engine {
namespace {

// Network time takes its rate from the median clock: at once if it is far off, since 10 ppm is 1 m
// in 100 km, and otherwise so gently that successive tables agree to a nanosecond.
constexpr double kFarOffRate = 5e-6;
constexpr double kMostSteering = 5e-9;

double median_rate(const Records& records, const Island& island) {
  std::vector<double> rates;
  rates.reserve(island.stations.size());
  for (const StationIndex station : island.stations) {
    rates.push_back(records.stations[station].adjusted->map.rate);
  }
  return median(rates);
}

}  // namespace

void Island::take_in(const Island& other) {
  stations.insert(stations.end(), other.stations.begin(), other.stations.end());
  beacons.insert(beacons.end(), other.beacons.begin(), other.beacons.end());
}

void number_islands(std::vector<Island>& islands, Records& records) {
  std::ranges::stable_sort(islands, std::greater{},
                           [](const Island& island) { return island.stations.size(); });
  for (IslandId id = 0; id < islands.size(); ++id) {
    for (const StationIndex station : islands[id].stations) {
      records.stations[station].adjusted->island = id;
    }
  }
}

void shift(Records& records, const Island& island, NetworkTime now, double ns, double rate) {
  const auto move = [&](auto& map) {
    map.fraction_ns += ns + rate * map.ns_after(now, map.from);
    map.rate += rate * (1 + map.rate);
  };
  for (const StationIndex station : island.stations) {
    move(records.stations[station].adjusted->map);
  }
  for (const std::size_t beacon : island.beacons) {
    move(records.beacons[beacon].to_network);
  }
}

void keep_smooth(Records& records, const Island& island,
                 std::span<const std::optional<AdjustedClock>> previous, NetworkTime now) {
  std::vector<double> moves_ns;
  std::vector<double> rates;
  for (const StationIndex station : island.stations) {
    if (const auto& before = previous[station]) {
      const auto& map = records.stations[station].adjusted->map;
      moves_ns.push_back(before->map.ns_after(now, map.from) - map.ns_after(now, map.from));
      rates.push_back(before->map.rate - map.rate);
    }
  }
  if (moves_ns.empty()) {
    shift(records, island, now, 0, -median_rate(records, island));
  } else {
    shift(records, island, now, median(moves_ns), median(rates));
  }
}

void steer(Records& records, std::span<const Island> islands, NetworkTime now) {
  // All follow the largest, so that those which have just parted go on at one rate.
  double gently = 0;
  for (const Island& island : islands) {
    const double off = median_rate(records, island);
    if (&island == &islands.front()) {
      gently = std::clamp(off / 100, -kMostSteering, kMostSteering);
    }
    const bool at_once = &island == &islands.front() && std::abs(off) > kFarOffRate;
    shift(records, island, now, 0, at_once ? -off : -gently);
  }
}

}  // namespace wam::engine
