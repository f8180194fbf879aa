// journal/bugs/mode-ac-climb-through-a-gap.md
#include <gtest/gtest.h>

#include "engine/mode_ac/test_small_network.h"

namespace wam::engine::test_flights {
namespace {

enum class Unseen : std::uint8_t {
  kEnd,    // Of a climb with no encoder, while nothing is heard.
  kStart,  // While only the squawk is.
};

// The climb is of 6,000 ft a minute, and the gap lasts 8 s.
std::vector<Report> reports_of(Sky sky, OldAircraft& aircraft, Unseen unseen, double pull_s = 0) {
  sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
  const bool starts = unseen == Unseen::kStart;
  aircraft.flight.path = [=, level = aircraft.flight.path](double s) -> Eigen::Vector3d {
    const double climbed_s =
        s < 20 + pull_s && s > 20 ? (s - 20) * (s - 20) / (2 * pull_s) : s - 20 - pull_s / 2;
    return level(s) + Eigen::Vector3d::UnitZ() * (starts == (s > 20) ? 30 * climbed_s : 0);
  };
  aircraft.has_encoder = starts;
  aircraft.answers = [=](WallTime asked) {
    const Duration time = asked - kStart;
    return time < 20s || time > 28s || (starts && time % 100ms % 8ms == 0ms);
  };
  interrogate(sky, {&aircraft, 1}, 100ms, 40s);
  return publish(sky, 40s).reports;
}

std::ptrdiff_t wrong_heights(const Sky& sky, OldAircraft aircraft, Unseen unseen) {
  return std::ranges::count_if(reports_of(sky, aircraft, unseen), [&](const Report& report) {
    const double true_m = vertical_at(aircraft.flight.at(report.time)).height_m;
    return report.height_dm && std::abs(0.1 * *report.height_dm - true_m) > 150;
  });
}

TEST(UnseenClimb, IsNotCarriedThroughAGapInWhichItEnded) {
  for (int east_km = 10; east_km < 30; ++east_km) {
    const OldAircraft aircraft = straight(Eigen::Vector3d(east_km, -38, 3100), {0.1, 0, 0});
    EXPECT_EQ(wrong_heights(Sky(), aircraft, Unseen::kEnd), 0) << east_km;
  }
}

TEST(UnseenClimb, DoesNotOutrunTheHeightOfAnOldAltitude) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SmallNetwork network(seed, 7);
    EXPECT_EQ(wrong_heights(network.sky, network.any_level_flight(), Unseen::kStart), 0) << seed;
  }
}

// It begins with a pull of 2 g.
TEST(UnseenClimb, DoesNotOutrunAnOldAltitude) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SmallNetwork network(seed, 7);
    OldAircraft aircraft = network.any_level_flight();
    for (const Report& report : reports_of(network.sky, aircraft, Unseen::kStart, 3)) {
      const double true_ft = vertical_at(aircraft.flight.at(report.time)).height_m / kMetresPerFoot;
      EXPECT_NEAR(report.pressure_alt_ft.value_or(true_ft), true_ft, 200) << seed;
    }
  }
}

}  // namespace
}  // namespace wam::engine::test_flights
