#include "engine/mode_ac/degarbling/ears.h"

#include <gtest/gtest.h>

#include "engine/solving/test_sky.h"

namespace wam::engine {
namespace {

// A hundred stations in a row, 5 km apart, with ids from 1 in the west.
class EarsTest : public testing::Test {
 protected:
  static std::shared_ptr<const Network> row() {
    Network network;
    for (StationId id = 1; id <= 100; ++id) {
      network.stations.push_back({id, "", test_sky::place(5.0 * id, 0, 20)});
    }
    return std::make_shared<const Network>(network);
  }

  void try_at(double east_km) { ears.try_others(to_ecef(test_sky::place(east_km, 0, 900)), sites); }

  void hear_only_at(StationId station) {
    for (int i = 0; i < 50; ++i) {
      ears.on_plot({.hearings = {{sites.index_of(station).value()}}}, sites);
    }
  }

  [[nodiscard]] bool has(StationId station) const {
    return std::ranges::count(ears.all(), station, &Ears::Ear::station) == 1;
  }

  Sites sites{row()};
  Ears ears;
};

TEST_F(EarsTest, ANearStationIsKeptThoughItIsInNoPlot) {
  try_at(0);
  hear_only_at(1);
  try_at(0);
  for (StationId station = 1; station <= Ears::kMost; ++station) {
    EXPECT_TRUE(has(station)) << station;
  }
}

TEST_F(EarsTest, AStationLeftBehindGivesWayUnlessItStillHears) {
  try_at(0);
  hear_only_at(1);
  try_at(400);
  EXPECT_TRUE(has(1));
  EXPECT_FALSE(has(2));
  EXPECT_TRUE(has(80));
}

}  // namespace
}  // namespace wam::engine
