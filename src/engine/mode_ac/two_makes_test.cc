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

Tally tally_of(std::span<const Report> reports, std::span<const OldAircraft> all) {
  const auto wrong = std::ranges::count_if(reports, [&](const Report& report) {
    return std::ranges::all_of(all,
                               [&](const auto& one) { return error_m(report, one.flight) > 150; });
  });
  return {std::ssize(reports) - wrong, wrong};
}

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
  return tally_of(publish(sky, 40s).reports, all);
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

struct Misstamp {
  StationId stations = 0;  // The first so many.
  Duration late = 0ns;
  Duration from = 0s;
};

// Of a minute of level flights under a random network.
Tally tally_of(std::uint64_t seed, std::size_t stations, int aircraft, const Misstamp& fault = {}) {
  SmallNetwork network(seed, stations);
  std::vector<OldAircraft> all;
  for (int i = 0; i < aircraft; ++i) {
    all.push_back(network.any_level_flight());
    interrogate(network.sky, {&all.back(), 1}, 100ms * (i + 1), 60s);
  }
  for (Reception& one : network.sky.receptions) {
    const bool is_off = one.station <= fault.stations && one.delivered > kStart + fault.from;
    one.arrival.ns += is_off ? fault.late.count() : 0;
  }
  return tally_of(publish(network.sky, 60s).reports, all);
}

TEST(TwoMakes, NorDoTwoOfSixThatMisstampByLittle) {
  for (const std::uint64_t seed : {32, 173}) {
    EXPECT_EQ(tally_of(seed, 6, 1, {2, 250ns}).wrong, 0) << seed;
  }
}

TEST(TwoMakes, NorDoTwoOfSixThatBeginToThoughNeitherMakeThenGivesAPlot) {
  for (const std::uint64_t seed : {14, 84}) {
    EXPECT_EQ(tally_of(seed, 6, 1, {2, 1450ns, 30s}).wrong, 0) << seed;
  }
}

TEST(TwoMakes, AChangeMovesNoAircraftInSmallNetworks) {
  for (std::uint64_t seed = 1; seed <= 18; ++seed) {
    const Duration late = std::array{500ns, 1450ns, 20'300ns}[seed % 3];
    EXPECT_EQ(tally_of(seed, 5 + seed % 2, 2, {2, late, 20s}).wrong, 0) << seed;
  }
}

// No one reply of these rules out two makes.
TEST(TwoMakes, FiveSoundStationsReportALoneAircraft) {
  for (const std::uint64_t seed : {30, 39, 62, 71, 120, 145}) {
    EXPECT_GE(tally_of(seed, 5, 1).right, 55) << seed;
  }
}

TEST(TwoMakes, FiveSoundStationsGoOnBesideOneThatMisstamps) {
  for (const std::uint64_t seed : {11, 17, 57, 90, 107, 138}) {
    const Tally tally = tally_of(seed, 6, 3, {1, 1450ns});
    EXPECT_EQ(tally.wrong, 0) << seed;
    EXPECT_GE(tally.right, 3 * 55) << seed;
  }
}

// journal/bugs/misstamps-that-remain.md
TEST(KnownBug, TwoOfFiveStationsThatMisstampModeAcCanFitALoneAircraftElsewhere) {
  const auto wrong = tally_of(8, 5, 1, {2, 500ns}).wrong + tally_of(50, 5, 1, {2, 500ns}).wrong;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(wrong, 0), "wrong");
}

}  // namespace
}  // namespace wam::engine::test_flights
