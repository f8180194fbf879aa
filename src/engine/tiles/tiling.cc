#include "engine/tiles/tiling.h"

#include <algorithm>
#include <functional>

#include "base/contains.h"
#include "base/serial.h"
#include "geo/maths.h"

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

double reach_m(const Ecef& station, std::span<const Ecef> all) {
  std::vector<double> distances_m2;
  for (const Ecef& other : all) {
    if (const double m2 = (other - station).squaredNorm(); m2 < maths::square(kFarthestReachM)) {
      distances_m2.push_back(m2);
    }
  }
  if (distances_m2.size() <= kNeighbourRank) {
    return kFarthestReachM;
  }
  std::ranges::nth_element(distances_m2, distances_m2.begin() + kNeighbourRank);
  return std::max(std::sqrt(distances_m2[kNeighbourRank]), kShortestReachM);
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
  for (StationIndex index = 0; index < stations.size(); ++index) {
    tiles_by_station_.push_back(tiles_near(stations[index], reach_m(stations[index], stations)));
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

const Tiling::Centre& Tiling::nearest(const Ecef& position) const {
  const Centre* best = &centres_.front();
  double highest = best->direction.dot(position);
  for (const Centre& centre : centres_) {
    if (const double along = centre.direction.dot(position); along > highest) {
      best = &centre;
      highest = along;
    }
  }
  return *best;
}

TileId Tiling::tile_at(const Ecef& position) const { return nearest(position).tile; }

// Another area lies wholly beyond the plane halfway between its centre and the nearest.
Tiling::Tiles Tiling::tiles_near(const Ecef& position, double distance_m) const {
  const Centre& own = nearest(position);
  Tiles tiles{own.tile};
  for (const Centre& other : centres_) {
    const Eigen::Vector3d across = own.direction - other.direction;
    if (maths::square(across.dot(position)) < maths::square(distance_m) * across.squaredNorm() &&
        !contains(tiles, other.tile)) {
      tiles.push_back(other.tile);
    }
  }
  return tiles;
}

}  // namespace wam::engine
