#include "engine/calibration/sites.h"

#include <gtest/gtest.h>

namespace wam::engine {
namespace {

Sites sites_of(Network network) {
  return Sites(std::make_shared<const Network>(std::move(network)));
}

TEST(Sites, FindsStationsWhateverTheirIds) {
  Network network;
  for (StationId id = 1; id < 4'000'000'000U; id += 1 + id / 16) {
    network.stations.push_back({id, "", {id * 1e-8, 0, 0}});
  }
  const Sites sites = sites_of(network);
  for (StationIndex index = 0; index < sites.size(); ++index) {
    EXPECT_EQ(sites.index_of(network.stations[index].id), index);
  }
  EXPECT_FALSE(sites.index_of(0));
  EXPECT_FALSE(sites.index_of(4'200'000'000U));
  EXPECT_FALSE(sites_of({}).index_of(1));
}

TEST(Sites, StationsAFewMetresApartAreOnePlace) {
  const Sites sites = sites_of({.stations = {{1, "", {0, 179.99995, 10}},
                                             {2, "", {0, 179.99, 10}},
                                             {3, "", {0.0001, -179.99995, 15}}}});
  EXPECT_EQ(sites[0].place, sites[2].place);
  EXPECT_NE(sites[0].place, sites[1].place);
}

TEST(Sites, ASharedSiteGoesByItsFirstEnabledStationAndIsNoChain) {
  constexpr double kSixtyMetres = 0.00054;
  const Sites sites = sites_of({.stations = {{1, "", {0, 0, 10}, false},
                                             {2, "", {0, 0, 10}},
                                             {3, "", {0, kSixtyMetres, 10}},
                                             {4, "", {0, 2 * kSixtyMetres, 10}}}});
  EXPECT_EQ(sites.shared_site(0), 0U);
  EXPECT_EQ(sites.shared_site(1), 2U);
  EXPECT_EQ(sites.shared_site(2), 2U);
  EXPECT_EQ(sites.shared_site(3), 0U);
}

TEST(Sites, AnAirportsRadiusIsAlongTheGround) {
  const Sites sites =
      sites_of({.airports = {{"on", {0, 0, 500}, 50}, {"off", {10, 0, 0}, 50, false}}});
  constexpr double kDegreesPerKm = 1 / 111.319;
  EXPECT_TRUE(sites.near_airport(to_ecef({0, 49.99 * kDegreesPerKm, 12000})));
  EXPECT_FALSE(sites.near_airport(to_ecef({0, 50.01 * kDegreesPerKm, 0})));
  EXPECT_TRUE(sites.near_airport(to_ecef({0, 50.01 * kDegreesPerKm, 0}), 100));
  EXPECT_FALSE(sites.near_airport(to_ecef({10, 0, 0})));
}

TEST(Sites, OnlyAnAirportWithNoLowSiteNearShowsThatTheGroundIsHigh) {
  const Sites sites =
      sites_of({.stations = {{1, "plateau", {40, 0, 1800}},
                             {2, "summit", {44, 0, 1800}},
                             {3, "above a coast", {48, 0, 1800}}},
                .beacons = {{0xBEAC01, "harbour", {48.3, 0, 20}}},
                .airports = {{"", {40.2, 0, 1650}, 30}, {"", {47.8, 0, 1650}, 30}}});
  EXPECT_EQ(sites.ground_m(0), 650);
  EXPECT_LT(sites.ground_m(1), -410);
  EXPECT_LT(sites.ground_m(2), -410);
}

TEST(Sites, AWideAirportIsFoundBeyondANarrowOne) {
  const Sites sites =
      sites_of({.airports = {{"north", {1, 0, 0}, 100}, {"narrow", {0.5, 0, 0}, 1}}});
  EXPECT_TRUE(sites.near_airport(to_ecef({0.1, 0, 0})));
  EXPECT_TRUE(sites.near_airport(to_ecef({1.9, 0, 0})));
  EXPECT_FALSE(sites.near_airport(to_ecef({0, 0, 0})));
  EXPECT_TRUE(sites.near_airport(to_ecef({0, 0, 0}), 11'000));
}

}  // namespace
}  // namespace wam::engine
