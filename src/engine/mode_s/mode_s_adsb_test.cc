// What ADS-B positions and geometric heights add to a report: flights through a whole lane.
#include <gtest/gtest.h>
#include <numbers>

#include "engine/mode_s/test_scripts.h"

namespace wam::engine::test_flights::scripts {
namespace {

// It broadcasts a position twice a second, but sends `instead` from 15 s to 45 s.
Flown with_a_pause_in_positions(const Frame& instead) {
  const Frame position = squitter(frame_bits(altitude_squitter(3000), 41, 12) * (1ULL << 36) |
                                  11ULL << 51 | 0x12345678);
  return {at_height(3000),
          [&](double s, int number) {
            if (number % 3 != 0) {
              return altitude_reply(kAddress, 3000);
            }
            return s > 15 && s < 45 ? instead : position;
          },
          60s};
}

TEST(ModeSClaims, APositionThatIsNoLongerBroadcastIsLostUntilItIsAgain) {
  for (const auto& [instead, ended, lost] : {std::tuple{altitude_squitter(3000), 19s, 19s},
                                             {squitter(15ULL << 51), 19s, 19s},
                                             {all_call(kAddress), 22s, 25s}}) {
    const Flown flown = with_a_pause_in_positions(instead);
    for (const auto& [from, to] : {std::pair{5s, 15s}, {49s, 60s}}) {
      for (const Report& report : flown.between(from, to)) {
        EXPECT_TRUE(report.adsb != AdsbVerdict::kNotHeard && !report.adsb_lost);
      }
    }
    for (const Report& report : flown.between(ended, 45s)) {
      EXPECT_TRUE(report.adsb == AdsbVerdict::kNotHeard && !report.adsb_distance_dm);
      EXPECT_TRUE(report.adsb_lost || report.time < kStart + lost);
    }
  }
}

TEST(ModeSClaims, AWrongPositionThatHasGivenUpItsIntegrityIsLostAndNotFalse) {
  const Flown flown = with_a_pause_in_positions(squitter(
      frame_bits(altitude_squitter(3000), 41, 12) * (1ULL << 36) | 18ULL << 51 | 0x12345678));
  ASSERT_FALSE(flown.between(19s, 45s).empty());
  for (const Report& report : flown.between(19s, 45s)) {
    EXPECT_TRUE(report.adsb == AdsbVerdict::kNotHeard && report.adsb_lost);
  }
  for (const Report& report : flown.between(49s, 60s)) {
    EXPECT_TRUE(report.adsb == AdsbVerdict::kFalse && !report.adsb_lost);
  }
}

TEST(ModeSClaims, PositionsThatGoUnheardAreAwaitedLongerWhileGroundSpeedsCome) {
  const Flown flown =
      with_a_pause_in_positions(squitter(0x99ULL << 48 | 300ULL << 32 | 1ULL << 21));
  EXPECT_EQ(std::ranges::count_if(flown.between(5s, 27s), &Report::adsb_lost), 0);
  EXPECT_TRUE(std::ranges::all_of(flown.between(31s, 45s), &Report::adsb_lost));
}

TEST(ModeSClaims, APositionIsNotLostOnTheGroundOrIfThereNeverWasOne) {
  for (const Frame& every_5_s : {squitter(7ULL << 51 | 0x1234), squitter(0)}) {
    const Flown flown(at_height(15, 0, 0), [&](double /*s*/, int number) {
      return number % 30 == 0 && number != 60 ? every_5_s : all_call(kAddress);
    });
    EXPECT_EQ(std::ranges::count_if(flown.between(5s, 40s), &Report::adsb_lost), 0);
  }
}

struct Broadcast {
  double replies_m = 400;  // The altitude that radars get.
  double adsb_m = 400;
  std::optional<double> geometric_m = 400;
  double north_error_deg = 0;
  double from_s = 0;
  double velocities_until_s = 60;
  Duration lag{};
};

Frame position_squitter(double lat_deg, double lon_deg, double altitude_m) {
  const double spread = (1 - std::cos(std::numbers::pi / 30)) /
                        std::pow(std::cos(lat_deg * std::numbers::pi / 180), 2);
  const double zones = std::floor(2 * std::numbers::pi / std::acos(1 - spread));
  const auto steps = [](double in_zones) {
    return static_cast<std::uint64_t>(std::llround(in_zones * 0x20000)) & 0x1FFFF;
  };
  return squitter(11ULL << 51 | frame_bits(altitude_squitter(altitude_m), 41, 12) * (1ULL << 36) |
                  steps(lat_deg / 6) << 17 | steps(lon_deg / 360 * zones));
}

// Few of its frames are velocities, so they are heard only if they are asked for.
Flown broadcasting(const Flight& flight, const Broadcast& says) {
  return {flight, [&](double s, int number) {
            if (number % 3 == 0 && s >= says.from_s) {
              const Geodetic at = to_geodetic(flight.at(kStart + 170ms * number - says.lag));
              return position_squitter(at.lat_deg + says.north_error_deg, at.lon_deg, says.adsb_m);
            }
            if (number % 12 != 1 || s > says.velocities_until_s) {
              return altitude_reply(kAddress, says.replies_m);
            }
            const double above_ft = (says.geometric_m.value_or(0) - says.adsb_m) / kMetresPerFoot;
            const std::uint64_t field =
                (above_ft < 0 ? 0x81 : 1) + std::lround(std::abs(above_ft) / 25);
            return squitter(0x99ULL << 48 | (says.geometric_m ? field : 0));
          }};
}

TEST(ModeSClaims, AGeometricHeightVetoesAnAltitudeThatWasAlwaysALittleOff) {
  for (const double claimed_m : {160, 250, 260, 540, 640}) {
    const Flown flown = broadcasting(low_and_far(), {claimed_m, claimed_m});
    for (const Report& report : flown.between(10s, 40s)) {
      EXPECT_FALSE(report.height_dm) << claimed_m;
      EXPECT_TRUE(!report.pressure_alt_ft || std::abs(claimed_m - 400) < 200) << claimed_m;
    }
  }
}

TEST(ModeSClaims, AGeometricHeightConfirmsOrWidensTheBoundAndNeverMovesTheHeight) {
  for (const double geometric_m : {310, 360, 400, 440, 490}) {
    const Flown flown = broadcasting(low_and_far(), {.geometric_m = geometric_m});
    for (const Report& report : with_heights(flown.between(10s, 40s))) {
      EXPECT_NEAR(*report.height_dm / 10.0, 400, 10);
      EXPECT_NEAR(*report.height_dm / 10.0, geometric_m, 1.96 * *report.accuracy.height_cm / 100);
      EXPECT_EQ(report.height_unchecked, std::abs(geometric_m - 400) > 50) << geometric_m;
    }
  }
}

// The geoid is up to 106 m from the ellipsoid.
TEST(ModeSClaims, AGeometricHeightConfirmsNothingThatAHeightAboveTheGeoidCouldSpoil) {
  for (const double geometric_m : {347, 453}) {
    const Flown flown = broadcasting(low_and_far(), {.geometric_m = geometric_m});
    EXPECT_TRUE(
        std::ranges::all_of(with_heights(flown.between(10s, 40s)), &Report::height_unchecked));
  }
}

TEST(ModeSClaims, APositionIsSoundWithin150MOrALittleLateAndFalseFrom300M) {
  using enum AdsbVerdict;
  constexpr double kDegreesPerM = 1 / 111'000.0;
  for (const auto& [says, verdict] :
       {std::pair{Broadcast{.north_error_deg = 150 * kDegreesPerM}, kSound},
        {{.north_error_deg = 300 * kDegreesPerM}, kFalse},
        {{.north_error_deg = -300 * kDegreesPerM}, kFalse},
        {{.lag = 950ms}, kSound},
        {{.lag = 1200ms}, kFalse},
        {{.lag = -1200ms}, kFalse}}) {
    for (const Report& report : broadcasting(at_height(3000, 0, 0.25), says).between(3s, 40s)) {
      EXPECT_EQ(report.adsb, verdict) << says.north_error_deg << " " << to_ms(says.lag);
    }
  }
}

TEST(ModeSClaims, AGeometricHeightThatIsAbsentOldOrFromAFalsePositionSaysNothing) {
  for (const Broadcast& says : {Broadcast{.geometric_m = std::nullopt},
                                {.velocities_until_s = 7},
                                {.north_error_deg = 0.02},
                                {.geometric_m = 700, .north_error_deg = 0.02}}) {
    for (const Report& report : with_heights(broadcasting(low_and_far(), says).between(15s, 40s))) {
      EXPECT_TRUE(report.height_unchecked);
    }
  }
}

TEST(ModeSClaims, AGeometricHeightIsReckonedFromTheAltitudeOfAdsb) {
  const Flown false_replies = broadcasting(low_and_far(), {.replies_m = 250, .from_s = 5});
  for (const Report& report : false_replies.between(12s, 40s)) {
    EXPECT_FALSE(report.height_dm);
  }
  const Flown false_adsb = broadcasting(low_and_far(), {.adsb_m = 550, .from_s = 5});
  for (const Report& report : with_heights(false_adsb.between(12s, 40s))) {
    EXPECT_FALSE(report.height_unchecked);
  }
}

TEST(ModeSClaims, AGeometricHeightDoesNotOverruleTheTiming) {
  const Flown flown = broadcasting(at_height(3000), {3000, 3000, 3400});
  for (const Report& report : flown.between(10s, 40s)) {
    EXPECT_TRUE(report.height_dm && report.pressure_alt_ft && !report.height_unchecked);
  }
}

}  // namespace
}  // namespace wam::engine::test_flights::scripts
