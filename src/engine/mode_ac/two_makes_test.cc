// journal/bugs/two-makes-misstamp-mode-ac.md
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {
namespace {

// Each station misses one reply in five.
Sky lossy_sky() {
  Sky sky;
  sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
  sky.link = [random = std::mt19937_64(3)](StationId, WallTime) mutable {
    return random() % 5 == 0 ? std::nullopt : std::optional<Duration>(30ms);
  };
  return sky;
}

OldAircraft circling(const Eigen::Vector3d& centre, double radius_km, double km_per_s,
                     Code squawk) {
  const auto path = [=](double s) {
    const double angle = s * km_per_s / radius_km;
    return Eigen::Vector3d(centre +
                           radius_km * Eigen::Vector3d{std::cos(angle), std::sin(angle), 0});
  };
  return {{.path = path}, [squawk](double) { return squawk; }};
}

std::ptrdiff_t wrong_reports_if_misstamped_by(const std::set<StationId>& stations) {
  Sky sky = lossy_sky();
  std::vector<OldAircraft> all;
  for (int i = 0; i < 6; ++i) {
    all.push_back(circling({8.0 * i - 20, 7.0 * (i * 5 % 6) - 18, 800.0 + 500 * i}, 4, 0.1,
                           04211 + 0102 * i));
    interrogate(sky, {&all.back(), 1}, 100ms * (i + 1), 40s);
  }
  for (Reception& one : sky.receptions) {
    one.arrival.ns += stations.contains(one.station) ? 1450 : 0;
  }
  return std::ranges::count_if(publish(sky, 40s).reports, [&](const Report& report) {
    return std::ranges::all_of(all,
                               [&](const auto& one) { return error_m(report, one.flight) > 150; });
  });
}

TEST(KnownBug, StationsThatMisstampModeAcAlikeGiveWrongPositions) {
  ASSERT_EQ(wrong_reports_if_misstamped_by({1}), 0);
  std::ptrdiff_t wrong = 0;
  for (StationId first = 1; first <= 4; ++first) {
    wrong += wrong_reports_if_misstamped_by({first, first + 1, first + 3, first + 4});
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(wrong, 0), "wrong");
}

}  // namespace
}  // namespace wam::engine::test_flights
