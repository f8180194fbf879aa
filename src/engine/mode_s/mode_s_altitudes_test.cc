// When a transponder's altitude is believed: flights through a whole lane.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "engine/mode_s/test_scripts.h"
#include "engine/unconditional.h"

namespace wam::engine::test_flights::scripts {
namespace {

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

}  // namespace
}  // namespace wam::engine::test_flights::scripts
