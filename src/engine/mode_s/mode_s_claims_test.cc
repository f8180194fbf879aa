// What transponders say, and when it is believed: flights through a whole lane.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <numbers>
#include <set>

#include "engine/mode_s/mode_s_claims.h"
#include "engine/mode_s/test_flights.h"
#include "engine/unconditional.h"

namespace wam::engine {
namespace {

using namespace test_flights;

constexpr Address kAddress = 0x4CA1B2;
constexpr std::uint32_t kSquawk1200 = 0x0808;
constexpr std::uint32_t kSquawk2000 = 0x0200;
constexpr std::uint32_t kSquawk7700 = 0x0AAA;
constexpr std::uint32_t kAlertStatus = 2;
constexpr int kDf17 = 17 << 3 | 5;

Frame squitter(std::uint64_t message, int first_byte = kDf17) {
  Frame frame{14, {static_cast<std::uint8_t>(first_byte), 0x4C, 0xA1, 0xB2}};
  for (int i = 0; i < 7; ++i) {
    frame.bytes[4 + i] = static_cast<std::uint8_t>(message >> (48 - 8 * i));
  }
  return sealed(frame, 0);
}

Frame identity_reply(std::uint32_t field, std::uint32_t status = 0) {
  Frame frame = short_frame(5, field, 0);
  frame.bytes[0] |= status;
  return sealed(frame, kAddress);
}

Frame status_reply(std::uint32_t status) {
  Frame frame = altitude_reply(kAddress, 3000);
  frame.bytes[0] |= status;
  return sealed(frame, kAddress);
}

Frame status_squitter(std::uint64_t state, std::uint64_t field) {
  return squitter(0xE1ULL << 48 | state << 45 | field << 32);
}

Frame callsign_squitter(std::string_view callsign, int first_byte = kDf17) {
  std::uint64_t message = 0x23;
  for (const char sign : callsign) {
    message = message << 6 | (sign & 0x3F);
  }
  return squitter(message, first_byte);
}

Frame callsign_reply(std::string_view callsign) {
  Frame frame = callsign_squitter(callsign);
  std::ranges::copy_n(altitude_reply(kAddress, 3000).bytes.begin(), 4, frame.bytes.begin());
  frame.bytes[0] = 20 << 3;
  frame.bytes[4] = 0x20;
  return sealed(frame, kAddress);
}

// With no position.
Frame altitude_squitter(double altitude_m) {
  const std::uint64_t field = frame_bits(altitude_reply(kAddress, altitude_m), 20, 13);
  return squitter((field >> 7 << 6 | (field & 0x3F)) << 36);
}

Flight at_height(double height_m, double climb_m_per_s = 0, double km_per_s = 0.06) {
  return {.path = [=](double s) {
    return Eigen::Vector3d{km_per_s * s - 2, 2, height_m + climb_m_per_s * s};
  }};
}

// What it sends, by the second and by the reply's number.
using Script = std::function<Frame(double, int)>;

struct Flown {
  Flown(const Flight& flight, const Script& script, Duration length = 40s) {
    Sky sky;
    sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
    int number = 0;
    for (Duration time = 0s; time < length; time += 170ms) {
      sky.send(script(to_seconds(time), number++), flight.at(kStart + time), kStart + time);
    }
    const LaneOutput output = sky.run(length);
    EXPECT_TRUE(output ==
                sky.run(length, [](Lane& lane) { lane = Lane::load(lane.save()).value(); }));
    reports = output.mode_s.reports;
  }

  // One a second, or the test fails.
  [[nodiscard]] std::vector<Report> between(Duration from, Duration to) const {
    std::vector<Report> found;
    std::ranges::copy_if(reports, std::back_inserter(found), [&](const Report& report) {
      return report.time >= kStart + from && report.time < kStart + to;
    });
    EXPECT_GE(std::ssize(found), (to - from) / 1s - 1);
    return found;
  }

