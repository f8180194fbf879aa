#include "engine/calibration/integrity/fault_isolation.h"

#include <gtest/gtest.h>
#include <random>

#include "engine/solving/test_sky.h"

namespace wam::engine {
namespace {

TEST(FaultIsolation, BlamesNoStationOfAStraightLineForAMirrorImage) {
  std::mt19937_64 random(1);
  std::normal_distribution normal;
  for (int draw = 0; draw < 500; ++draw) {
    const Ecef aircraft = to_ecef(test_sky::place(10 * normal(random), 2 * normal(random), 1000));
    std::vector<Timing> group;
    for (int i = 0; i < 7; ++i) {
      const Geodetic station = test_sky::place(20 * (i - 3), 0.05 * normal(random), 50 + 30 * i);
      group.push_back(
          {.station_ecef_m = to_ecef(station),
           .station_height_m = station.height_m,
           .time_ns = test_sky::true_flight_ns(aircraft, to_ecef(station)) + 15 * normal(random),
           .variance_ns2 = 50 * 50});
    }
    const Isolation found = isolate_faults(group, {1000, 190});
    ASSERT_NE(found.consistency, Consistency::kUnexplained) << draw;
    ASSERT_TRUE(found.agreeing == 0 || found.agreeing == 0x7F) << draw;
  }
}

}  // namespace
}  // namespace wam::engine
