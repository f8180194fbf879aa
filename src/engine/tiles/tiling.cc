#include "engine/tiles/tiling.h"

#include <algorithm>
#include <functional>

#include "base/contains.h"
#include "base/serial.h"
#include "geo/maths.h"
#include "geo/nearest.h"

namespace wam::engine {
namespace {

// The least distance from an airport's centre, and from a station's, to any other. Smaller areas
// spread better over nodes, and larger ones repeat less work in their margins (journal/tiles.md).
constexpr double kAirportSpacingM = 150'000;
constexpr double kStationSpacingM = 250'000;

// A station serves aircraft as far away as its neighbour of this rank, within the radio horizon.
constexpr std::size_t kNeighbourRank = 12;
constexpr double kFarthestReachM = 300'000;

// Stations that stand together, as at an airport, are no reason for a shorter reach.
constexpr double kShortestReachM = 60'000;

double reach_m(const Ecef& station, std::span<const std::uint32_t> nearest,
               std::span<const Ecef> all) {
  return nearest.size() <= kNeighbourRank
             ? kFarthestReachM
             : std::clamp((all[nearest.back()] - station).norm(), kShortestReachM, kFarthestReachM);
}

// Of the cube, 131 km wide, that holds `position`.
std::size_t cube_hash(const Ecef& position) {
  constexpr double kPerM = 1.0 / (1 << 17);
  constexpr double kFarthest = 128;
  std::size_t hash = 0;
  for (const double along_m : {position.x(), position.y(), position.z()}) {
    const double along = along_m * kPerM;
    hash = hash * 73 + (std::abs(along) < kFarthest ? static_cast<int>(along + kFarthest) : 0);
  }
  return hash;
}

}  // namespace

// Disabled airports and stations count too, so that maintenance moves no border.
Tiling::Tiling(const Network& network) {
  std::vector<Airport> airports = network.airports;
  std::ranges::stable_sort(airports, std::greater{}, &Airport::radius_km);
  for (const Airport& airport : airports) {
    offer_centre(airport.position, kAirportSpacingM, digest(serial::encode(airport.name)));
  }
  std::vector<Ecef> stations;
  for (const Station& station : network.stations) {
    offer_centre(station.position, kStationSpacingM, digest(serial::encode(station.id)));
    stations.push_back(to_ecef(station.position));
  }
  if (centres_.empty()) {
    offer_centre({}, 0, 0);
  }
  list_neighbours();
  for (const Ecef& station : stations) {
    hint_around(station);
  }
  const auto nearest = nearest_places(stations, kNeighbourRank + 1);
  for (StationIndex index = 0; index < stations.size(); ++index) {
    tiles_by_station_.push_back(
        tiles_near(stations[index], reach_m(stations[index], nearest[index], stations)));
    for (const TileId tile : tiles_by_station_.back()) {
      stations_by_tile_[tile].push_back(index);
    }
  }
}

// The tile follows from `key`, so that it stays the same when other centres come and go. Areas
// share a tile only when none is free.
void Tiling::offer_centre(const Geodetic& place, double spacing_m, Digest key) {
  const Eigen::Vector3d direction = to_ecef({place.lat_deg, place.lon_deg, 0}).normalized();
  if (!centres_.empty() &&
      (nearest(direction).direction - direction).norm() * kMeanEarthRadiusM < spacing_m) {
    return;
  }
  std::size_t tile = key % kTileCount;
  while (used_[tile] && !used_.all()) {
    tile = (tile + 1) % kTileCount;
  }
  used_.set(tile);
  centres_.push_back({direction, static_cast<TileId>(tile)});
}

void Tiling::list_neighbours() {
  constexpr std::size_t kMost = 40;
  std::vector<Ecef> directions(centres_.size());
  std::ranges::transform(centres_, directions.begin(), &Centre::direction);
  const auto nearest = nearest_places(directions, kMost);
  for (std::size_t own = 0; own < centres_.size(); ++own) {
    for (const std::uint32_t other : std::span(nearest[own]).subspan(1)) {
      centres_[own].neighbours.push_back(
          {other, static_cast<float>((directions[other] - directions[own]).norm())});
    }
  }
}

void Tiling::hint_around(const Ecef& station) {
  constexpr double kAroundM = 100'000;
  const Eigen::Matrix3d axes = east_north_up(station);
  for (const auto& [east, north] : {std::pair(-1, -1), {-1, 1}, {1, -1}, {1, 1}, {0, 0}}) {
    const Ecef place = station + kAroundM * (east * axes.row(0) + north * axes.row(1)).transpose();
    const auto centre = static_cast<std::uint16_t>(&nearest(place) - centres_.data());
    hints_[cube_hash(place) % hints_.size()] = centre;
  }
}

// Visits at least each centre whose halfway plane with `own` comes within `distance_m` of
// `position`, or lies before it. Some may be visited twice.
template <class Visit>
void Tiling::each_rival(const Centre& own, const Ecef& position, double distance_m,
                        Visit visit) const {
  constexpr double kRounding = 1e-6;
  const double radius_m = position.norm();
  const double farthest =
      2 * ((position - radius_m * own.direction).norm() + distance_m) / radius_m + kRounding;
  for (const Neighbour neighbour : own.neighbours) {
    if (neighbour.apart > farthest) {
      return;
    }
    visit(centres_[neighbour.centre]);
  }
  if (own.neighbours.size() + 1 < centres_.size()) {
    std::ranges::for_each(centres_, visit);
  }
}

// Of two that are equally near, the first.
const Tiling::Centre& Tiling::nearest(const Ecef& position) const {
  const Centre* best = &centres_[hints_[cube_hash(position) % hints_.size()]];
  double highest = best->direction.dot(position);
  each_rival(*best, position, 0, [&](const Centre& centre) {
    if (const double along = centre.direction.dot(position);
        along > highest || (along == highest && &centre < best)) {
      best = &centre;
      highest = along;
    }
  });
  return *best;
}

TileId Tiling::tile_at(const Ecef& position) const { return nearest(position).tile; }

// Another area lies wholly beyond the plane halfway between its centre and the nearest.
Tiling::Tiles Tiling::tiles_near(const Ecef& position, double distance_m) const {
  const Centre& own = nearest(position);
  Tiles tiles{own.tile};
  each_rival(own, position, distance_m, [&](const Centre& other) {
    const Eigen::Vector3d across = own.direction - other.direction;
    if (maths::square(across.dot(position)) < maths::square(distance_m) * across.squaredNorm() &&
        !contains(tiles, other.tile)) {
      tiles.push_back(other.tile);
    }
  });
  return tiles;
}

}  // namespace wam::engine
