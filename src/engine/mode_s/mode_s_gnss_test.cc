// Aircraft whose satellite receivers are jammed or spoofed.
#include <gtest/gtest.h>
#include <numbers>

#include "engine/mode_s/adsb_check.h"
#include "engine/mode_s/test_flights.h"

namespace wam::engine::test_flights {
namespace {

constexpr double kAltitudeM = 400;

Frame extended_squitter(std::uint64_t message) {
  Frame frame{14, {0x8D, 0x4C, 0xA1, 0xB2}};
  for (int i = 0; i < 7; ++i) {
    frame.bytes[10 - i] = static_cast<std::uint8_t>(message >> (8 * i));
  }
  return sealed(frame, 0);
}

Frame position_of_type(std::uint64_t type, const Geodetic& place, bool odd) {
  const double spread = (1 - std::cos(std::numbers::pi / 30)) /
                        std::pow(std::cos(place.lat_deg * std::numbers::pi / 180), 2);
  const auto steps = [&](double deg, double even_zones) {
    return static_cast<std::uint64_t>(
               std::llround(deg / 360 * (even_zones - (odd ? 1 : 0)) * 0x20000)) &
           0x1FFFF;
  };
  const auto n = static_cast<std::uint64_t>(std::lround((kAltitudeM / kMetresPerFoot + 1000) / 25));
  return extended_squitter(
      type << 51 | ((n & 0x7F0) << 1 | 0x10 | (n & 0xF)) << 36 | (odd ? 1ULL << 34 : 0) |
      steps(place.lat_deg, 60) << 17 |
      steps(place.lon_deg, std::floor(2 * std::numbers::pi / std::acos(1 - spread))));
}

// After 10 s it turns at 4 g, and its fixes, which are exact, are in doubt.
int times_called_false(double claimed_north_km) {
  const auto place_at = [](double s, double north_km) {
    const double turn = 0.2 * std::max(s - 10, 0.0);
    return test_sky::place(0.2 * std::min(s, 10.0) + std::sin(turn), north_km + 1 - std::cos(turn),
                           kAltitudeM);
  };
  std::optional<TrackFilter> track;
  AdsbCheck check;
  int times = 0;
  for (int number = 0; number < 64; ++number) {
    const double s = 0.25 * number;
    Report report{.time = kStart + 250ms * number};
    Fix fix{.position_ecef_m = to_ecef(place_at(s, 0)),
            .covariance_m2 = 400 * Eigen::Matrix2d::Identity(),
            .spare = 1};
    if (s > 10) {
      fix.risk = {.lasting_m2 = Eigen::Matrix2d::Zero(), .of_place = Doubt{.off_m = 1000}};
    }
    if (track) {
      track->update(report.time, fix);
    } else {
      track.emplace(report.time, fix);
    }
    const Frame frame = position_of_type(11, place_at(s, s > 10 ? claimed_north_km : 0), false);
    check.hear(frame, report.time);
    check.compare(frame, fix, *track);
    check.describe(report);
    times += report.adsb == AdsbVerdict::kFalse ? 1 : 0;
  }
  return times;
}

TEST(ModeSGnss, ATrackThatMissesATurnDoesNotMakeHonestAdsbFalse) {
  EXPECT_EQ(times_called_false(0), 0);
  EXPECT_GE(times_called_false(0.6), 10);
}

struct Receiver {
  std::uint64_t type = 11;
  std::uint64_t too_high_ft = 0;
  double north_error_deg = 0;
};

// It is low and far out, where the timing cannot check its altitude.
std::vector<Report> reports_with(const Receiver& gnss, Duration from = 10s) {
  const Flight flight{.path = [](double s) {
    return Eigen::Vector3d{-22 + 0.05 * s, 10, kAltitudeM};
  }};
  Sky sky;
  sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
  sky.fly(flight, 0s, 40s);
  std::mt19937_64 random(1);
  bool odd = false;
  for (WallTime time = kStart; time < kStart + 40s;
       time = time + 400ms + static_cast<int>(random() % 200) * 1ms) {
    Geodetic claimed = to_geodetic(flight.at(time));
    claimed.lat_deg += gnss.north_error_deg;
    odd = !odd;
    sky.send(position_of_type(gnss.type, claimed, odd), flight.at(time), time);
    sky.send(extended_squitter(0x99ULL << 48 | (1 + gnss.too_high_ft / 25)),
             flight.at(time + 200ms), time + 200ms);
  }
  std::vector<Report> reports = sky.run(40s).mode_s.reports;
  std::erase_if(reports, [=](const Report& report) { return report.time < kStart + from; });
  EXPECT_GE(reports.size(), 25U);
  return reports;
}

TEST(ModeSGnss, OnlyAGeometricHeightWithIntegrityVetoesTheFlightLevel) {
  for (const Report& report : reports_with({.type = 11, .too_high_ft = 1000})) {
    EXPECT_FALSE(report.pressure_alt_ft);
  }
  for (const Report& report : reports_with({.type = 18, .too_high_ft = 1000})) {
    EXPECT_TRUE(report.pressure_alt_ft);
  }
}

TEST(ModeSGnss, AClaimFromAnotherZoneOfAdsbHasItsTrueDistance) {
  const auto distance_km = [](double north_error_deg) {
    const Report report = reports_with({.north_error_deg = north_error_deg}).at(20);
    EXPECT_EQ(report.adsb, AdsbVerdict::kFalse);
    return report.adsb_distance_dm.value() / 1e4;
  };
  EXPECT_NEAR(distance_km(1), 111, 5);
  EXPECT_NEAR(distance_km(4), 444, 20);
  EXPECT_NEAR(distance_km(-15), 1665, 30);
}

TEST(ModeSGnss, AClaimFromAnotherZoneOfAdsbHasNoDistanceUntilItsPlaceIsSure) {
  int unknown = 0;
  for (const Report& report : reports_with({.north_error_deg = 4}, 0s)) {
    if (report.adsb_distance_dm) {
      EXPECT_NEAR(*report.adsb_distance_dm / 1e4, 444, 20);
    } else if (report.adsb == AdsbVerdict::kFalse) {
      ++unknown;
    }
  }
  EXPECT_GT(unknown, 0);
}

}  // namespace
}  // namespace wam::engine::test_flights
