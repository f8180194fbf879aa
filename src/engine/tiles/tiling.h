// Divides the Earth into the areas of the tiles. Each area is all that lies nearest to one centre,
// and the centres are airports and stations, so an approach lies in the middle of an area and an
// edit of the network moves only the borders near it. docs/mode-ac.md gives the method.
#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <span>
#include <vector>

#include "engine/calibration/sites.h"
#include "engine/tick.h"

namespace wam::engine {

class Tiling {
 public:
  using Tiles = boost::container::small_vector<TileId, 8>;  // Each once.

  explicit Tiling(const Network& network);

  [[nodiscard]] TileId tile_at(const Ecef& position) const;
  // Every tile whose area comes within `distance_m`, and near a corner perhaps one more.
  [[nodiscard]] Tiles tiles_near(const Ecef& position, double distance_m) const;

  // A tile is served by the stations that may be among the nearest to an aircraft in its area.
  [[nodiscard]] const Tiles& tiles_served_by(StationIndex station) const {
    return tiles_by_station_.at(station);
  }
  [[nodiscard]] std::span<const StationIndex> stations_of(TileId tile) const {
    return stations_by_tile_.at(tile);
  }

  [[nodiscard]] const TileSet& used() const { return used_; }  // The others have no area.

 private:
  struct Neighbour {
    std::uint32_t centre = 0;
    float apart = 0;  // Between the two directions.
  };
  struct Centre {
    Eigen::Vector3d direction;  // From the middle of the Earth.
    TileId tile = 0;
    std::vector<Neighbour> neighbours;  // The nearest few, by rising distance.
  };

  void offer_centre(const Geodetic& place, double spacing_m, Digest key);
  void list_neighbours();
  void hint_around(const Ecef& station);
  template <class Visit>
  void each_rival(const Centre& own, const Ecef& position, double distance_m, Visit visit) const;
  [[nodiscard]] const Centre& nearest(const Ecef& position) const;

  std::vector<Centre> centres_;
  // By a hash of the place: a centre that is likely to be near. A wrong one only costs time.
  std::array<std::uint16_t, 4096> hints_{};
  TileSet used_;
  std::vector<Tiles> tiles_by_station_;
  std::array<std::vector<StationIndex>, kTileCount> stations_by_tile_;
};

}  // namespace wam::engine
