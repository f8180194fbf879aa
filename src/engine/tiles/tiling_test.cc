#include "engine/tiles/tiling.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "base/contains.h"

namespace wam::engine {
namespace {

// Stations every 0.4 degrees, across the date line.
Network grid(int side) {
  Network network{.airports = {{"small", {51, 179.5, 0}, 20}, {"hub", {51.2, 179.9, 0}, 60}}};
  for (int row = 0; row < side; ++row) {
    for (int column = 0; column < side; ++column) {
      network.stations.push_back({static_cast<StationId>(network.stations.size() + 1),
                                  "",
                                  {48 + 0.4 * row, std::remainder(176 + 0.6 * column, 360), 0}});
    }
  }
  return network;
}

std::vector<Ecef> places_in(const Network& network) {
  std::mt19937 random(1);
  std::uniform_real_distribution<double> offset_deg(-0.3, 0.3);
  std::vector<Ecef> places;
  for (const Station& station : network.stations) {
    const Geodetic& at = station.position;
    places.push_back(
        to_ecef({at.lat_deg + offset_deg(random), at.lon_deg + offset_deg(random), 9000}));
  }
  return places;
}

TEST(Tiling, TheLargestAirportLiesWellInsideItsArea) {
  const Network network = grid(20);
  EXPECT_THAT(Tiling(network).tiles_near(to_ecef(network.airports[1].position), 70'000),
              testing::SizeIs(1));
}

TEST(Tiling, APlaceIsNearEveryTileThatItsSurroundingsBelongTo) {
  const Network network = grid(20);
  const Tiling tiling(network);
  EXPECT_GT(tiling.used().count(), 8U);
  for (const Ecef& place : places_in(network)) {
    const Tiling::Tiles near = tiling.tiles_near(place, 15'000);
    for (const Eigen::Vector3d& step_m :
         {Eigen::Vector3d(14'900, 0, 0), Eigen::Vector3d(-10'500, 10'500, 0),
          Eigen::Vector3d(-10'500, -10'500, 0)}) {
      EXPECT_TRUE(
          contains(near, tiling.tile_at(place + east_north_up(place).transpose() * step_m)));
    }
  }
}

TEST(Tiling, ATileIsServedByTheStationsAroundEachOfItsAircraft) {
  const Network network = grid(20);
  const Tiling tiling(network);
  for (const Ecef& place : places_in(network)) {
    for (StationIndex station = 0; station < network.stations.size(); ++station) {
      if ((to_ecef(network.stations[station].position) - place).norm() < 75'000) {
        EXPECT_TRUE(contains(tiling.stations_of(tiling.tile_at(place)), station));
      }
    }
  }
}

TEST(Tiling, NewAndDisabledStationsLeaveOtherAreasAsTheyWere) {
  const Network network = grid(20);
  Network edited = network;
  edited.stations.front().enabled = false;
  edited.stations.push_back({999, "", {40, 176, 0}});
  const Tiling before(network);
  const Tiling after(edited);
  EXPECT_EQ(after.used().count(), before.used().count() + 1);
  for (const Ecef& place : places_in(network)) {
    EXPECT_EQ(after.tile_at(place), before.tile_at(place));
  }
}

TEST(Tiling, AreasShareTilesOnceAllAreInUseAndAnEmptyNetworkHasOne) {
  EXPECT_TRUE(Tiling(grid(90)).used().all());
  EXPECT_EQ(Tiling(Network{}).used().count(), 1U);
}

}  // namespace
}  // namespace wam::engine
