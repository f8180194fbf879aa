// Which squawk, callsign and flags of a transponder are believed: flights through a whole lane.
#include <gtest/gtest.h>

#include "engine/mode_s/mode_s_claims.h"
#include "engine/mode_s/test_scripts.h"

namespace wam::engine::test_flights::scripts {
namespace {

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

}  // namespace
}  // namespace wam::engine::test_flights::scripts
