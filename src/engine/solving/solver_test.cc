#include "engine/solving/solver.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <Eigen/LU>
#include <map>
#include <random>
#include <vector>

#include "engine/solving/propagation.h"
#include "engine/solving/test_sky.h"

namespace wam::engine {
namespace {

using test_sky::horizontal_m;
using test_sky::place;

const std::vector<Geodetic> kRing{place(-40, -30, 20), place(35, -42, 310), place(48, 25, 90),
                                  place(-5, 51, 700),  place(-52, 18, 5),   place(4, -3, 150),
                                  place(20, 8, 40),    place(-18, -55, 220)};

std::vector<Timing> hear(const Geodetic& aircraft, std::span<const Geodetic> stations) {
  std::vector<Timing> group;
  for (const Geodetic& station : stations) {
    group.push_back({to_ecef(station), station.height_m,
                     1000 + test_sky::true_flight_ns(to_ecef(aircraft), to_ecef(station)), 400});
  }
  return group;
}

std::span<const Geodetic> first(std::size_t count) { return std::span(kRing).first(count); }

void add_noise(std::vector<Timing>& group, std::mt19937_64& random) {
  for (Timing& timing : group) {
    timing.time_ns += std::normal_distribution(0.0, 20.0)(random);
  }
}

TEST(Propagation, AgreesWithAnIntegralAlongTheRay) {
  for (const double range_km : {5, 100, 350}) {
    const Ecef from = to_ecef(place(0, 0, 200));
    const Ecef to = to_ecef(place(range_km, 0, 11'000));
    const double distance_m = (to - from).norm();
    EXPECT_NEAR(flight_time_ns(distance_m, 200, 11'000), test_sky::true_flight_ns(from, to),
                0.04 * range_km);
  }
  // At the ground the air adds 30 m in 100 km.
  EXPECT_NEAR(radio_path_m(100'000, 100, 100) - 100'000, 31, 1);
}

TEST(Solver, FindsPlaceHeightAndSendTimeFromTimingAlone) {
  const Geodetic aircraft = place(12, 20, 9000);
  const Fix fix = std::get<Fix>(solve(hear(aircraft, kRing), {}));
  EXPECT_LT(horizontal_m(fix.position_ecef_m, to_ecef(aircraft)), 0.5);
  EXPECT_NEAR(fix.height.value_m, 9000, 3);
  EXPECT_NEAR(fix.sent_ns, 1000, 5);
  EXPECT_EQ(fix.spare, 4);
}

TEST(KnownBug, ASolveAtALooseHeightSwingsBesideAnAirfieldsSensors) {
  std::vector stations{place(0.4, 0.2, 60), place(-0.9, 0.5, 55), place(1.2, -0.6, 65),
                       place(-0.3, -1.1, 60)};
  stations.insert(stations.end(), kRing.begin(), kRing.end());
  const Geodetic aircraft = place(2, 1, 90);
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  int unsettled = 0;
  for (int trial = 0; trial < 200; ++trial) {
    std::vector<Timing> group = hear(aircraft, stations);
    add_noise(group, random);
    const auto solved =
        solve(group, {.height = Height{100, 600}, .prior = Prior{to_ecef(aircraft)}});
    if (const Fix* const fix = std::get_if<Fix>(&solved)) {
      EXPECT_LT(horizontal_m(fix->position_ecef_m, to_ecef(aircraft)), 25);
    } else {
      unsettled += std::get<NoFix>(solved) == NoFix::kNotConverged ? 1 : 0;
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unsettled, 0), "unsettled");
}

TEST(Solver, TimedHeightIsNotPulledByAWrongAltitude) {
  const Fix fix = std::get<Fix>(
      solve(hear(place(5, 0, 6000), kRing), {.height = Height{6040, 15}, .worst_misfit = 5}));
  EXPECT_GT(fix.height.value_m, 6003);
  EXPECT_NEAR(fix.timed_height.value().value_m, 6000, 2);
}

TEST(Solver, TheEllipseHoldsWhenMoreStationsScatterThanCanBeLeftOut) {
  std::vector<Geodetic> stations = kRing;
  stations.insert(stations.end(),
                  {place(70, -10, 60), place(-70, -5, 80), place(25, 70, 30), place(-45, 55, 10)});
  const Geodetic aircraft = place(12, 20, 9000);
  std::mt19937_64 random(1);
  int fixes = 0;
  int inside = 0;
  for (int draw = 0; draw < 2000; ++draw) {
    std::vector<Timing> group = hear(aircraft, stations);
    add_noise(group, random);
    for (Timing& timing : std::span(group).first(9)) {
      timing.time_ns += static_cast<double>(random() % 1001) - 500;
    }
    const auto result = solve(group, {.height = Height{9000, 40},
                                      .prior = Prior{to_ecef(aircraft)},
                                      .worst_sigma_m = 400,
                                      .worst_misfit = 20});
    if (const Fix* fix = std::get_if<Fix>(&result)) {
      const Eigen::Vector2d off_m =
          (east_north_up(to_ecef(aircraft)) * (fix->position_ecef_m - to_ecef(aircraft))).head<2>();
      ++fixes;
      inside += off_m.dot(fix->covariance_m2.inverse() * off_m) < 5.99 ? 1 : 0;
    }
  }
  EXPECT_GT(fixes, 1000);
  EXPECT_GT(inside, 0.85 * fixes);
}

TEST(Solver, ErrorEllipseHoldsTheTruthAsOftenAsItClaims) {
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> across(-70, 70);
  int inside = 0;
  constexpr int kReplies = 4000;
  for (int i = 0; i < kReplies; ++i) {
    const Geodetic aircraft = place(across(random), across(random), 300 + 3 * i);
    auto group = hear(aircraft, first(6));
    add_noise(group, random);
    const Height height{aircraft.height_m + std::normal_distribution(0.0, 50.0)(random), 50};
    const auto result = solve(group, {.height = height, .worst_sigma_m = 200});
    if (const auto* fix = std::get_if<Fix>(&result)) {
      const Eigen::Vector2d miss = east_north_up(fix->position_ecef_m).topRows<2>() *
                                   (fix->position_ecef_m - to_ecef(aircraft));
      inside += miss.dot(fix->covariance_m2.inverse() * miss) < 5.991 ? 1 : 0;
    }
  }
  EXPECT_NEAR(inside, 0.95 * kReplies, 0.015 * kReplies);
}

TEST(Solver, LowAircraftWithoutAltitudeIsPlacedButItsHeightIsInDoubt) {
  std::mt19937_64 random(2);
  const Geodetic aircraft = place(-25, 20, 400);
  int placed = 0;
  for (int i = 0; i < 300; ++i) {
    auto group = hear(aircraft, kRing);
    add_noise(group, random);
    const auto result = solve(group, {});
    if (const auto* fix = std::get_if<Fix>(&result)) {
      ++placed;
      EXPECT_LT(horizontal_m(fix->position_ecef_m, to_ecef(aircraft)), 60);
      EXPECT_GT(fix->height.sigma_m, 72);
    }
  }
  EXPECT_GT(placed, 285);
}

TEST(Solver, NeverGivesTheMirrorSolution) {
  std::mt19937_64 random(3);
  std::uniform_real_distribution<double> unit(-1, 1);
  int answered = 0;
  std::map<NoFix, int> refused;
  for (int i = 0; i < 20'000; ++i) {
    const double breadth_km = i % 2 == 0 ? 60 : 2;
    std::vector<Geodetic> stations(4 + i % 3);
    for (Geodetic& station : stations) {
      station = place(60 * unit(random), breadth_km * unit(random), 300 + 300 * unit(random));
    }
    const Geodetic aircraft = place(90 * unit(random), 90 * unit(random), 7000);
    auto group = hear(aircraft, stations);
    add_noise(group, random);
    const auto result = solve(group, {.height = Height{7030, 60}});
    if (const auto* fix = std::get_if<Fix>(&result)) {
      ++answered;
      ASSERT_LT(horizontal_m(fix->position_ecef_m, to_ecef(aircraft)), 1000) << "reply " << i;
    } else {
      ++refused[std::get<NoFix>(result)];
    }
  }
  EXPECT_GT(answered, 5000);
  // The rest are refused for their geometry, and not because the search failed.
  EXPECT_GT(answered + refused[NoFix::kPoorGeometry] + refused[NoFix::kAmbiguous], 19'800)
      << testing::PrintToString(refused);
}

TEST(Solver, APriorBelowTheGroundDoesNotKeepTheFixThere) {
  const Geodetic aircraft = place(6, -2, 1800);
  const Fix fix = std::get<Fix>(
      solve(hear(aircraft, first(6)), {.prior = Prior{to_ecef(place(6, -2, -1100))}}));
  EXPECT_NEAR(fix.timed_height.value().value_m, 1800, 5);
}

TEST(Solver, TimingGivesNoHeightWhereTheMirrorImageCouldFlyToo) {
  std::vector<Geodetic> on_hills = kRing;
  for (Geodetic& station : on_hills) {
    station.height_m += 1500;
  }
  const Geodetic in_valley = place(6, -2, 700);
  const Fix fix = std::get<Fix>(solve(hear(in_valley, on_hills), {}));
  EXPECT_LT(horizontal_m(fix.position_ecef_m, to_ecef(in_valley)), 50);
  EXPECT_FALSE(fix.timed_height);
}

// Stations at 1,650 m, in a plane that rises by `slope` to the east, over ground of 650 m or more.
std::vector<Timing> heard_on_a_plateau(const Geodetic& aircraft, double slope) {
  std::vector<Geodetic> stations;
  for (const auto& [east_km, north_km] :
       {std::pair{0.0, 0.0}, {4, 1}, {1, 4}, {-3, 2}, {-3, -3}, {2, -4}}) {
    stations.push_back(place(east_km, north_km, 1650 + 1000 * slope * east_km));
  }
  std::vector<Timing> group = hear(aircraft, stations);
  for (Timing& timing : group) {
    timing.ground_m = 650;
  }
  return group;
}

TEST(Solver, AnImageUnderAPlateauIsNoRival) {
  const Geodetic aircraft = place(2, 1, 3400);
  const Fix fix = std::get<Fix>(solve(heard_on_a_plateau(aircraft, 0.1), {}));
  EXPECT_LT(horizontal_m(fix.position_ecef_m, to_ecef(aircraft)), 10);
  EXPECT_FALSE(fix.rival);
}

TEST(Solver, TimingThatIsDecisiveOutranksTheGround) {
  const std::vector summits{place(0, 0, 1650),  place(4, 1, 1750),   place(1, 4, 1700),
                            place(-3, 2, 1790), place(-3, -3, 1600), place(2, -4, 1720)};
  const Geodetic in_gorge = place(2, 1, 300);
  std::vector<Timing> group = hear(in_gorge, summits);
  for (Timing& timing : group) {
    timing.ground_m = 650;
  }
  const Fix fix = std::get<Fix>(solve(group, {.prior = Prior{to_ecef(place(2, 1, 3100))}}));
  EXPECT_LT((fix.position_ecef_m - to_ecef(in_gorge)).norm(), 10);
}

TEST(Solver, StationsOnALineAreAmbiguousUntilATrackChoosesTheSide) {
  const std::vector line{place(-60, 0, 50), place(-25, 0.002, 50), place(5, -0.002, 50),
                         place(30, 0, 50), place(65, 0.001, 50)};
  const Geodetic aircraft = place(0, 30, 5000);
  SolveOptions options{.height = Height{5000, 30}};
  EXPECT_EQ(std::get<NoFix>(solve(hear(aircraft, line), options)), NoFix::kAmbiguous);
  options.prior = Prior{to_ecef(place(0.3, 30.2, 5000))};
  const Fix fix = std::get<Fix>(solve(hear(aircraft, line), options));
  EXPECT_LT(horizontal_m(fix.position_ecef_m, to_ecef(aircraft)), 2);
}

TEST(Solver, SmallResidualsDoNotExcusePoorGeometry) {
  const auto result = solve(hear(place(330, 40, 11'000), first(4)), {.height = Height{11'000, 30}});
  EXPECT_EQ(std::get<NoFix>(result), NoFix::kPoorGeometry);
}

TEST(Solver, StationsAFewMetresApartAreOneSite) {
  const std::vector stations{kRing[0], kRing[1], kRing[2], place(48.02, 25, 90)};
  EXPECT_EQ(std::get<NoFix>(solve(hear(place(0, 0, 3000), stations), {.height = Height{3000, 30}})),
            NoFix::kTooFewStations);
}

TEST(Solver, OneSpareMeasurementDetectsABadStationAndTwoExcludeIt) {
  const Geodetic aircraft = place(-10, 10, 4000);
  const SolveOptions options{.height = Height{4000, 30}};
  auto group = hear(aircraft, first(6));
  group[2].time_ns += 900;
  EXPECT_EQ(std::get<NoFix>(solve(std::span(group).first(4), options)), NoFix::kInconsistent);
  const Fix fix = std::get<Fix>(solve(group, options));
  EXPECT_EQ(fix.used, 0b111011U);
  EXPECT_LT(horizontal_m(fix.position_ecef_m, to_ecef(aircraft)), 1);
}

TEST(Solver, APriorPicksOutAClockThatHasSteppedByKilometres) {
  const Geodetic aircraft = place(-10, 10, 4000);
  for (const double step_ns : {-200'000, 20'000, 250'000}) {
    auto group = hear(aircraft, first(5));
    group[1].time_ns += step_ns;
    const Fix fix = std::get<Fix>(solve(
        group, {.height = Height{4000, 30}, .prior = Prior{to_ecef(place(-10.1, 10, 4000))}}));
    EXPECT_EQ(fix.used, 0b11101U);
    EXPECT_LT(horizontal_m(fix.position_ecef_m, to_ecef(aircraft)), 1);
  }
}

TEST(Solver, AWrongAltitudeIsNotBlamedOnTheStations) {
  const auto result = solve(hear(place(0, 5, 9000), kRing), {.height = Height{8000, 30}});
  EXPECT_EQ(std::get<NoFix>(result), NoFix::kInconsistent);
}

TEST(Solver, SurvivesTimesThatMeanNothing) {
  std::mt19937_64 random(4);
  int answered = 0;
  for (int i = 0; i < 5000; ++i) {
    auto group = hear(place(0, 0, 0), kRing);
    for (Timing& timing : group) {
      timing.time_ns = i % 50 == 0 ? 0 : std::uniform_real_distribution(0.0, 4e5)(random);
    }
    answered += std::holds_alternative<Fix>(solve(group, {.most_exclusions = 1})) ? 1 : 0;
  }
  EXPECT_EQ(answered, 0);
}

}  // namespace
}  // namespace wam::engine
