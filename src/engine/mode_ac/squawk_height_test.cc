// A squawk that reads as an altitude can start a track at that height, and so far to one side.
#include <gtest/gtest.h>

#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {
namespace {

enum class ModeC : std::uint8_t { kAnswered, kBare, kUnheard };

struct Tally {
  int right = 0;
  int wrong = 0;
};

// Five or six stations along a coast, and an aircraft near one of them.
Tally fly(std::uint64_t seed, ModeC mode_c) {
  std::mt19937_64 random(seed);
  const auto between = [&](double low, double high) {
    return low + (high - low) * std::ldexp(static_cast<double>(random()), -64);
  };
  std::vector<Geodetic> stations(5 + seed % 2);
  Eigen::Vector3d site = Eigen::Vector3d::Zero();
  for (Geodetic& station : stations) {
    site = {between(-45, 45), between(-15, 15), between(50, 200)};
    station = test_sky::place(site.x(), site.y(), site.z());
  }
  Sky sky(stations);
  sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
  const Eigen::Vector3d away{between(-10, 10), between(-10, 10), between(300, 7000)};
  const Eigen::Vector3d per_s{between(-0.1, 0.1), between(-0.1, 0.1), 0};
  OldAircraft aircraft = straight(
      site + away, per_s, gillham_code(static_cast<std::int32_t>(between(1000, 24'000))).value());
  aircraft.has_encoder = mode_c != ModeC::kBare;
  aircraft.answers = [mode_c](WallTime asked) {
    return mode_c != ModeC::kUnheard || (asked - kStart) % 100ms % 8ms == 0ms;
  };
  interrogate(sky, {&aircraft, 1}, 100ms, 40s, 2100ms);
  Tally tally;
  for (const Report& report : publish(sky, 40s).reports) {
    const Ecef truth = aircraft.flight.at(report.time);
    const Ecef stated =
        to_ecef({report.lat_e6 * 1e-6, report.lon_e6 * 1e-6, vertical_at(truth).height_m});
    ++((stated - truth).norm() < 200 ? tally.right : tally.wrong);
  }
  return tally;
}

TEST(SquawkHeight, PlacesNoAircraftWhoseAltitudeIsUnheard) {
  for (const std::uint64_t seed : {340, 505, 1242, 1609, 3161}) {
    EXPECT_EQ(fly(seed, ModeC::kUnheard).wrong, 0) << seed;
  }
}

TEST(SquawkHeight, PlacesNoAircraftWithoutAnEncoder) {
  for (const std::uint64_t seed : {1400, 1609, 3955, 4908}) {
    EXPECT_EQ(fly(seed, ModeC::kBare).wrong, 0) << seed;
  }
}

TEST(SquawkHeight, PlacesNoTargetBesideTheOneAtTheTrueAltitude) {
  for (const std::uint64_t seed : {291, 3517, 3955, 4908}) {
    EXPECT_EQ(fly(seed, ModeC::kAnswered).wrong, 0) << seed;
  }
}

// Trusting the code gives 155.
TEST(SquawkHeight, OneCodeIsEnoughWhereTheTimingSettlesThePlace) {
  for (const ModeC mode_c : {ModeC::kBare, ModeC::kUnheard}) {
    int right = 0;
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
      right += fly(seed, mode_c).right;
    }
    EXPECT_GE(right, 100);
  }
}

}  // namespace
}  // namespace wam::engine::test_flights
