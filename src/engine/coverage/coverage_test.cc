#include "engine/coverage/coverage.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <cmath>
#include <numeric>

#include "base/error.h"
#include "geo/test_terrain.h"

namespace wam::engine {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

constexpr HearingModel kOpenCountry{.timing_sigma_ns = 25, .obstructed_share = 0};

// Four stations 22 km north, east, south and west of a point on the equator, and a beacon there.
Network cross(double lon_deg) {
  const auto at = [&](double north, double east) {
    return Geodetic{north, std::remainder(lon_deg + east, 360), 50};
  };
  return {.stations = {{1, "N", at(0.2, 0)},
                       {2, "E", at(0, 0.2)},
                       {3, "S", at(-0.2, 0)},
                       {4, "W", at(0, -0.2)}},
          .beacons = {{0xF00001, "mast", {0, lon_deg, 200}}}};
}

double area_km2(const CoverageMap& map) {
  double sum = 0;
  for (const CoverageCell& cell : map.cells) {
    sum += cell.area_km2();
  }
  return sum;
}

std::optional<Prediction> at_centre(const Network& network) {
  return CoveragePredictor(network, kOpenCountry).at({0, 0, 100});
}

TEST(Coverage, ARidgeHidesAircraftAndBeacons) {
  const Terrain terrain = ridge_terrain();
  const HearingModel model{.timing_sigma_ns = 5, .obstructed_share = 0, .terrain = &terrain};
  Network network = cross(0);
  const CoveragePredictor predictor(network, model);
  EXPECT_TRUE(predictor.at({0.1, -0.33, 1000}));
  EXPECT_FALSE(predictor.at({0.1, 0.33, 1000}));
  EXPECT_TRUE(predictor.at({0.1, 0.33, 1500}));
  network.beacons[0].position.lon_deg = 0.35;
  EXPECT_FALSE(CoveragePredictor(network, model).at({0, 0, 1000}));
}

TEST(Coverage, APlateauSetsTheHorizonAsTheSeaDoesUnlessAnAirportLiesBelow) {
  Network network = cross(0);
  for (Station& station : network.stations) {
    station.position = {3 * station.position.lat_deg, 3 * station.position.lon_deg, 1020};
    station.clock = ClockSource::kGnss;
  }
  EXPECT_TRUE(CoveragePredictor(network, kOpenCountry).at({0, 0, 1300}));
  EXPECT_FALSE(CoveragePredictor(network, kOpenCountry).at({0, 0, 800}));
  network.airports.push_back({"valley", {0, 0, 200}, 30});
  EXPECT_TRUE(CoveragePredictor(network, kOpenCountry).at({0, 0, 800}));
}

TEST(Coverage, NothingIsCoveredUnderAPlateau) {
  Network network = cross(0);
  for (Station& station : network.stations) {
    station.position = {station.position.lat_deg / 3, station.position.lon_deg / 3, 1520};
    station.clock = ClockSource::kGnss;
  }
  EXPECT_TRUE(CoveragePredictor(network, kOpenCountry).at({0, 0, 1700}));
  EXPECT_FALSE(CoveragePredictor(network, kOpenCountry).at({0, 0, 1000}));
}

TEST(Coverage, TheCentreOfACrossHasTheTextbookError) {
  // Two stations on each axis: one station's 7.49 m over the root of 2, and 2.448 of that for 95%.
  EXPECT_NEAR(at_centre(cross(0)).value().error_m, 7.495 / std::sqrt(2) * 2.448, 0.1);
}

TEST(Coverage, WithNothingSpareEverythingIsNeeded) {
  const Prediction prediction = at_centre(cross(0)).value();
  EXPECT_THAT(prediction.station_risks,
              ElementsAre(Pair(1, 1), Pair(2, 1), Pair(3, 1), Pair(4, 1)));
  EXPECT_THAT(prediction.beacon_risks, ElementsAre(Pair(0xF00001, 1)));
}

TEST(Coverage, StationsWithGnssNeedNoBeacon) {
  Network network = cross(0);
  network.beacons.clear();
  EXPECT_FALSE(at_centre(network));
  for (Station& station : network.stations) {
    station.clock = ClockSource::kGnss;
  }
  EXPECT_EQ(at_centre(network).value().error_m, at_centre(cross(0)).value().error_m);
}

TEST(Coverage, ATwinStationCoversOnlyForItsTwin) {
  Network network = cross(0);
  network.stations.push_back({5, "N2", {0.20001, 0, 50}});
  network.beacons.push_back({0xF00002, "spare", {0.05, 0, 200}});
  const Prediction prediction = at_centre(network).value();
  EXPECT_THAT(prediction.station_risks, ElementsAre(Pair(2, 1), Pair(3, 1), Pair(4, 1)));
  EXPECT_THAT(prediction.beacon_risks, IsEmpty());
}

TEST(Coverage, DisabledStationsAndBeaconsDoNotCount) {
  Network network = cross(0);
  network.stations[0].enabled = false;
  EXPECT_FALSE(at_centre(network));
  network = cross(0);
  network.beacons[0].enabled = false;
  EXPECT_FALSE(at_centre(network));
  EXPECT_THAT(predict_coverage({}, {}).cells, IsEmpty());
}

double worst_covered_m(double timing_sigma_ns) {
  const CoverageMap map =
      predict_coverage(cross(0), {.cell_km = 2, .hearing = {.timing_sigma_ns = timing_sigma_ns}});
  const auto error_m = [](const CoverageCell& cell) { return cell.prediction.error_m; };
  return error_m(std::ranges::max(map.cells, {}, error_m));
}

TEST(Coverage, CoveredMeansWithinThePromise) { EXPECT_NEAR(worst_covered_m(40), 147, 3); }

// With no noise all of the error lasts, and far out it lies along a line.
TEST(Coverage, EndsWhereTheEngineWithholdsForLastingError) {
  EXPECT_NEAR(worst_covered_m(18), 1.96 * 37.5, 3);
}

TEST(Coverage, AStationThatIsDownLeavesItsCellsLostAndNoFurtherOneHearsForIt) {
  Network network = cross(0);
  for (StationId id = 5; id <= 24; ++id) {
    network.stations.push_back({id, "", {0.4 * std::sin(id), 0.4 * std::cos(id), 300}});
  }
  const auto covered_without = [&](StationId count) {
    std::vector<StationId> down(count);
    std::iota(down.begin(), down.end(), 1);
    return CoveragePredictor(network, kOpenCountry, down).at({0, 0, 3000}).has_value();
  };
  EXPECT_TRUE(covered_without(3));
  EXPECT_FALSE(covered_without(14));

  const CoverageMap map = predict_coverage(cross(0), {.cell_km = 10, .down = {1}});
  EXPECT_THAT(map.cells, testing::Each(testing::Field(&CoverageCell::lost, true)));
  EXPECT_THAT(coverage_geojson(map), HasSubstr(R"("lost":true)"));
}

TEST(Coverage, ABeaconThatJoinsTwoIslandsIsNeededBetweenThem) {
  const Network network{
      .stations = {{1, "", {0.3, -0.8, 50}},
                   {2, "", {-0.3, -0.8, 50}},
                   {3, "", {0.3, 0.7, 50}},
                   {4, "", {-0.3, 0.7, 50}}},
      .beacons = {{1, "west", {0, -0.7, 99}}, {2, "link", {0, 0, 900}}, {3, "east", {0, 0.7, 99}}}};
  EXPECT_THAT(CoveragePredictor(network, kOpenCountry).at({0, 0, 3000}).value().beacon_risks,
              ElementsAre(Pair(2, 1)));
}

TEST(Coverage, AStationThatAloneHearsTwoBeaconsIsNeededThoughFourOthersAreInSight) {
  const Network network{.stations = {{1, "", {0.3, -1, 0}},
                                     {2, "", {-0.3, -1, 0}},
                                     {3, "", {0.3, 1, 0}},
                                     {4, "", {-0.3, 1, 0}},
                                     {5, "link", {0, 0, 0}}},
                        .beacons = {{1, "west", {0, -0.55, 200}}, {2, "east", {0, 0.55, 200}}}};
  const auto prediction = CoveragePredictor(network, kOpenCountry).at({0.1, 0.2, 3000});
  EXPECT_THAT(prediction.value().station_risks, ElementsAre(Pair(5, 1)));
}

TEST(Coverage, AircraftTieThreeStationsToFourOthersButNotTwo) {
  const std::vector<BeaconPath> paths{{0, 0}, {0, 1}, {0, 2}, {0, 3}, {1, 3}, {1, 4},
                                      {1, 7}, {2, 4}, {2, 5}, {2, 6}, {3, 7}, {3, 8}};
  const Islands islands(9, 4, paths);
  constexpr Loss kLink{Loss::Kind::kBeacon, 1};
  EXPECT_EQ(islands.of(4, kLink), islands.of(0, kLink));
  EXPECT_NE(islands.of(7, kLink), islands.of(0, kLink));
}

TEST(Coverage, StationsOffALineHelpThoughEightOnItAreNearer) {
  Network network = cross(0);
  for (StationId id = 5; id <= 12; ++id) {
    network.stations.push_back({id, "", {0, 0.01 * id - 0.085, 50}});
  }
  const Prediction prediction = at_centre(network).value();
  EXPECT_LT(prediction.error_m, 25);
  EXPECT_THAT(prediction.station_risks, IsEmpty());
}

TEST(Coverage, SkylinesPutLowAircraftAtRiskAndNotHighOnes) {
  Network network = cross(0);
  network.stations.push_back({5, "NE", {0.15, 0.15, 50}});
  const CoveragePredictor predictor(network, {});
  const Prediction low = predictor.at({0, 0, 200}).value();
  EXPECT_LT(low.chance, 1);
  EXPECT_THAT(low.station_risks, testing::Each(Pair(testing::_, testing::Lt(0.75))));
  EXPECT_EQ(low.station_risks.size(), 5U);
  EXPECT_EQ(predictor.at({0, 0, 3000}).value().chance, 1);
  EXPECT_THAT(predictor.at({0, 0, 3000}).value().station_risks, IsEmpty());
}

TEST(Coverage, IsTheSameAcrossLongitude180AndNoCellCrossesIt) {
  const CoverageMap across = predict_coverage(cross(180), {.cell_km = 4});
  const double expected_km2 = area_km2(predict_coverage(cross(0), {.cell_km = 4}));
  EXPECT_NEAR(area_km2(across), expected_km2, 0.02 * expected_km2);
  std::size_t eastern = 0;
  for (const CoverageCell& cell : across.cells) {
    EXPECT_TRUE(-180 <= cell.west_deg && cell.west_deg < cell.east_deg && cell.east_deg <= 180);
    eastern += cell.west_deg > 0 ? 1 : 0;
  }
  EXPECT_EQ(2 * eastern, across.cells.size());
  EXPECT_THAT(coverage_geojson(across),
              HasSubstr(R"("needed_stations":[1,2,3,4],"needed_beacons":["F00001"]}})"));
}

TEST(Coverage, IsTheSameAroundAPole) {
  Network network = cross(0);
  for (Station& station : network.stations) {
    station.position = {89.8, 90.0 * station.id - 180, 50};
  }
  network.beacons[0].position.lat_deg = 90;
  const double expected_km2 = area_km2(predict_coverage(cross(0), {.cell_km = 4}));
  EXPECT_NEAR(area_km2(predict_coverage(network, {.cell_km = 4})), expected_km2,
              0.05 * expected_km2);
}

TEST(Coverage, RefusesTooManyCells) {
  EXPECT_THROW(static_cast<void>(predict_coverage(cross(0), {.cell_km = 0.1})), Error);
}

}  // namespace
}  // namespace wam::engine
