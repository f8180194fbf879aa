#include <gtest/gtest.h>

#include "engine/mode_s/test_flights.h"

namespace wam::engine {
namespace {

using namespace test_flights;

// Five stations on low hills, within 30 km.
Sky five_stations(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto within = [&](double most) {
    return most * (std::ldexp(static_cast<double>(random()), -63) - 1);
  };
  std::vector<Geodetic> stations(5);
  for (Geodetic& station : stations) {
    const double east_km = within(30);
    const double north_km = within(30);
    station = test_sky::place(east_km, north_km, 150 + within(100));
  }
  Sky sky(stations);
  sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
  return sky;
}

std::vector<Report> reports_of(const Flight& flight, std::uint64_t seed) {
  Sky sky = five_stations(seed);
  sky.fly(flight, 0s, 20s);
  return sky.run(20s).mode_s.reports;
}

TEST(GroundWatch, ATransmitterOnTheGroundIsNotPutAtTheHeightThatItClaims) {
  int reports = 0;
  for (const auto& [claimed_m, km_per_s] :
       {std::pair{1000.0, 0.0}, {3048.0, 0.0}, {10'668.0, 0.0}, {6000.0, 0.025}}) {
    const Flight flight{.path =
                            [speed = km_per_s](double s) {
                              return Eigen::Vector3d{speed * s, 2, 120};
                            },
                        .height_less_altitude_m = 120 - claimed_m};
    for (std::uint64_t seed = 1; seed <= 30; ++seed) {
      for (const Report& report : reports_of(flight, seed)) {
        ++reports;
        EXPECT_LT(report.height_dm.value_or(0), 4000) << claimed_m << " " << seed;
        EXPECT_LT(error_m(report, flight), 150) << claimed_m << " " << seed;
      }
    }
  }
  EXPECT_GT(reports, 1000);
}

TEST(GroundWatch, AHelicopterThatHoversHasItsHeightWhereTheTimingRulesOutTheGround) {
  const Flight flight{.path = [](double /*s*/) { return Eigen::Vector3d{3, 2, 1500}; }};
  Sky sky;
  sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
  sky.fly(flight, 0s, 20s);
  const std::vector<Report> reports = sky.run(20s).mode_s.reports;
  EXPECT_GE(
      std::ranges::count_if(reports, [](const Report& one) { return one.height_dm.has_value(); }),
      18);
}

}  // namespace
}  // namespace wam::engine
