#include "engine/mode_ac/degarbling/detection_rates.h"

#include <gtest/gtest.h>
#include <numeric>

#include "engine/solving/test_sky.h"

namespace wam::engine {
namespace {

// A hundred stations in a row, 5 km apart, with ids from 1 in the west.
class DetectionRatesTest : public testing::Test {
 protected:
  static std::shared_ptr<const Network> row() {
    Network network;
    for (StationId id = 1; id <= 100; ++id) {
      network.stations.push_back({id, "", test_sky::place(5.0 * id, 0, 20)});
    }
    return std::make_shared<const Network>(network);
  }

  void try_at(double east_km) {
    std::vector<StationIndex> stations(sites.size());
    std::iota(stations.begin(), stations.end(), 0);
    rates.try_others(to_ecef(test_sky::place(east_km, 0, 900)), stations, sites);
  }

  void hear_only_at(StationId station) {
    for (int i = 0; i < 50; ++i) {
      rates.on_reply({Leftover{.station = sites.index_of(station).value()}}, sites);
    }
  }

  [[nodiscard]] bool has(StationId station) const {
    return std::ranges::count(rates.all(), station, &DetectionRates::Rate::station) == 1;
  }

  Sites sites{row()};
  DetectionRates rates;
};

TEST_F(DetectionRatesTest, ANearStationIsKeptThoughItIsInNoPlot) {
  try_at(0);
  hear_only_at(1);
  try_at(0);
  for (StationId station = 1; station <= DetectionRates::kMost; ++station) {
    EXPECT_TRUE(has(station)) << station;
  }
}

TEST_F(DetectionRatesTest, AStationLeftBehindGivesWayUnlessItStillHears) {
  try_at(0);
  hear_only_at(1);
  try_at(400);
  EXPECT_TRUE(has(1));
  EXPECT_FALSE(has(2));
  EXPECT_TRUE(has(80));
}

}  // namespace
}  // namespace wam::engine