  std::vector<Report> reports;
};

void expect_true_height(const Report& report, const Flight& flight) {
  if (report.height_dm) {
    EXPECT_NEAR(*report.height_dm / 10.0, vertical_at(flight.at(report.time)).height_m,
                4 * report.accuracy.height_cm.value() / 100.0);
  }
}

std::int32_t sent_ft(double altitude_m) {
  return mode_s_altitude(altitude_reply(kAddress, altitude_m)).value().ft;
}

// Of two aircraft on one address, 2,000 ft apart. The upper is `ahead_km` of the lower.
std::vector<Report> reports_of_twins(const std::function<double(double)>& ahead_km,
                                     Duration emergency_from = 1h, bool share_a_squawk = false) {
  const Flight upper{.path = [&](double s) {
    return Eigen::Vector3d{0.06 * s - 2 + ahead_km(s), 2, 3610};
  }};
  const std::array flights{at_height(3000), upper};
  const std::array squawks{kSquawk1200, share_a_squawk ? kSquawk1200 : kSquawk2000};
  Sky sky;
  sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
  int number = 0;
  for (Duration time = 0s; time < 60s; time += 85ms, ++number) {
    const Flight& flight = flights.at(number % 2);
    sky.send(number % 4 < 2 ? altitude_reply(kAddress, flight.path(0).z())
                            : identity_reply(number % 2 == 1 && time > emergency_from
                                                 ? kSquawk7700
                                                 : squawks.at(number % 2)),
             flight.at(kStart + time), kStart + time);
  }
  return sky.run(60s).mode_s.reports;
}

TEST(ModeSClaims, TwoOnOneAddressThatAreFirstHeardOneAboveTheOtherAreTwoTargets) {
  std::map<Target, int> with_codes;
  for (const Report& report : reports_of_twins([](double /*s*/) { return 0.1; })) {
    if (report.squawk && report.pressure_alt_ft) {
      EXPECT_EQ(report.squawk, report.pressure_alt_ft > 11'000 ? 02000 : 01200);
      ++with_codes[report.target];
    }
  }
  ASSERT_EQ(with_codes.size(), 2U);
  EXPECT_GE(std::min(with_codes.begin()->second, with_codes.rbegin()->second), 50);
}

TEST(ModeSClaims, ASquawkThatGoesToAndFroIsNull) {
  for (const std::uint32_t status : {0U, kAlertStatus}) {
    const Flown flown(at_height(3000), [=](double s, int number) {
      return identity_reply(s < 15 && number % 2 == 0 ? kSquawk1200 : kSquawk2000, status);
    });
    for (const Report& report : flown.between(1s, 15s)) {
      EXPECT_FALSE(report.squawk || report.former_squawk);
    }
    EXPECT_EQ(flown.reports.back().squawk, 02000);
  }
}

TEST(ModeSClaims, ASquawkThatItsPilotReturnsToIsStated) {
  for (const std::uint32_t passing : {kSquawk1200, kSquawk7700}) {
    const Flown flown(at_height(3000), [=](double s, int /*number*/) {
      return identity_reply(s > 5 && s < 10 ? passing : kSquawk2000, s > 5 ? kAlertStatus : 0);
    });
    for (const Report& report : flown.between(11s, 25s)) {
      EXPECT_EQ(report.squawk, 02000);
    }
  }
}

TEST(ModeSClaims, TwoThatAlsoShareASquawkKeepTheirLevelsAsOnePassesOverTheOther) {
  std::map<Target, std::int32_t> levels_ft;
  int emergencies = 0;
  for (const Report& report :
       reports_of_twins([](double s) { return 0.02 * (s - 30); }, 36s, true)) {
    if (report.pressure_alt_ft) {
      const auto level = levels_ft.try_emplace(report.target, *report.pressure_alt_ft).first;
      EXPECT_EQ(report.pressure_alt_ft, level->second);
      EXPECT_TRUE(level->second > 11'000 || error_m(report, at_height(3000)) < 25);
    }
    if (report.squawk == 07700) {
      EXPECT_GT(levels_ft[report.target], 11'000);
      ++emergencies;
    }
  }
  EXPECT_EQ(levels_ft.size(), 2U);
  EXPECT_GE(emergencies, 22);
}

TEST(ModeSClaims, AnEmergencyOfOneOfTwoThatFlyStackedIsShownOnThatOne) {
  int shown = 0;
  for (const Report& report :
       reports_of_twins([](double s) { return 4e-3 * std::pow(std::min(s, 30.0) - 30, 2); }, 40s)) {
    if (report.squawk == 07700) {
      EXPECT_GT(report.pressure_alt_ft, 11'000);
      ++shown;
    }
  }
  EXPECT_GE(shown, 16);
}

TEST(ModeSClaims, TwoOnOneAddressKeepTheirCodesAsOnePassesOverTheOther) {
  std::map<Target, Report> first;
  int count = 0;
  for (const Report& report :
       reports_of_twins([](double s) { return 1e-4 * std::pow(s - 30, 3); })) {
    if (report.squawk && report.pressure_alt_ft) {
      const Report& own = first.try_emplace(report.target, report).first->second;
      EXPECT_EQ(report.squawk, own.squawk);
      EXPECT_EQ(report.pressure_alt_ft, own.pressure_alt_ft);
      ++count;
    }
  }
  EXPECT_EQ(first.size(), 2U);
  EXPECT_GT(count, 100);
}

TEST(ModeSClaims, AClimbIsNotCarriedThroughAStop) {
  for (const double climb_m_per_s : {-15.0, 15.0}) {
    const auto height_m = [=](double s) { return 900 + climb_m_per_s * std::min(s, 20.0); };
    const Flight flight{.path = [=](double s) {
      return Eigen::Vector3d{0.06 * s - 2, 18, height_m(s)};
    }};
    Sky sky;
    sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
    for (Duration time = 0s; time < 40s; time += 170ms) {
      if (time < 20s || time > 32s) {
        const bool has_altitude = time < 20s || time > 34s;
        sky.send(has_altitude ? altitude_reply(kAddress, height_m(to_seconds(time)))
                              : all_call(kAddress),
                 flight.at(kStart + time), kStart + time);
      }
    }
    const std::vector<Report> reports = sky.run(40s).mode_s.reports;
    for (const Report& report : reports) {
      const double true_m = height_m(to_seconds(report.time - kStart));
      EXPECT_NEAR(report.height_dm ? *report.height_dm / 10.0 : true_m, true_m, 100);
      EXPECT_NEAR(report.pressure_alt_ft.value_or(sent_ft(true_m)), sent_ft(true_m), 300);
    }
    EXPECT_TRUE(reports.size() > 24 && reports.back().height_dm);
  }
}

TEST(ModeSClaims, AnAltitudeThatJumpsIsNullUntilItJumpsBack) {
  for (const double height_m : {400.0, 9000.0}) {
    for (const double error_m : {-300.0, 300.0, 1200.0, 5000.0}) {
      SCOPED_TRACE(testing::Message() << height_m << " " << error_m);
      const Flight flight = at_height(height_m);
      const Flown flown(flight, [&](double s, int /*number*/) {
        return altitude_reply(kAddress, height_m + (s > 10 && s < 25 ? error_m : 0));
      });
      for (const Report& report : flown.between(13s, 25s)) {
        EXPECT_FALSE(report.pressure_alt_ft);
        EXPECT_TRUE(report.height_dm || height_m < 1000 || report.time < kStart + 15s);
        expect_true_height(report, flight);
      }
      for (const Report& report : flown.between(29s, 40s)) {
        EXPECT_EQ(report.pressure_alt_ft, sent_ft(height_m));
      }
    }
  }
}

TEST(ModeSClaims, TheTimingExposesAnAltitudeThatIsStuckOrWasNeverRight) {
  const Flight flight = at_height(6000, 15);
  for (const double claimed_m : {6000.0, 2000.0, 11'000.0}) {
    const Flown flown(
        flight, [&](double /*s*/, int /*number*/) { return altitude_reply(kAddress, claimed_m); });
    for (const Report& report : flown.between(30s, 40s)) {
      EXPECT_FALSE(report.pressure_alt_ft) << claimed_m;
      EXPECT_TRUE(report.height_dm);
      expect_true_height(report, flight);
    }
  }
}

TEST(ModeSClaims, StrayAltitudesAreIgnoredEvenIfOneComesFirst) {
  const Flown flown(at_height(1500), [](double /*s*/, int number) {
    return altitude_reply(kAddress, number % 4 == 0 ? 3000 + number * 977 % 9000 : 1500);
  });
  for (const Report& report : flown.between(4s, 40s)) {
    EXPECT_EQ(report.pressure_alt_ft, sent_ft(1500));
  }
}

TEST(ModeSClaims, OfTwoAltitudesTheOneThatTheTimingBearsOutIsReported) {
  for (const bool adsb_is_wrong : {true, false}) {
    const Flown flown(at_height(9000), [&](double /*s*/, int number) {
      return number % 2 == 0 ? altitude_squitter(adsb_is_wrong ? 10'000 : 9000)
                             : altitude_reply(kAddress, adsb_is_wrong ? 9000 : 10'000);
    });
    for (const Report& report : flown.between(5s, 40s)) {
      EXPECT_EQ(report.pressure_alt_ft, sent_ft(9000)) << adsb_is_wrong;
    }
  }
}

TEST(ModeSClaims, AWithdrawnAltitudeIsNullButOneThatAdsbNeverHadIsNot) {
  const Flown flown(at_height(3000, 12), [](double s, int number) {
    if (number % 2 == 0) {
      return squitter(0);
    }
    return s < 20 ? altitude_reply(kAddress, 3000 + 12 * s) : short_frame(4, 0, kAddress);
  });
  for (const Report& report : flown.between(3s, 20s)) {
    EXPECT_TRUE(report.pressure_alt_ft);
  }
  for (const Report& report : flown.between(23s, 40s)) {
    EXPECT_FALSE(report.pressure_alt_ft);
  }
}

TEST(ModeSClaims, BlanksBetweenAltitudesWithdrawNothing) {
  const Frame hollow = squitter(15ULL << 51 | 0x15ULL << 29);
  for (const Frame& blank : {hollow, squitter(0), short_frame(4, 0, kAddress)}) {
    for (const int radar_every : {6, 1000}) {
      const Flown flown(at_height(1500), [&](double /*s*/, int number) {
        if (number % 3 == 1) {
          return number % 2 == 0 ? blank : altitude_squitter(1500);
        }
        return number % radar_every == 0 ? altitude_reply(kAddress, 1500) : all_call(kAddress);
      });
      int nulls = 0;
      for (const Report& report : flown.between(5s, 40s)) {
        nulls += report.pressure_alt_ft == sent_ft(1500) ? 0 : 1;
        EXPECT_EQ(report.adsb, AdsbVerdict::kNotHeard);
      }
      EXPECT_LE(nulls, 1) << radar_every;  // The first blank may follow a pause in solving.
    }
  }
}

// Of each altitude that is stated, where one reply in `every` has one.
std::vector<double> altitude_errors_m(double pull_m_per_s2, double fastest_m_per_s, int every) {
  const double pulling_s = fastest_m_per_s / pull_m_per_s2;
  const Flight flight{.path = [=](double s) {
    const double pull_s = std::clamp(s - 10, 0.0, pulling_s);
    return Eigen::Vector3d{0.15 * s, 2, 10'000 + pull_m_per_s2 * pull_s * (s - 10 - pull_s / 2)};
  }};
  const Flown flown(flight, [&](double s, int number) {
    return number % every == 0 ? altitude_squitter(flight.path(s).z()) : all_call(kAddress);
  });
  std::vector<double> errors_m;
  for (const Report& report : flown.between(10s, 40s)) {
    if (report.pressure_alt_ft) {
      errors_m.push_back(std::abs(*report.pressure_alt_ft * kMetresPerFoot -
                                  vertical_at(flight.at(report.time)).height_m));
    }
  }
  return errors_m;
}

TEST(ModeSClaims, TheAltitudeIsKeptThroughADive) {
  for (const auto& [pull_m_per_s2, fastest_m_per_s] :
       {std::pair{-10.0, -150.0}, {-20.0, -150.0}, {-30.0, -280.0}}) {
    for (const int every : {3, 6}) {
      SCOPED_TRACE(testing::Message() << pull_m_per_s2 << " " << every);
      const std::vector<double> errors_m = altitude_errors_m(pull_m_per_s2, fastest_m_per_s, every);
      ASSERT_GE(errors_m.size(), 29U);
      EXPECT_LT(std::ranges::max(errors_m), 90);
    }
  }
}

// journal/bugs/eased-limits.md
TEST(KnownBug, AnAltitudeLagsAZoomAtFourG) {
  for (const int every : {3, 6}) {
    const std::vector<double> errors_m = altitude_errors_m(40, 240, every);
    ASSERT_GE(std::ranges::count_if(errors_m, [](double off_m) { return off_m < 90; }), 24);
    const double worst_m = std::ranges::max(errors_m);
    EXPECT_LT(worst_m, 150);
    EXPECT_NONFATAL_FAILURE(EXPECT_LT(worst_m, 90), "worst_m");
  }
}

TEST(ModeSClaims, AnAltitudeIsNotBroughtForwardThroughADiveBetweenARadarsPasses) {
  const Flight flight{.path = [](double s) {
    const double pull_s = std::clamp(s - 10, 0.0, 7.5);
    return Eigen::Vector3d{0.15 * s, 2, 11'000 - 20 * pull_s * (s - 10 - pull_s / 2)};
  }};
  const Flown flown(
      flight,
      [&](double s, int number) {
        return number % 25 == 0 ? altitude_reply(kAddress, flight.path(s).z()) : all_call(kAddress);
      },
      55s);
  for (const Report& report : flown.between(5s, 55s)) {
    const double true_m = vertical_at(flight.at(report.time)).height_m;
    EXPECT_NEAR(report.pressure_alt_ft ? *report.pressure_alt_ft * kMetresPerFoot : true_m, true_m,
                90);
    EXPECT_TRUE(report.pressure_alt_ft || report.time < kStart + 45s);
  }
}

TEST(ModeSClaims, AnAltitudeEndsAsSoonAsTheTimingShowsADiveWheneverThatBegins) {
  for (const double pull_m_per_s2 : {-10, -20, 20}) {
    for (int phase = 0; phase < 8; ++phase) {
      const double from_s = 10 + 0.53 * phase;
      const Flight flight{.path = [=](double s) {
        const double pull_s = std::clamp(s - from_s, 0.0, 7.5);
        return Eigen::Vector3d{0.15 * s, 2 + 1.0 * phase,
                               9000 + pull_m_per_s2 * pull_s * (s - from_s - pull_s / 2)};
      }};
      const Flown flown(
          flight,
          [&](double s, int number) {
            return number % 25 == 0 ? altitude_reply(kAddress, flight.path(s).z())
                                    : all_call(kAddress);
          },
          25s);
      for (const Report& report : flown.between(5s, 25s)) {
        const double true_m = vertical_at(flight.at(report.time)).height_m;
        EXPECT_NEAR(report.pressure_alt_ft ? *report.pressure_alt_ft * kMetresPerFoot : true_m,
                    true_m, 90)
            << pull_m_per_s2 << " from " << from_s << " at " << to_seconds(report.time - kStart);
      }
    }
  }
}

TEST(ModeSClaims, AHardPullUpIsNoJump) {
  const Flight flight{.path = [](double s) {
    const double pull_s = std::clamp(s - 10, 0.0, 4.0);
    return Eigen::Vector3d{0.2 * s, 2, 500 + 10 * pull_s * pull_s + 80 * std::max(s - 14, 0.0)};
  }};
  const Flown flown(flight, [&](double s, int /*number*/) {
    return altitude_reply(kAddress, flight.path(s).z());
  });
  for (const Report& report : flown.between(3s, 40s)) {
    EXPECT_NEAR(report.pressure_alt_ft.value_or(0) * kMetresPerFoot,
                vertical_at(flight.at(report.time)).height_m, 60);
  }
}

TEST(ModeSClaims, ABalloonIsReportedWithOrWithoutAnAltitude) {
  const Flight flight = at_height(120'000 * kMetresPerFoot - 600, 0, 0.01);
  constexpr std::uint32_t kGillham120000Ft = 0x048E;
  const Frame altitude = short_frame(4, kGillham120000Ft, kAddress);
  ASSERT_EQ(mode_s_altitude(altitude).value().ft, 120'000);
  for (const bool has_altitude : {true, false}) {
    const Flown flown(flight, [&](double /*s*/, int number) {
      return has_altitude && number % 2 == 0 ? altitude : all_call(kAddress);
    });
    for (const Report& report : flown.between(3s, 40s)) {
      EXPECT_EQ(report.pressure_alt_ft, has_altitude ? std::optional(120'000) : std::nullopt);
      EXPECT_LT(error_m(report, flight), 50);
      expect_true_height(report, flight);
    }
  }
}

TEST(ModeSClaims, AnEmergencyByAdsbOutranksTheSquawkThatRadarsGet) {
  const Flown flown(at_height(3000), [](double s, int number) {
    if (number % 5 == 0) {
      return s > 10 && s < 30 ? status_squitter(1, kSquawk7700) : status_squitter(0, kSquawk2000);
    }
    return number % 5 == 2 ? identity_reply(kSquawk1200) : altitude_reply(kAddress, 3000);
  });
  for (const Report& report : flown.between(11s, 30s)) {
    EXPECT_EQ(report.squawk, 07700);
    EXPECT_EQ(report.emergency, Emergency::kGeneral);
  }
  for (const Report& report : flown.between(33s, 40s)) {
    EXPECT_EQ(report.squawk, 01200);
    EXPECT_EQ(report.emergency, Emergency::kNone);
  }
}

TEST(ModeSClaims, AnAlertOutdatesTheSquawkUntilTheNewOneIsHeard) {
  const Flown flown(at_height(3000), [](double s, int number) {
    if (number % 3 == 0 && (s < 8 || s > 35)) {
      return identity_reply(s < 8 ? kSquawk1200 : kSquawk2000);
    }
    return status_reply(s > 12 && s < 30 ? 2 : 0);
  });
  for (const Report& report : flown.between(10s, 12s)) {
    EXPECT_TRUE(report.squawk == 01200 && report.squawk_stale && !report.alert);
  }
  for (const Report& report : flown.between(13s, 35s)) {
    EXPECT_TRUE(!report.squawk && report.former_squawk == 01200);
    EXPECT_TRUE(report.alert || report.time > kStart + 30s);
  }
  for (const Report& report : flown.between(36s, 40s)) {
    EXPECT_TRUE(report.squawk == 02000 && !report.squawk_stale && !report.alert);
  }
}

TEST(ModeSClaims, AGapInHearingOutdatesTheSquawkUntilItIsHeardAgain) {
  ModeSClaims claims;
  claims.hear(identity_reply(kSquawk1200), kStart);
  claims.hear(all_call(kAddress), kStart + 9s);
  EXPECT_EQ(claims.squawk(kStart + 9s), 01200);
  claims.hear(all_call(kAddress), kStart + 29s);
  EXPECT_EQ(claims.squawk(kStart + 29s), std::nullopt);
  claims.hear(identity_reply(kSquawk1200), kStart + 30s);
  EXPECT_EQ(claims.squawk(kStart + 30s), 01200);
}

TEST(ModeSClaims, WhileFewRepliesAreHeardASquawkLastsOnlyAsLongAsThroughAGap) {
  ModeSClaims claims;
  claims.hear(identity_reply(kSquawk1200), kStart);
  for (const Duration later : {4s, 8s, 12s}) {
    claims.hear(all_call(kAddress), kStart + later);
    claims.note_partial_hearing(kStart + later);
    EXPECT_EQ(claims.squawk(kStart + later).has_value(), later < 10s);
  }
  claims.hear(identity_reply(kSquawk1200), kStart + 13s);
  claims.note_partial_hearing(kStart + 13s);
  EXPECT_EQ(claims.squawk(kStart + 13s), 01200);
}

TEST(ModeSClaims, WhatIsNoLongerSaidExpiresAndWhatIsRepeatedDoesNot) {
  const Flown flown(
      at_height(3000),
      [](double s, int number) {
        if (s > 70 || number % 30 > 3) {
          return all_call(kAddress);
        }
        return std::array{identity_reply(kSquawk1200, 5), callsign_squitter("WAM12   "),
                          status_squitter(3, 0), all_call(kAddress)}[number % 30];
      },
      135s);
  for (const Report& report : flown.between(7s, 70s)) {
    EXPECT_TRUE(report.squawk == 01200 && report.callsign == "WAM12" && report.ident);
    EXPECT_EQ(report.emergency, Emergency::kMinimumFuel);
  }
  for (const Report& report : flown.between(131s, 135s)) {
    EXPECT_TRUE(!report.squawk && report.callsign.empty() && !report.ident);
    EXPECT_EQ(report.emergency, Emergency::kNone);
  }
}

TEST(ModeSClaims, ABlankOrIllegibleCallsignWithdrawsTheOldOne) {
  for (const std::string_view later : {"        ", "@@@@@@@@", "D-EFGH  "}) {
    const Flown flown(at_height(3000), [&](double s, int number) {
      return number % 10 == 0 ? callsign_squitter(s < 10 ? "WAM12   " : later) : status_reply(0);
    });
    EXPECT_EQ(flown.between(8s, 10s).at(0).callsign, "WAM12");
    for (const Report& report : flown.between(12s, 40s)) {
      EXPECT_EQ(report.callsign, "");
    }
  }
}

TEST(ModeSClaims, TheGroundBitIsBelievedUnlessTheAircraftMustBeFlying) {
  const auto on_ground = [](const Flight& flight) {
    const Flown flown(flight, [&](double /*s*/, int number) {
      Frame frame = altitude_reply(kAddress, flight.path(0).z());
      frame.bytes[0] |= 1;
      return number % 20 == 0 ? sealed(frame, kAddress) : short_frame(0, 0, kAddress);
    });
    return std::ranges::count_if(flown.between(10s, 40s), &Report::on_ground);
  };
  EXPECT_GE(on_ground(at_height(150, 0, 0.01)), 29);
  EXPECT_EQ(on_ground(at_height(150, 0, 0.2)), 0);
  EXPECT_EQ(on_ground(at_height(9000, 0, 0.05)), 0);
}

TEST(ModeSClaims, AnEmergencyCodeEndsWithItsAlert) {
  const Flown flown(at_height(3000), [](double s, int number) {
    return s < 8 && number % 3 == 0 ? identity_reply(kSquawk7700, 2) : status_reply(s < 26 ? 2 : 0);
  });
  for (const Report& report : flown.between(2s, 26s)) {
    EXPECT_EQ(report.squawk, 07700);
  }
  for (const Report& report : flown.between(27s, 40s)) {
    EXPECT_EQ(report.squawk, std::nullopt);
  }
}

TEST(ModeSClaims, AnEmergencyCodeThatIsStillBroadcastOutlastsAGapInItsAlert) {
  const Flown flown(at_height(3000), [](double s, int number) {
    if (number % 5 == 1) {
      return status_squitter(1, kSquawk7700);
    }
    return s < 8 && number % 3 == 0 ? identity_reply(kSquawk7700, 2) : status_reply(s < 10 ? 2 : 0);
  });
  for (const Report& report : flown.between(12s, 30s)) {
    EXPECT_EQ(report.squawk, 07700);
  }
}

TEST(ModeSClaims, ARegisterReplacesTheBroadcastCallsignOnlyOnceThatHasStopped) {
  const Flown flown(
      at_height(3000),
      [](double s, int number) {
        if (number % 30 == 0 && s < 40) {
          return callsign_squitter("WAM12   ");
        }
        if (number % 30 == 10 && (s > 40 || number % 60 == 10)) {
          return callsign_reply(s > 40 ? "WAM34   " : s > 20 ? "XQ7 K2M9" : "@@@@@@@@");
        }
        return status_reply(0);
      },
      70s);
  for (const Report& report : flown.between(2s, 40s)) {
    EXPECT_EQ(report.callsign, "WAM12");
  }
  for (const Report& report : flown.between(60s, 70s)) {
    EXPECT_EQ(report.callsign, "WAM34");
  }
}

TEST(ModeSClaims, AnEmergencyIsNamedOnlyAsItsVersionOfAdsbMeansIt) {
  using enum Emergency;
  constexpr std::uint64_t kUnheard = 8;
  for (const auto& [version, state, name] :
       std::initializer_list<std::tuple<std::uint64_t, std::uint64_t, Emergency>>{
           {2, 2, kMedical},
           {2, 6, kDownedAircraft},
           {0, 6, kGeneral},
           {3, 2, kNoCommunications},
           {3, 7, kGeneral},
           {4, 2, kGeneral},
           {3, 6, kGeneral},
           {3, 3, kMinimumFuel},
           {kUnheard, 2, kGeneral}}) {
    const Flown flown(
        at_height(3000),
        [version = version, state = state](double s, int number) {
          if (s > 5 && number % 15 == 1 && version != kUnheard) {
            return squitter(31ULL << 51 | version << 13);
          }
          return number % 5 == 0 ? status_squitter(state, kSquawk1200) : status_reply(0);
        },
        15s);
    for (const Report& report : flown.between(7s, 15s)) {
      EXPECT_EQ(report.emergency, name) << version << " " << state;
      EXPECT_EQ(report.emergency_state, state);
    }
  }
}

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

TEST(ModeSClaims, ASecondEncoderThatReadsOtherwiseDoesNotTakeOver) {
  for (const double error_m : {-100.0, 90.0, 180.0}) {
    for (const int radar_every : {5, 28, 70}) {
      SCOPED_TRACE(testing::Message() << error_m << " " << radar_every);
      const Flown flown(
          at_height(1500),
          [&](double s, int number) {
            if (s < 8 || number % radar_every == 0) {
              return altitude_reply(kAddress, 1500);
            }
            return s > 20 && number % 3 == 0 ? altitude_squitter(1500 + error_m)
                                             : all_call(kAddress);
          },
          60s);
      for (const Report& report : flown.between(20s, 60s)) {
        EXPECT_EQ(report.pressure_alt_ft, sent_ft(1500));
      }
    }
  }
}

// It flies through the level at which one of its two encoders has stuck.
TEST(ModeSClaims, AStepFromOneEncoderToTheOtherIsNotBroughtForwardAsAClimb) {
  constexpr double kStuckM = 3000;
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 400; ++trial) {
    const double climb_m_per_s = (trial % 2 == 0 ? 1 : -1) * (4 + trial % 5 * 4);
    const auto true_m = [=](double s) { return kStuckM + climb_m_per_s * (s - 15); };
    const Flown flown(at_height(true_m(0), climb_m_per_s), [&](double s, int) {
      const bool by_adsb = random() % 2 == 0;
      const double sent_m = by_adsb == (trial % 4 < 2) ? kStuckM : true_m(s);
      if (random() % (1 + trial % 7) != 0) {
        return all_call(kAddress);
      }
      return by_adsb ? altitude_squitter(sent_m) : altitude_reply(kAddress, sent_m);
    });
    for (const Report& report : flown.reports) {
      if (const auto up_cm_per_s = report.velocity.value_or(Velocity{}).up_cm_per_s) {
        // It is either encoder's.
        EXPECT_LT(
            std::min(std::abs(0.01 * *up_cm_per_s), std::abs(0.01 * *up_cm_per_s - climb_m_per_s)),
            5)
            << trial;
      }
      if (report.pressure_alt_ft && !report.altitude_stale &&
          std::abs(*report.pressure_alt_ft - sent_ft(kStuckM)) > 200) {
        EXPECT_NEAR(*report.pressure_alt_ft, sent_ft(true_m(to_seconds(report.time - kStart))), 200)
            << trial;
      }
    }
  }
}

TEST(ModeSClaims, ADescentEndsAtTouchdown) {
  const Flight flight{.path = [](double s) {
    return Eigen::Vector3d{0.06 * s - 2, 2, 15 + 4 * std::max(20 - s, 0.0)};
  }};
  const Flown flown(
      flight,
      [&](double s, int /*number*/) {
        return s < 20 ? altitude_reply(kAddress, flight.path(s).z()) : squitter(7ULL << 51);
      },
      60s);
  for (const Report& report : flown.between(21s, 60s)) {
    EXPECT_TRUE(report.on_ground);
    EXPECT_EQ(report.velocity.value().up_cm_per_s.value_or(0), 0);
    EXPECT_NEAR(report.pressure_alt_ft.value_or(50), 50, 25);
  }
}

TEST(ModeSClaims, AnAircraftOnTheGroundIsNotPutAtTheFlightLevelThatItSends) {
  const Flight flight = at_height(15, 0, 0.008);
  const Flown flown(flight, [](double /*s*/, int /*number*/) { return altitude_squitter(10'668); });
  for (const Report& report : flown.between(2s, 40s)) {
    EXPECT_FALSE(report.pressure_alt_ft);
    expect_true_height(report, flight);
  }
}

TEST(ModeSClaims, AnAltitudeThatClimbsOnTheSpotGivesAHeightOnlyIfTheTimingBearsItOut) {
  for (const bool climbs : {false, true}) {
    const Flight flight = at_height(15, climbs ? 10 : 0, 0);
    const Flown flown(
        flight, [](double s, int /*number*/) { return altitude_reply(kAddress, 15 + 10 * s); },
        150s);
    for (const Report& report : flown.between(17s, 150s)) {
      expect_true_height(report, flight);
      EXPECT_TRUE(report.pressure_alt_ft || !climbs);
      EXPECT_TRUE(report.height_dm || !climbs || report.time < kStart + 120s);
    }
  }
}

// Two worlds: 20 km from the nearest station, the same frames from 200 m and from 350 m arrive
// alike to 10 ns, which is less than a station's lasting error.
TEST(ModeSClaims, AHeightThatAFalseAltitudeCouldSpoilIsSaidToBeUnchecked) {
  const auto flown_at = [](double height_m, double claimed_m, double north_km = 2) {
    const Flight flight{.path = [=](double s) {
      return Eigen::Vector3d{0.06 * s - 2, north_km, height_m};
    }};
    return Flown(flight,
                 [=](double /*s*/, int /*number*/) { return altitude_reply(kAddress, claimed_m); })
        .between(10s, 40s);
  };
  for (const Geodetic& station : eight_stations()) {
    const auto flight_ns = [&](double height_m) {
      return test_sky::true_flight_ns(to_ecef(test_sky::place(0, 18, height_m)), to_ecef(station));
    };
    EXPECT_NEAR(flight_ns(200), flight_ns(350), 10);
  }
  for (const double height_m : {200.0, 350.0}) {
    for (const Report& report : flown_at(height_m, 350, 18)) {
      EXPECT_EQ(report.height_unchecked, report.height_dm.has_value());
    }
  }
  EXPECT_GT(std::ranges::count_if(flown_at(350, 350, 18), &Report::height_unchecked), 0);
  for (const double height_m : {400, 700, 1000, 1400, 2000, 3000, 5000, 9000}) {
    for (const double error_m : {-240.0, -150.0, 150.0, 240.0}) {
      for (const Report& report : flown_at(height_m, height_m + error_m)) {
        EXPECT_TRUE(!report.height_dm || report.height_unchecked ||
                    std::abs(*report.height_dm / 10.0 - height_m) < 150)
            << height_m << " " << error_m;
      }
    }
  }
  for (const Report& report : flown_at(3000, 3000)) {
    EXPECT_TRUE(report.height_dm && !report.height_unchecked);
  }
}

// Where the timing cannot tell its height.
Flight low_and_far(double height_m = 400, double north_km = 18) {
  return {.path = [=](double s) { return Eigen::Vector3d{0.06 * s - 2, north_km, height_m}; }};
}

TEST(ModeSClaims, AnAltitudeThatWasAlwaysOffIsWithinTheErrorOfOutputsThatHaveNoFlag) {
  int unchecked = 0;
  int need_the_wider_error = 0;
  for (const double north_km : {18, 70}) {
    for (const double height_m : {50, 400, 1000, 2000, 4000}) {
      for (const double claimed_m : {0, 250, 550, 1200, 2200, 4000}) {
        const Flown flown(
            low_and_far(height_m, north_km),
            [=](double /*s*/, int /*number*/) { return altitude_reply(kAddress, claimed_m); }, 20s);
        for (const Report& report : flown.reports) {
          if (report.height_unchecked) {
            ++unchecked;
            EXPECT_NEAR(report.height_dm.value() / 10.0, height_m,
                        1.96 * unconditional_accuracy(report).height_cm.value() / 100);
            const double off_m = std::abs(report.height_dm.value() / 10.0 - height_m);
            need_the_wider_error += off_m > 1.96 * report.accuracy.height_cm.value() / 100 ? 1 : 0;
          }
        }
      }
    }
  }
  EXPECT_GT(unchecked, 50);
  EXPECT_GT(need_the_wider_error, 0);
}

TEST(ModeSClaims, AnAltitudeNearTheGroundIsNotUpheldByLeavingOutTheStationsThatBelieIt) {
  for (const double north_km : {2, 18}) {
    for (const double claimed_m : {0, 250, 550}) {
      const Flight flight = low_and_far(4000, north_km);
      const Flown flown(flight, [=](double /*s*/, int /*number*/) {
        return altitude_reply(kAddress, claimed_m);
      });
      for (const Report& report : flown.between(3s, 40s)) {
        EXPECT_FALSE(report.pressure_alt_ft) << north_km << " " << claimed_m;
        expect_true_height(report, flight);
      }
    }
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

// There the timing is so vague that it often strays far enough to withhold a true height.
std::vector<Report> with_heights(std::vector<Report> reports) {
  std::erase_if(reports, [](const Report& report) { return !report.height_dm; });
  EXPECT_GE(reports.size(), 10U);
  return reports;
}

// Two worlds: it flies level, or begins to dive just after a radar has passed.
TEST(ModeSClaims, AnAltitudeThatAnUnseenDiveCouldHaveLeftIsSaidToBeStale) {
  const Flight level = low_and_far();
  const Flight diving{.path = [&](double s) {
    const double pull_s = std::max(s - 12.75, 0.0);
    return Eigen::Vector3d(level.path(s) - Eigen::Vector3d{0, 0, 10 * pull_s * pull_s});
  }};
  std::vector<double> later_ns;
  for (const Geodetic& station : eight_stations()) {
    later_ns.push_back(test_sky::true_flight_ns(diving.at(kStart + 17s), to_ecef(station)) -
                       test_sky::true_flight_ns(level.at(kStart + 17s), to_ecef(station)));
  }
  EXPECT_LT(std::ranges::max(later_ns) - std::ranges::min(later_ns), 10);
  for (const Flight& flight : {level, diving}) {
    const Flown flown(
        flight,
        [&](double s, int number) {
          return number % 25 == 0 ? altitude_reply(kAddress, level.path(s).z())
                                  : all_call(kAddress);
        },
        17s);
    int current = 0;
    for (const Report& report : flown.between(5s, 17s)) {
      if (report.pressure_alt_ft && !report.altitude_stale) {
        ++current;
        EXPECT_NEAR(*report.pressure_alt_ft * kMetresPerFoot,
                    vertical_at(flight.at(report.time)).height_m, 90);
      }
    }
    EXPECT_GE(current, 6);
  }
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

TEST(ModeSClaims, AnAnonymousAddressIsNotTheIcaoAircraftWithTheSameBits) {
  Sky sky;
  const Flight vehicle{.path = [](double /*s*/) { return Eigen::Vector3d{-4, 6, 3000}; }};
  sky.fly({}, 0s, 20s);
  for (Duration time = 2s; time < 20s; time += 170ms) {
    sky.send(callsign_squitter("FOLLOWME", 18 << 3 | 1), vehicle.at(kStart + time), kStart + time);
  }
  std::array<int, 2> counts{};
  for (const Report& report : sky.run(20s).mode_s.reports) {
    const bool is_vehicle = error_m(report, vehicle) < 150;
    ++counts.at(is_vehicle ? 1 : 0);
    EXPECT_EQ(report.address_type, is_vehicle ? AddressType::kNonIcao : AddressType::kIcao);
    EXPECT_EQ(report.callsign, is_vehicle ? "FOLLOWME" : "");
    EXPECT_FALSE(report.shared_address);
  }
  EXPECT_GE(std::ranges::min(counts), 16);
}

}  // namespace
}  // namespace wam::engine
