#include "engine/calibration/atmosphere/air_study.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <cmath>
#include <random>
#include <vector>

#include "engine/solving/test_sky.h"

namespace wam::engine {
namespace {

// 20 s of 200 replies a second. `true_ns` gives the flight time between two points.
template <class Flight>
Air learn(Flight true_ns) {
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> across(-120, 120);
  std::normal_distribution<double> noise(0, 20);
  AirStudy study;
  for (int reply = 1; reply <= 4000; ++reply) {
    const double height_m = 1000 + reply % 11 * 1000;
    const Ecef aircraft =
        to_ecef(test_sky::place(across(random) / 2, across(random) / 2, height_m));
    std::vector<Timing> group;
    for (int i = 0; i < 9; ++i) {
      const Ecef station = to_ecef(test_sky::place(across(random), across(random), 100));
      group.push_back({station, 100, true_ns(aircraft, station) + noise(random), 400, std::nullopt,
                       study.air()});
    }
    const auto solved = solve(group, {.height = Height{height_m, 200}, .worst_misfit = 100});
    if (const auto* fix = std::get_if<Fix>(&solved)) {
      study.add(group, std::vector<float>(group.size()), *fix);
    }
    if (reply % 200 == 0) {
      study.update(1s);
    }
  }
  return study.air();
}

// Over 100 km, up to 8 km.
double excess_m(const Air& air) { return radio_path_m(100'000, 100, 8000, air) - 100'000; }

TEST(AirStudy, OrdinaryAirIsLeftAlone) {
  EXPECT_NEAR(excess_m(learn(test_sky::true_flight_ns)), excess_m({}), 1);
}

TEST(AirStudy, AnythingFromAVacuumToAirThatDoesNotThinIsLearned) {
  for (const double refractivity : {0.0, 300e-6}) {
    const Air air = learn([&](const Ecef& from, const Ecef& to) {
      return (to - from).norm() * (1 + refractivity) / kLightMetresPerNs;
    });
    EXPECT_NEAR(excess_m(air), 100'000 * refractivity, 1.5);
  }
}

// One beacon stands amid the stations, so what the air does to their clocks is much like what it
// does to the replies. The air is as expected, but the fit starts from a first second of vacuum.
TEST(AirStudy, DoesNotChaseItsOwnEffectOnTheClocks) {
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> across(-20, 20);
  const Ecef beacon = to_ecef(test_sky::place(0, 0, 100));
  AirStudy study;
  for (int reply = 1; reply <= 12'000; ++reply) {
    const Air truth = reply <= 200 ? Air{0, 0} : Air{};
    const double height_m = 3000 + reply % 9 * 1000;
    const Ecef aircraft = to_ecef(test_sky::place(across(random), across(random), height_m));
    std::vector<Timing> group;
    std::vector<float> clock_paths_m;
    for (int i = 0; i < 8; ++i) {
      const Ecef station = to_ecef(test_sky::place(12.0 * (i + 1) * std::cos(2.4 * i),
                                                   12.0 * (i + 1) * std::sin(2.4 * i), 100));
      const double path_m = clock_paths_m.emplace_back((station - beacon).norm());
      const double clock_ns =
          flight_time_ns(path_m, 100, 100, study.air()) - flight_time_ns(path_m, 100, 100, truth);
      const double flight_ns = flight_time_ns((station - aircraft).norm(), height_m, 100, truth);
      group.push_back({station, 100, flight_ns + clock_ns, 400, std::nullopt, study.air()});
    }
    const auto solved = solve(group, {.height = Height{height_m, 200}, .worst_misfit = 100});
    study.add(group, clock_paths_m, std::get<Fix>(solved));
    if (reply % 200 == 0) {
      study.update(1s);
    }
  }
  EXPECT_NEAR(excess_m(study.air()), excess_m({}), 1);
}

// One station is off its survey, and one aircraft is sampled every 4 s.
Air air_with_a_station_late_by(double late_ns) {
  AirStudy study;
  const Ecef aircraft = to_ecef(test_sky::place(5, 5, 6000));
  for (int reply = 0; reply < 900; ++reply) {
    std::vector<Timing> group;
    for (int i = 0; i < 7; ++i) {
      const double range_km = 8.0 * (i + 1);
      const Ecef station =
          to_ecef(test_sky::place(range_km * std::cos(2.4 * i), range_km * std::sin(2.4 * i), 100));
      const double flight_ns = flight_time_ns((station - aircraft).norm(), 6000, 100);
      group.push_back(
          {station, 100, flight_ns + (i == 6 ? late_ns : 0), 400, std::nullopt, study.air()});
    }
    const auto solved = solve(group, {.height = Height{6000, 200}, .worst_misfit = 100});
    study.add(group, std::vector<float>(group.size()), std::get<Fix>(solved));
    study.update(4s);
  }
  return study.air();
}

TEST(AirStudy, LastingErrorsCannotMakeItDenserThanAnyRealAir) {
  const Air air = air_with_a_station_late_by(40);
  EXPECT_LT(refractivity(0.0) * air.layered + air.uniform, 450e-6);
}

TEST(KnownBug, ALastingErrorThatEveryReplySharesPassesForAir) {
  const Air air = air_with_a_station_late_by(20);
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(excess_m(air), excess_m({}), 2), "");
}

}  // namespace
}  // namespace wam::engine
