#include "sim/world/survey_layout.h"

#include <ranges>

#include "sim/world/layout.h"

namespace wam::sim {
namespace {

using std::views::filter;

// The survey is given, so it is the truth that is a little off.
Place true_place(const World& world, const Geodetic& surveyed, Random& random) {
  const double sigma_m = world.scenario.survey_error_m;
  const Point error{random.normal(sigma_m), random.normal(sigma_m)};
  return world.map.place(world.map.place_of(surveyed).point + error,
                         surveyed.height_m + random.normal(sigma_m));
}

// The larger the radius, the busier. With no airport, flights use a field that is not described.
void add_airfields(World& world, std::vector<Airport> airports, Random& random) {
  std::ranges::stable_sort(airports, std::greater{}, &Airport::radius_km);
  for (const Airport& airport : airports | filter(&Airport::enabled)) {
    world.airfields.push_back({world.map.place_of(airport.position), heading(random.angle()),
                               1.0 / static_cast<double>(1 + world.airfields.size() % 12),
                               airport.radius_km * 1000});
  }
  if (world.airfields.empty()) {
    const Point point = world.map.anywhere(random) / 4;
    world.airfields.push_back({world.map.place(point, world.map.ground_m(point))});
  }
}

void add_site(World& world, const Station& station, Random& random) {
  const Place place = true_place(world, station.position, random);
  Site& site = world.sites.emplace_back(build_site(world, station.id, place.point, random));
  site.place = place;
  site.surveyed = station.position;
  if (station.clock == ClockSource::kGnss) {
    site.clock = ClockKind::kGnss;
  } else if (station.clock == ClockSource::kFree && site.clock != ClockKind::kCounter) {
    site.clock = ClockKind::kCrystal;
  }
  if (const std::optional<Terrain>& terrain = world.map.survey()->terrain) {
    site.viewshed = std::make_shared<const Viewshed>(*terrain, station.position);
    for (Sector& sector : site.sectors) {
      sector.skyline_slope = 0;
    }
  }
}

void add_mast(World& world, const wam::Beacon& beacon, Random& random) {
  Mast mast{beacon.address, true_place(world, beacon.position, random), beacon.position};
  for (std::size_t index = 0; index < world.sites.size(); ++index) {
    const Site& site = world.sites[index];
    if ((mast.place.ecef_m - site.place.ecef_m).norm() <
            radio_horizon_m(world.map, mast.place, site.place) &&
        (!site.viewshed || !site.viewshed->hides(beacon.position))) {
      mast.listeners.push_back(index);
    }
  }
  world.masts.push_back(mast);
}

}  // namespace

void lay_out_survey(World& world, Random& random) {
  const Network& network = world.map.survey()->network;
  add_airfields(world, network.airports, random);
  for (const Station& station : network.stations | filter(&Station::enabled)) {
    add_site(world, station, random);
  }
  for (const wam::Beacon& beacon : network.beacons | filter(&wam::Beacon::enabled)) {
    add_mast(world, beacon, random);
  }
  Scenario& scenario = world.scenario;
  scenario.area_km2 = 4 * world.map.half_size().prod() / 1e6;
  scenario.stations = static_cast<int>(world.sites.size());
  scenario.airports = static_cast<int>(world.airfields.size());
  scenario.corridors = std::min(scenario.corridors, scenario.airports);
  scenario.beacon_share = 1;
}

}  // namespace wam::sim
