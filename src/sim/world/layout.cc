#include "sim/world/layout.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>

#include "sim/world/added_receivers.h"
#include "sim/world/survey_layout.h"

namespace wam::sim {
namespace {

constexpr double kAirportStationShare = 0.2;
constexpr std::size_t kMostListeners = 12;
constexpr int kStationsPerBackhaul = 8;
constexpr double kKm2PerRadar = 10'000;
constexpr std::size_t kFewestRadars = 8;
constexpr double kCorridorLengthM = 60'000;

// The best of `tries` draws at keeping clear of the others: uneven, but without large holes.
template <class Thing, class Draw>
Point spread(const std::vector<Thing>& others, int tries, Draw draw) {
  Point best = Point::Zero();
  double best_m2 = -1;
  for (int i = 0; i < tries; ++i) {
    const Point point = draw();
    double clear_m2 = kForever;
    for (const Thing& other : others) {
      clear_m2 = std::min(clear_m2, (other.place.point - point).squaredNorm());
    }
    if (clear_m2 > best_m2) {
      best = point;
      best_m2 = clear_m2;
    }
  }
  return best;
}

Geodetic survey(const World& world, const Place& place, Random& random) {
  const double sigma_m = world.scenario.survey_error_m;
  const Point error{random.normal(sigma_m), random.normal(sigma_m)};
  return world.map.place(place.point + error, place.geodetic.height_m + random.normal(sigma_m))
      .geodetic;
}

void add_airfields(World& world, Random& random) {
  const Map& map = world.map;
  for (int rank = 0; rank < world.scenario.airports; ++rank) {
    const double inside = rank < world.scenario.hubs ? 0.6 : 0.85;
    const Point point = spread(world.airfields, 4, [&] {
      Point drawn = map.on_land(random);
      while ((drawn.cwiseAbs().array() > inside * map.half_size().array()).any()) {
        drawn = map.on_land(random);
      }
      return drawn;
    });
    // Sizes follow Zipf's law within each dozen, so a continent has many hubs.
    const double weight = 1.0 / std::max(1, 2 + rank % 12 - world.scenario.hubs);
    world.airfields.push_back({map.place(point, map.ground_m(point)), heading(random.angle()),
                               weight, std::round(15 + 35 * std::sqrt(weight)) * 1000});
  }
}

// It leads to the airport from the side with most room, all inside the terminal area.
Corridor build_corridor(Airfield& hub) {
  hub.runway = hub.place.point.normalized();
  hub.radius_m = kCorridorLengthM + 10'000;
  const Point exit = hub.place.point - hub.runway * 5000;
  return {exit - hub.runway * kCorridorLengthM, exit, 6000, hub.place.geodetic.height_m + 4500};
}

const Airfield& busy_airfield(const World& world, Random& random) {
  while (true) {
    const Airfield& airfield = random.pick(world.airfields);
    if (random.chance(std::sqrt(airfield.weight))) {
      return airfield;
    }
  }
}

void add_sites(World& world, Random& random) {
  const auto near_airport = [&] {
    const Point centre = busy_airfield(world, random).place.point;
    while (true) {
      const Point way = heading(random.angle());
      Point point = centre + way * random.log_uniform(1500, 25'000);
      if (world.map.inland_m(point) > -2000) {  // A pier or a rock will do.
        return point;
      }
    }
  };
  StationId id = 0;
  for (int i = 0; i < world.scenario.stations; ++i) {
    id += random.chance(0.1) ? 2 + random.below(5) : 1;
    const Point point = i < kAirportStationShare * world.scenario.stations
                            ? near_airport()
                            : spread(world.sites, 5, [&] { return world.map.on_land(random); });
    world.sites.push_back(build_site(world, id, point, random));
  }
}

void add_backhauls(World& world) {
  const auto hubs = std::max(2, world.scenario.stations / kStationsPerBackhaul);
  const std::vector<Site> exchanges(world.sites.end() - hubs, world.sites.end());
  for (Site& site : world.sites) {
    site.backhaul = nearest(exchanges, site.place.point, 1).front();
  }
}

// Adds beacons until each station hears one, most hear two, and their chains join all stations.
class BeaconPlanner {
 public:
  BeaconPlanner(World& world, Random& random)
      : world_(world), random_(random), heard_(world.sites.size()), islands_(heard_.size()) {}

  void plan() {
    while (true) {
      const auto neediest = std::ranges::min_element(heard_);
      if (*neediest > 0 && hearings_ >= world_.scenario.beacons_per_station * heard_.size()) {
        break;
      }
      const auto site = static_cast<std::size_t>(neediest - heard_.begin());
      add_mast(point_of(site) + heading(random_.angle()) * 8000, {site});
    }
    while (const auto gap = narrowest_gap()) {
      add_mast((point_of(gap->front()) + point_of(gap->back())) / 2, *gap);
    }
  }

 private:
  using Sites = std::vector<std::size_t>;

  [[nodiscard]] const Point& point_of(std::size_t site) const {
    return world_.sites[site].place.point;
  }

  [[nodiscard]] bool in_sight(const Place& place, std::size_t site) const {
    return (place.point - point_of(site)).norm() <
           radio_horizon_m(world_.map, place, world_.sites[site].place);
  }

  // The mast is raised until it sees the stations that it is built for.
  void add_mast(const Point& point, const Sites& served) {
    Place place = world_.map.place(point, world_.map.ground_m(point) + random_.uniform(60, 350));
    while (!std::ranges::all_of(served, [&](std::size_t site) { return in_sight(place, site); })) {
      place = world_.map.place(point, place.geodetic.height_m + 50);
    }
    Sites listeners = served;
    const auto has_beacon = [&](std::size_t site) { return heard_[site] > 0; };
    for (const std::size_t site : nearest(world_.sites, point, kMostListeners + 3)) {
      if (world_.scenario.beacons_per_station == 1 && has_beacon(site) &&
          std::ranges::any_of(listeners, has_beacon)) {
        continue;
      }
      if (listeners.size() < kMostListeners && std::ranges::count(served, site) == 0 &&
          in_sight(place, site) && random_.chance(0.85)) {
        listeners.push_back(site);
      }
    }
    for (const std::size_t site : listeners) {
      ++heard_[site];
      ++hearings_;
      islands_.union_set(listeners.front(), site);
    }
    const auto address = static_cast<Address>(kFirstBeaconAddress + 7 * world_.masts.size());
    world_.masts.push_back({address, place, survey(world_, place, random_), listeners});
  }

  // The closest two stations that no chain of beacons joins.
  std::optional<Sites> narrowest_gap() {
    std::optional<Sites> gap;
    double least_m2 = kForever;
    for (std::size_t a = 0; a < heard_.size(); ++a) {
      for (std::size_t b = 0; b < a; ++b) {
        const double m2 = (point_of(a) - point_of(b)).squaredNorm();
        if (m2 < least_m2 && islands_.find_set(a) != islands_.find_set(b)) {
          least_m2 = m2;
          gap = {a, b};
        }
      }
    }
    return gap;
  }

  World& world_;
  Random& random_;
  std::vector<int> heard_;  // Beacons heard, by site.
  std::size_t hearings_ = 0;
  boost::disjoint_sets_with_storage<> islands_;
};

void add_radars(World& world, Random& random) {
  const auto count =
      std::max(kFewestRadars, static_cast<std::size_t>(world.scenario.area_km2 / kKm2PerRadar));
  double classic_owed = random.unit();
  for (std::size_t i = 0; i < count; ++i) {
    const Point point = spread(world.radars, 4, [&] { return world.map.on_land(random); });
    classic_owed += world.scenario.classic_radar_share;
    const bool classic = classic_owed >= 1;
    classic_owed -= classic ? 1 : 0;
    world.radars.push_back({.place = world.map.place(point, world.map.ground_m(point) + 30),
                            .turn_s = random.uniform(3.8, 6),
                            .first_turn_s = random.uniform(0, 6),
                            .pulse_gap_s = random.uniform(2.3e-3, 5e-3),
                            .interrogator = static_cast<std::uint8_t>(1 + random.below(15)),
                            .classic = classic});
  }
}

ClockKind choose_clock(const Scenario& scenario, double draw) {
  if (draw >= 1 - scenario.gnss_share) {
    return ClockKind::kGnss;
  }
  if (draw < scenario.counter_share) {
    return ClockKind::kCounter;
  }
  return draw < scenario.counter_share + scenario.crystal_share ? ClockKind::kCrystal
                                                                : ClockKind::kDisciplined;
}

Disc interfered_area(const World& world) {
  Random random(world.seed, Stream::kSatellites);
  Disc area{.centre = random.pick(world.sites).place.point, .drag = heading(random.angle())};
  const auto count = static_cast<std::size_t>(
      std::lround(world.scenario.interference.station_share * world.scenario.stations));
  for (const std::size_t site : nearest(world.sites, area.centre, count)) {
    area.radius_m = (world.sites[site].place.point - area.centre).norm() + 1;
  }
  return area;
}

}  // namespace

Site build_site(const World& world, StationId id, const Point& point, Random& random) {
  Site site{.id = id,
            .place = world.map.place(point, world.map.ground_m(point) + random.uniform(10, 90)),
            .noise_ns = random.uniform(10, 21),
            .clock = choose_clock(world.scenario, random.unit())};
  site.surveyed = survey(world, site.place, random);
  const double antenna_db = random.normal(1.5);
  for (Sector& sector : site.sectors) {
    const double skyline_deg = random.chance(0.12) ? random.uniform(0.3, 2.5) : -1;
    sector = {.gain_db = static_cast<float>(antenna_db + random.normal(3)),
              .skyline_slope = static_cast<float>(skyline_deg * kRadiansPerDegree)};
  }
  if (random.chance(world.scenario.standing_multipath_share)) {
    const double echo_ns = world.scenario.standing_multipath_ns * random.uniform(0.25, 1);
    const std::size_t first = random.below(site.sectors.size());
    for (std::size_t i = 2 + random.below(3); i > 0; --i) {
      site.sectors.at((first + i) % site.sectors.size()).echo_ns = static_cast<float>(echo_ns);
    }
  }
  return site;
}

double radio_horizon_m(const Map& map, const Place& a, const Place& b) {
  const auto reach_m = [&](const Place& place) {
    return 4120 * std::sqrt(std::max(0.0, place.geodetic.height_m - map.sea_level_m()));
  };
  return reach_m(a) + reach_m(b);
}

void lay_out(World& world) {
  Random random(world.seed, Stream::kLayout);
  const bool is_surveyed = world.map.survey() != nullptr;
  (is_surveyed ? lay_out_survey : add_airfields)(world, random);
  for (int i = 0; i < world.scenario.corridors && world.scenario.corridor_aircraft > 0; ++i) {
    world.corridors.push_back(build_corridor(world.airfields[i]));
  }
  if (!is_surveyed) {
    add_sites(world, random);
    BeaconPlanner(world, random).plan();
  }
  add_backhauls(world);
  add_radars(world, random);
  world.masts.resize(
      std::lround(world.scenario.beacon_share * static_cast<double>(world.masts.size())));
  world.interfered = interfered_area(world);
  if (!is_surveyed) {
    add_receivers(world);
  }
}

}  // namespace wam::sim
