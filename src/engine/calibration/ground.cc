#include "engine/calibration/ground.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <map>

#include "engine/solving/solver.h"
#include "geo/geodesy.h"

namespace wam::engine {
namespace {

// A station looks at the sites in its own cube of space, and in those that touch it.
constexpr double kCubeM = 50'000;
constexpr double kDeepestValleyM = 1000;  // Below the lowest site.

using Cube = std::array<int, 3>;

// Stations and beacons may all be on summits. Only an airport shows that the land between is high.
struct Land {
  double lowest_site_m = std::numeric_limits<double>::max();
  bool has_airport = false;

  void add(const Land& other) {
    lowest_site_m = std::min(lowest_site_m, other.lowest_site_m);
    has_airport = has_airport || other.has_airport;
  }
};

Cube cube_of(const Geodetic& site) {
  const Eigen::Array3i cube = (to_ecef(site).array() / kCubeM).floor().cast<int>();
  return {cube.x(), cube.y(), cube.z()};
}

Land around(const Cube& middle, const std::map<Cube, Land>& cubes) {
  Land land;
  for (int i = 0; i < 27; ++i) {
    const Cube cube{middle[0] + i % 3 - 1, middle[1] + i / 3 % 3 - 1, middle[2] + i / 9 - 1};
    if (const auto found = cubes.find(cube); found != cubes.end()) {
      land.add(found->second);
    }
  }
  return land;
}

}  // namespace

std::vector<float> lowest_ground_m(const Network& network) {
  std::map<Cube, Land> cubes;
  const auto add = [&](const auto& sites, bool are_airports) {
    for (const auto& site : sites) {
      cubes[cube_of(site.position)].add({site.position.height_m, are_airports});
    }
  };
  add(network.stations, false);
  add(network.beacons, false);
  add(network.airports, true);
  std::vector<float> ground_m;
  for (const Station& station : network.stations) {
    const Land land = around(cube_of(station.position), cubes);
    ground_m.push_back(static_cast<float>(
        land.has_airport ? std::max(kLowestM, land.lowest_site_m - kDeepestValleyM) : kLowestM));
  }
  return ground_m;
}

}  // namespace wam::engine
