#include <gtest/gtest.h>

#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {
namespace {

TEST(Cadence, ASlowModeAcAircraftJustOutsideAnAirportIsEnRoute) {
  std::vector<Geodetic> stations;
  stations.reserve(7);
  for (int i = 0; i < 7; ++i) {
    stations.push_back(
        test_sky::place(30 + 15 * std::cos(0.9 * i), 15 * std::sin(0.9 * i), 50 * i));
  }
  Sky sky(stations);
  sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
  interrogate(sky, std::array{straight({30.45, -1, 2000}, {0, 0.05, 0}, 04321)}, 100ms, 40s);
  const std::size_t reports = publish(sky, 40s).reports.size();
  EXPECT_GE(reports, 7U);
  EXPECT_LE(reports, 10U);
}

}  // namespace
}  // namespace wam::engine::test_flights
