// All that stands still during a run, as it really is. `network` is what the operator believes.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "geo/network.h"
#include "geo/viewshed.h"
#include "sim/scenario.h"
#include "sim/world/map.h"
#include "sim/world/weather.h"

namespace wam::sim {

struct Airfield {
  Place place;
  Point runway = Point::UnitX();  // The direction of landing and take-off.
  double weight = 1;              // Its share of traffic, relative to the largest.
  double radius_m = 0;
};

// What a station's surroundings do to signals from one direction.
struct Sector {
  float gain_db = 0;
  float skyline_slope = 0;  // Terrain hides what lies below this tangent of elevation.
  float echo_ns = 0;        // Standing multipath.
};

// An antenna that is carried away from its place, at a steady speed.
struct Move {
  double start_s = kForever;
  double length_s = 1;
  Eigen::Vector3d by_ecef_m = Eigen::Vector3d::Zero();

  [[nodiscard]] Eigen::Vector3d at(double time_s) const {
    return by_ecef_m * std::clamp((time_s - start_s) / length_s, 0.0, 1.0);
  }
};

// A delay that sets in at a station: on the path from one beacon, or else on all from an arc.
struct Detour {
  double start_s = kForever;
  double late_s = 0;
  std::optional<Address> beacon;
  Point towards = Point::UnitX();
  double half_arc = kPi;
  double ceiling_slope = kForever;  // Paths that rise more steeply clear the reflector.
};

enum class ClockKind : std::uint8_t { kDisciplined, kCrystal, kCounter, kGnss };

struct Site {
  StationId id = 0;
  Place place;
  Geodetic surveyed;
  std::array<Sector, 24> sectors;
  double noise_ns = 0;  // For a strong signal.
  ClockKind clock = ClockKind::kDisciplined;
  std::array<double, 3> frame_stamp_s{};  // How late it stamps Mode A/C, short and long frames.
  double level_stamp_s_per_db = 0;        // How much later it stamps a weaker signal.
  double untimed_share = 0;  // Of frames, those that untimed ones follow on its Beast port.
  std::size_t backhaul = 0;
  bool stowaway = false;  // A second receiver that sends under another station's id.
  // Of one that was added to the map's own sites: the nearest of those.
  std::optional<std::size_t> host;
  bool on_hosts_mast = false;
  Move move;
  Detour detour;
  std::shared_ptr<const Viewshed> viewshed;  // Only with a model of the terrain.
};

struct Mast {
  Address address = 0;
  Place place;
  Geodetic surveyed;
  std::vector<std::size_t> listeners;  // Indices of sites.
  Move move;
};

struct Radar {
  Place place;
  double turn_s = 0;
  double first_turn_s = 0;  // When the beam points along the map's x axis.
  double pulse_gap_s = 0;
  std::uint8_t interrogator = 0;
  bool classic = false;  // Asks in Mode A/C only, so Mode S aircraft answer in kind.
};

struct Corridor {
  Point entry;
  Point exit;
  double half_width_m = 0;
  double ceiling_m = 0;
};

// Where the scenario's interference strikes.
struct Disc {
  Point centre = Point::Zero();
  double radius_m = 0;
  Point drag = Point::UnitX();  // The way that spoofed positions go.

  [[nodiscard]] bool holds(const Point& point) const { return (point - centre).norm() < radius_m; }
};

struct Fault {
  FaultKind kind = FaultKind::kDropout;
  std::size_t victim = 0;  // The index of a mast if strikes_beacon(kind), otherwise of a site.
  double start_s = 0;
  double end_s = kForever;
  double size = 0;  // Seconds for steps and delays, a ratio for rates, metres for surveys, and
                    // frames a second for jabber.
};

constexpr bool strikes_beacon(FaultKind kind) {
  return kind == FaultKind::kBeaconOutage || kind == FaultKind::kIsland ||
         kind == FaultKind::kMisplacedBeacon || kind == FaultKind::kBeaconInFeet ||
         kind == FaultKind::kMovingBeacon;
}

struct World {
  // The same scenario and seed give the same world; a longer run only adds later faults.
  World(Scenario chosen, std::uint64_t chosen_seed, double seconds,
        std::shared_ptr<const Survey> survey = nullptr);

  // A time in January 2027. One seed in three crosses UTC midnight within its first minute.
  [[nodiscard]] std::int64_t default_start_ns() const;
  [[nodiscard]] Network network() const;

  Scenario scenario;
  std::uint64_t seed;
  Map map;
  Weather weather;
  std::vector<Airfield> airfields;  // The largest first.
  std::vector<Corridor> corridors;
  std::vector<Site> sites;
  std::vector<Mast> masts;
  std::vector<Radar> radars;
  Disc interfered;
  std::vector<Fault> faults;  // By start.
};

// The indices of the `count` things nearest to `point`, nearest first.
template <class Thing>
std::vector<std::size_t> nearest(const std::vector<Thing>& things, const Point& point,
                                 std::size_t count) {
  std::vector<std::pair<double, std::size_t>> ranked;
  ranked.reserve(things.size());
  for (const Thing& thing : things) {
    ranked.emplace_back((thing.place.point - point).squaredNorm(), ranked.size());
  }
  std::vector<std::size_t> indices(std::min(count, things.size()));
  std::ranges::partial_sort(ranked, ranked.begin() + std::ssize(indices));
  for (std::size_t i = 0; i < indices.size(); ++i) {
    indices[i] = ranked[i].second;
  }
  return indices;
}

}  // namespace wam::sim
