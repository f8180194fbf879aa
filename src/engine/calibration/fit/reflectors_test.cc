// A strong echo is taken off where it is, whatever its edges, and is blamed on no other site.
#include <gmock/gmock.h>

#include <numbers>

#include "engine/calibration/test_network.h"

namespace wam::engine {
namespace {

constexpr std::size_t kVictim = 5;
constexpr double kLateNs = 1200;
constexpr double kRadiansInADegree = std::numbers::pi / 180;

// Its one beacon lies to the south-west. Angles go round from east through north.
GridNetwork with_a_reflector(double from_deg, double to_deg) {
  GridNetwork grid({.columns = 3, .rows = 3, .beacon_range_km = 120, .replies_per_tick = 1});
  grid.stations[kVictim].position = grid.described.stations[kVictim].position =
      GridNetwork::place(1.3, 1.2, 200);
  const Geodetic site = grid.stations[kVictim].position;
  grid.stations[kVictim].echo_ns = [=](const Geodetic& sender) {
    const double deg =
        180 + std::atan2(site.lat_deg - sender.lat_deg, site.lon_deg - sender.lon_deg) /
                  kRadiansInADegree;
    return deg > from_deg && deg < to_deg ? kLateNs : 0;
  };
  return grid;
}

Echo echo_from(const GridNetwork& grid, double deg) {
  const Geodetic& site = grid.stations[kVictim].position;
  return grid.context->clocks().echo_towards(
      kVictim, to_ecef({site.lat_deg + 0.2 * std::sin(deg * kRadiansInADegree),
                        site.lon_deg + 0.2 * std::cos(deg * kRadiansInADegree), 5000}));
}

TEST(Reflector, ItsStationCountsForLittleInASectorThatHasAnEdge) {
  GridNetwork grid = with_a_reflector(36, 144);
  grid.run(90s);
  for (const double deg : {54, 85, 126}) {
    EXPECT_NEAR(echo_from(grid, deg).late_ns, kLateNs, 40) << deg;
    EXPECT_LT(echo_from(grid, deg).sigma_ns, 40) << deg;
  }
  for (const double deg : {36, 144}) {
    EXPECT_GT(echo_from(grid, deg).sigma_ns, 0.9 * kLateNs) << deg;
  }
  EXPECT_NEAR(echo_from(grid, 235).late_ns, 0, 40);
  EXPECT_THAT(grid.named(), ::testing::IsEmpty());
}

TEST(Reflector, OneThatCoversTheBeaconMakesTheOtherDirectionsEarly) {
  GridNetwork grid = with_a_reflector(160, 290);
  grid.run(90s);
  const double clock_ns = to_ns(std::get<Arrival>(grid.probe(kVictim)).time() -
                                std::get<Arrival>(grid.probe(4)).time());
  for (const double deg : {20, 54, 100, 126, 200, 235, 325}) {
    const double late_ns = clock_ns + (deg > 160 && deg < 290 ? kLateNs : 0);
    EXPECT_NEAR(echo_from(grid, deg).late_ns, late_ns, 80) << deg;
  }
  EXPECT_THAT(grid.named(), ::testing::IsEmpty());
}

}  // namespace
}  // namespace wam::engine
