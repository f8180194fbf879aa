#include <gtest/gtest.h>

#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {
namespace {

constexpr Duration kTurnsAt = 20s;
constexpr Duration kLength = 32s;

// It flies north, and then pulls 2 g to the east.
Flight turning() {
  return {.path = [](double s) {
    const double pulled_s = std::max(0.0, s - to_seconds(kTurnsAt));
    return Eigen::Vector3d{0.01 * pulled_s * pulled_s, 0.25 * s - 4, 5300};
  }};
}

// From the turn on, only four stations to the west hear it, which give little more than a bearing.
Sky sky_with_gap(Duration gap) {
  std::vector<Geodetic> stations = eight_stations();
  stations.insert(stations.end(), {test_sky::place(-85, -13, 0), test_sky::place(-24, -3, 300),
                                   test_sky::place(-60, -40, 300), test_sky::place(-48, -2, 300)});
  Sky sky(stations);
  set_clocks(sky, [](std::vector<StationClock>& clocks) {
    for (StationClock& clock : clocks) {
      clock.steady_ns2 = 5 * 5;
    }
  });
  sky.adjust = [map = calm_weather(), set_doubt = sky.adjust](Context::Parts& parts) {
    set_doubt(parts);
    parts.heights = map;
  };
  sky.link = [gap](StationId station, WallTime sent) {
    const bool hears = sent < kStart + kTurnsAt || (station > 8 && sent > kStart + kTurnsAt + gap);
    return hears ? std::optional<Duration>(30ms) : std::nullopt;
  };
  return sky;
}

void expect_none_far_off(const std::vector<Report>& reports, Duration gap) {
  EXPECT_GE(reports.size(), 15U);
  for (const Report& report : reports) {
    EXPECT_LT(error_m(report, turning()), 150)
        << to_seconds(gap) << " s unheard, at " << to_seconds(report.time - kStart);
  }
}

TEST(TurnWatch, ThePredictionDoesNotStandInForAnAxisThatFixesCannotSee) {
  for (Duration gap = 0s; gap < 10s; gap += 1s) {
    Sky sky = sky_with_gap(gap);
    sky.fly(turning(), 0s, kLength);
    expect_none_far_off(sky.run(kLength).mode_s.reports, gap);
  }
}

TEST(TurnWatch, NorInModeAc) {
  for (Duration gap = 0s; gap < 10s; gap += 1s) {
    Sky sky = sky_with_gap(gap);
    interrogate(sky, std::array{OldAircraft{turning()}}, 100ms, kLength);
    expect_none_far_off(publish(sky, kLength).reports, gap);
  }
}

}  // namespace
}  // namespace wam::engine::test_flights
