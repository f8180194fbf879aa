// journal/bugs/two-makes-misstamp-mode-ac.md
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "engine/mode_ac/test_small_network.h"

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

struct Tally {
  std::ptrdiff_t right = 0;
  std::ptrdiff_t wrong = 0;
};

Tally misstamped_by(const std::set<StationId>& stations, Duration late, Duration from = 0s) {
  Sky sky = lossy_sky();
  std::vector<OldAircraft> all;
  for (int i = 0; i < 6; ++i) {
    all.push_back(circling({8.0 * i - 20, 7.0 * (i * 5 % 6) - 18, 800.0 + 500 * i}, 4, 0.1,
                           04211 + 0102 * i));
    interrogate(sky, {&all.back(), 1}, 100ms * (i + 1), 40s);
  }
  for (Reception& one : sky.receptions) {
    one.arrival.ns +=
        stations.contains(one.station) && one.delivered > kStart + from ? late.count() : 0;
  }
  const std::vector<Report> reports = publish(sky, 40s).reports;
  const auto wrong = std::ranges::count_if(reports, [&](const Report& report) {
    return std::ranges::all_of(all,
                               [&](const auto& one) { return error_m(report, one.flight) > 150; });
  });
  return {std::ssize(reports) - wrong, wrong};
}

std::ptrdiff_t wrong_if_half_are(Duration late, Duration from = 0s) {
  std::ptrdiff_t wrong = 0;
  for (StationId first = 1; first <= 4; ++first) {
    wrong += misstamped_by({first, first + 1, first + 3, first + 4}, late, from).wrong;
  }
  return wrong;
}

TEST(TwoMakes, StationsThatMisstampModeAcAlikeMoveNoAircraft) {
  for (const Duration late : {500ns, 1450ns, 20'300ns}) {
    EXPECT_EQ(wrong_if_half_are(late), 0) << late.count();
  }
}

TEST(TwoMakes, NorDoStationsThatBeginToAfterTheyWereFoundAlike) {
  EXPECT_EQ(wrong_if_half_are(1450ns, 10s), 0);
}

TEST(TwoMakes, TheLargerMakeGoesOnReporting) {
  const Tally tally = misstamped_by({6, 8}, 1450ns);
  EXPECT_EQ(tally.wrong, 0);
  EXPECT_GT(10 * tally.right, 9 * misstamped_by({}, 0ns).right);
}

// Of a lone aircraft, if two of six stations are late from that second on.
std::ptrdiff_t misplaced_among_six(std::uint64_t seed, Duration late, int from_s) {
  SmallNetwork network(seed, 6);
  const OldAircraft aircraft = network.any_level_flight();
  interrogate(network.sky, {&aircraft, 1}, 100ms, 60s);
  for (Reception& one : network.sky.receptions) {
    one.arrival.ns += one.station <= 2 && one.delivered > kStart + from_s * 1s ? late.count() : 0;
  }
  return count_misplaced(publish(network.sky, 60s), aircraft.flight);
}

// journal/bugs/misstamps-that-remain.md
TEST(KnownBug, StationsThatMisstampModeAcAlikeByLittleCanMoveAnAircraft) {
  const auto misplaced = misplaced_among_six(32, 250ns, 0) + misplaced_among_six(173, 250ns, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(misplaced, 0), "misplaced");
}

TEST(KnownBug, StationsThatBeginToMisstampModeAcCanGoUnseenAmongSix) {
  const auto misplaced = misplaced_among_six(14, 1450ns, 30) + misplaced_among_six(84, 1450ns, 30);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(misplaced, 0), "misplaced");
}

}  // namespace
}  // namespace wam::engine::test_flights
