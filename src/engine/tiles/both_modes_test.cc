// Aircraft that send both Mode S and Mode A/C.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "engine/mode_ac/test_mode_ac.h"
#include "engine/unconditional.h"

namespace wam::engine::test_flights {
namespace {

constexpr Code kOwn = 02451;
constexpr Code kEmergency = 07700;
constexpr std::uint32_t kOwnInModeS = 0x1312;
constexpr std::uint32_t kEmergencyInModeS = 0x0AAA;

OldAircraft light_aircraft() { return straight({-2, 1, 2000}, {0.07, 0, 0}, kOwn); }

std::vector<Report> between(std::vector<Report> reports, Duration from, Duration to) {
  std::erase_if(reports, [&](const Report& report) {
    return report.time < kStart + from || report.time > kStart + to ||
           report.target.kind != TargetKind::kModeS;
  });
  EXPECT_GE(std::ssize(reports), (to - from) / 1s - 1);
  return reports;
}

void ask_squawk_in_mode_s(Sky& sky, const Flight& flight, Duration until,
                          std::uint32_t field = kOwnInModeS) {
  for (WallTime time = kStart + 1s; time < kStart + until; time = time + 4300ms) {
    sky.send(short_frame(5, field, flight.address), flight.at(time), time);
  }
}

TEST(BothModes, AnEmergencyThatOnlyModeARepliesCarryIsShownWhileItLasts) {
  for (const Duration asked_until : {0s, 8s}) {
    OldAircraft aircraft = light_aircraft();
    aircraft.squawk = [](double s) { return s > 10 && s < 35 ? kEmergency : kOwn; };
    Sky sky;
    sky.fly(aircraft.flight, 0s, 55s);
    ask_squawk_in_mode_s(sky, aircraft.flight, asked_until);
    interrogate(sky, {&aircraft, 1}, 100ms, 55s, 1700ms);
    const std::vector<Report> reports = publish(sky, 55s).reports;
    for (const Report& report : between(reports, 26s, 35s)) {
      EXPECT_EQ(report.squawk, kEmergency) << asked_until / 1s;
      EXPECT_TRUE(are_codes_unchecked(report));
    }
    for (const Report& report : between(reports, 40s, 55s)) {
      EXPECT_NE(report.squawk, kEmergency);
      EXPECT_FALSE(are_codes_unchecked(report));
    }
  }
}

// There its lane places it only every 2 s or so.
TEST(BothModes, EnRouteSuchAnEmergencyIsShownFromTheSecondPassOfARadar) {
  constexpr Duration kTurn = 4300ms;
  const OldAircraft aircraft = straight({40, 0, 9000}, {0.07, 0, 0}, kEmergency);
  for (Duration first = 8s; first < 13s; first += 500ms) {
    Sky sky;
    sky.fly(aircraft.flight, 0s, 30s);
    interrogate(sky, {&aircraft, 1}, first, 30s, kTurn);
    std::vector<Report> reports = publish(sky, 30s).reports;
    std::erase_if(reports,
                  [&](const Report& one) { return one.time < kStart + first + kTurn + 100ms; });
    ASSERT_GE(reports.size(), 2U);
    ASSERT_LE(reports.size(), 4U);
    EXPECT_EQ(reports.front().squawk, kEmergency) << to_seconds(first);
  }
}

TEST(BothModes, ASquawkFromModeSIsNullOnceModeARepliesCarryOnlyOthers) {
  for (const auto& [before, field] :
       {std::pair{kEmergency, kEmergencyInModeS}, {kOwn, kOwnInModeS}}) {
    OldAircraft aircraft = light_aircraft();
    aircraft.squawk = [before](double s) { return s < 22 ? before : Code{07000}; };
    Sky sky;
    sky.fly(aircraft.flight, 0s, 50s);
    ask_squawk_in_mode_s(sky, aircraft.flight, 8s, field);
    interrogate(sky, {&aircraft, 1}, 100ms, 50s, 1700ms);
    const std::vector<Report> reports = publish(sky, 50s).reports;
    for (const Report& report : between(reports, 5s, 22s)) {
      EXPECT_EQ(report.squawk, before);
    }
    for (const Report& report : between(reports, 30s, 50s)) {
      EXPECT_EQ(report.squawk, std::nullopt) << before;
    }
  }
}

TEST(BothModes, AnEmergencyFromModeSIsNotWithdrawnByAMode2CodeOrByBeingAskedAgain) {
  const OldAircraft aircraft = straight({-2, 1, 2000}, {0.07, 0, 0}, kEmergency);
  const OldAircraft mode_2 = straight({-2, 1, 2000}, {0.07, 0, 0}, 03617);
  for (const bool has_mode_2 : {false, true}) {
    Sky sky;
    sky.fly(aircraft.flight, 0s, 45s);
    for (const WallTime asked : {kStart + 2s, kStart + 17s, kStart + 32s}) {
      sky.send(short_frame(5, kEmergencyInModeS, aircraft.flight.address),
               aircraft.flight.at(asked), asked);
    }
    interrogate(sky, {&aircraft, 1}, 100ms, 45s, 1700ms);
    interrogate(sky, {&mode_2, has_mode_2 ? 1U : 0U}, 102ms, 45s, 1700ms);
    for (const Report& report : between(publish(sky, 45s).reports, 3s, 45s)) {
      EXPECT_EQ(report.squawk, kEmergency) << has_mode_2;
      EXPECT_FALSE(are_codes_unchecked(report));
    }
  }
}

// It begins to circle at 2 g, as its fixes become too coarse to show that.
TEST(BothModes, AModeAcReplyDoesNotStandInForATrackThatMayHaveMissedATurn) {
  const OldAircraft glider{{.path = [](double s) {
    const double turned = 0.5 * std::max(s - 15, 0.0);
    return Eigen::Vector3d{0.04 * std::min(s, 15.0) + 0.08 * std::sin(turned),
                           2 - 0.08 * std::cos(turned), 2000};
  }}};
  Sky sky;
  sky.adjust = [map = calm_weather()](Context::Parts& parts) {
    parts.heights = map;
    const auto sites = std::make_shared<const Sites>(parts.clocks->sites());
    const double sigma_ns = parts.tick.time > kStart + 15s ? 600 : 20;
    parts.clocks =
        std::make_shared<const ClockTable>(sites, ideal_clocks(*sites, parts.tick.time, sigma_ns));
  };
  const Flight& flight = glider.flight;
  for (WallTime time = kStart; time < kStart + 30s; time = time + 1800ms) {
    sky.send(altitude_reply(flight.address, 2000), flight.at(time), time);
    sky.send(all_call(flight.address), flight.at(time + 900ms), time + 900ms);
  }
  interrogate(sky, {&glider, 1}, 100ms, 30s);
  const std::vector<Report> reports = publish(sky, 30s).reports;
  EXPECT_GE(reports.size(), 13U);
  for (const Report& report : reports) {
    EXPECT_LT(error_m(report, glider.flight), 100) << to_seconds(report.time - kStart);
  }
}

TEST(BothModes, AWingmansEmergencyIsNotGivenToAnAircraftThatSendsItsOwnSquawk) {
  const OldAircraft leader = light_aircraft();
  const OldAircraft wingman = straight({-2, 1.03, 2000}, {0.07, 0, 0}, kEmergency);
  Sky sky;
  sky.fly(leader.flight, 0s, 30s);
  ask_squawk_in_mode_s(sky, leader.flight, 30s);
  interrogate(sky, {&leader, 1}, 100ms, 30s, 1700ms);
  interrogate(sky, {&wingman, 1}, 102ms, 30s, 1700ms);
  for (const Report& report : between(publish(sky, 30s).reports, 5s, 30s)) {
    EXPECT_EQ(report.squawk, kOwn);
  }
}

// Their replies merge, but in one pass of five one of them answers alone.
TEST(BothModes, TheSumOfItsSquawkAndAWingmansIsNoEmergencyWhileEitherAnswersAloneAtTimes) {
  for (const Code alone : {07000, 04500}) {
    OldAircraft pair = light_aircraft();
    pair.squawk = [=](double s) {
      return static_cast<int>(s / 1.7) % 5 == 1 ? alone : Code{07500};
    };
    Sky sky;
    sky.fly(pair.flight, 0s, 45s);
    interrogate(sky, {&pair, 1}, 100ms, 45s, 1700ms);
    for (const Report& report : between(publish(sky, 45s).reports, 5s, 45s)) {
      EXPECT_EQ(report.squawk, std::nullopt) << alone;
    }
  }
}

TEST(BothModes, TheOldSquawkIsNotStatedAgainWhileAnEmergencyIsInDoubt) {
  OldAircraft aircraft = light_aircraft();
  aircraft.squawk = [](double s) { return s < 20 || (s > 23 && s < 25) ? kOwn : kEmergency; };
  Sky sky;
  sky.fly(aircraft.flight, 0s, 65s);
  ask_squawk_in_mode_s(sky, aircraft.flight, 2s);
  interrogate(sky, {&aircraft, 1}, 100ms, 65s, 1700ms);
  const std::vector<Report> reports = between(publish(sky, 65s).reports, 27s, 65s);
  EXPECT_EQ(std::ranges::count(reports, kOwn, &Report::squawk), 0);
  for (const Report& report : between(reports, 33s, 65s)) {
    EXPECT_EQ(report.squawk, kEmergency);
  }
}

TEST(BothModes, AFormerEmergencyDoesNotReturnBecauseAReplyLostAPulse) {
  constexpr Code kHijack = 07500;
  OldAircraft aircraft = light_aircraft();
  aircraft.squawk = [](double s) {
    return s < 20 ? kEmergency : s > 27 && s < 29 ? Code{07400} : kHijack;
  };
  Sky sky;
  sky.fly(aircraft.flight, 0s, 65s);
  ask_squawk_in_mode_s(sky, aircraft.flight, 2s, kEmergencyInModeS);
  interrogate(sky, {&aircraft, 1}, 100ms, 65s, 1700ms);
  const std::vector<Report> reports = between(publish(sky, 65s).reports, 27s, 65s);
  EXPECT_EQ(std::ranges::count(reports, kEmergency, &Report::squawk), 0);
  for (const Report& report : between(reports, 37s, 65s)) {
    EXPECT_EQ(report.squawk, kHijack);
  }
}

// Its 7500 and the wingman's 1200 add up to 7700. In one pass of five the wingman answers alone.
TEST(BothModes, AnEmergencyFromModeSStaysBesideAWingmanWhoseSumIsAnother) {
  constexpr Code kHijack = 07500;
  constexpr std::uint32_t kHijackInModeS = 0x0AA2;
  OldAircraft pair = light_aircraft();
  pair.squawk = [](double s) {
    return s < 20 ? kHijack : static_cast<int>(s / 1.7) % 5 == 3 ? Code{01200} : kEmergency;
  };
  Sky sky;
  sky.fly(pair.flight, 0s, 50s);
  ask_squawk_in_mode_s(sky, pair.flight, 2s, kHijackInModeS);
  interrogate(sky, {&pair, 1}, 100ms, 50s, 1700ms);
  for (const Report& report : between(publish(sky, 50s).reports, 5s, 50s)) {
    EXPECT_EQ(report.squawk, kHijack);
    EXPECT_FALSE(are_codes_unchecked(report));
  }
}

void expect_unchecked_until_20_s(const std::vector<Report>& reports, Code code) {
  for (const Report& report : between(reports, 5s, 20s)) {
    EXPECT_TRUE(report.squawk != code || are_codes_unchecked(report));
  }
  for (const Report& report : between(reports, 8s, 20s)) {
    EXPECT_EQ(report.squawk, code);
  }
}

// If neither ever answers alone, these are the very receptions of a true hijack.
TEST(BothModes, AnEmergencyThatMayBeItsSumWithAWingmanIsUnchecked) {
  const OldAircraft pair = straight({-2, 1, 2000}, {0.07, 0, 0}, 07000 | 04500);
  Sky sky;
  sky.fly(pair.flight, 0s, 20s);
  interrogate(sky, {&pair, 1}, 100ms, 20s, 1700ms);
  expect_unchecked_until_20_s(publish(sky, 20s).reports, 07500);
}

// They answer in turn as the wingman closes in, and from 22 s only together.
TEST(BothModes, TheSumWithAWingmanThatWasHeardBeforeIsNoEmergency) {
  constexpr std::uint32_t kVfrInModeS = 0x0A80;
  for (const Duration asked_until : {0s, 2s}) {
    OldAircraft pair = light_aircraft();
    pair.squawk = [](double s) -> Code {
      return s > 22 ? 07500 : s > 15 && static_cast<int>(s / 1.7) % 2 == 1 ? 04500 : 07000;
    };
    Sky sky;
    sky.fly(pair.flight, 0s, 45s);
    ask_squawk_in_mode_s(sky, pair.flight, asked_until, kVfrInModeS);
    interrogate(sky, {&pair, 1}, 100ms, 45s, 1700ms);
    const std::vector<Report> reports = between(publish(sky, 45s).reports, 5s, 45s);
    EXPECT_EQ(reports.front().squawk == 07000, asked_until > 0s);
    EXPECT_EQ(std::ranges::count(reports, 07500, &Report::squawk), 0) << asked_until / 1s;
  }
}

TEST(BothModes, CodesThatAKnobPassesOnItsWayAreNoWingmans) {
  OldAircraft aircraft = light_aircraft();
  aircraft.squawk = [](double s) -> Code {
    return s < 10 ? 07000 : s < 12 ? 07100 : s < 14 ? 07400 : 07500;
  };
  Sky sky;
  sky.fly(aircraft.flight, 0s, 30s);
  interrogate(sky, {&aircraft, 1}, 100ms, 30s, 1700ms);
  for (const Report& report : between(publish(sky, 30s).reports, 22s, 30s)) {
    EXPECT_EQ(report.squawk, 07500);
  }
}

// A lone aircraft's knob overshoots 7700, or not, in one pass. No sum with its squawk is 7700.
TEST(BothModes, AnEmergencyThatNoSumExplainsIsShownSoonAfterAPartOfItsCode) {
  const auto nulls_after = [](Code at_24_s) {
    OldAircraft aircraft = light_aircraft();
    aircraft.squawk = [=](double s) {
      return s < 20 ? kOwn : s > 23 && s < 25 ? at_24_s : kEmergency;
    };
    Sky sky;
    sky.fly(aircraft.flight, 0s, 50s);
    ask_squawk_in_mode_s(sky, aircraft.flight, 2s);
    interrogate(sky, {&aircraft, 1}, 100ms, 50s, 1700ms);
    const std::vector<Report> reports = between(publish(sky, 50s).reports, 35s, 50s);
    EXPECT_EQ(std::ranges::count(reports, kOwn, &Report::squawk), 0);
    return std::ranges::count_if(reports, [](const Report& each) { return !each.squawk; });
  };
  EXPECT_EQ(nulls_after(kEmergency), 0);
  EXPECT_EQ(nulls_after(07000), 0);
}

// The leader squawks 7000, so their merged replies read 7700. It answers alone from 20 to 23 s.
TEST(BothModes, AWingmansEmergencyIsUncheckedUntilTheLeaderAnswersAloneAndThenNull) {
  OldAircraft pair = light_aircraft();
  pair.squawk = [](double s) { return s > 20 && s < 23 ? Code{07000} : kEmergency; };
  Sky sky;
  sky.fly(pair.flight, 0s, 45s);
  interrogate(sky, {&pair, 1}, 100ms, 45s, 1700ms);
  const std::vector<Report> reports = publish(sky, 45s).reports;
  EXPECT_EQ(std::ranges::count(between(reports, 25s, 45s), kEmergency, &Report::squawk), 0);
  expect_unchecked_until_20_s(reports, kEmergency);
}

// Its own Mode 2 code, or the squawk of an aircraft at its place: nothing tells which.
TEST(KnownBug, AModeSAircraftsEmergencyInModeAIsNullBesideAMode2Code) {
  OldAircraft aircraft = light_aircraft();
  aircraft.squawk = [](double s) { return s > 10 ? kEmergency : kOwn; };
  const OldAircraft mode_2 = straight({-2, 1, 2000}, {0.07, 0, 0}, 03617);
  Sky sky;
  sky.fly(aircraft.flight, 0s, 45s);
  ask_squawk_in_mode_s(sky, aircraft.flight, 8s);
  interrogate(sky, {&aircraft, 1}, 100ms, 45s, 1700ms);
  interrogate(sky, {&mode_2, 1}, 102ms, 45s, 1700ms);
  const std::vector<Report> reports = between(publish(sky, 45s).reports, 30s, 45s);
  EXPECT_EQ(std::ranges::count(reports, kOwn, &Report::squawk), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reports.back().squawk, kEmergency), "kEmergency");
}

TEST(BothModes, AWingmansEmergencyIsNotGivenToOneThatNoRadarAsksInModeS) {
  for (const double above_m : {0, 305}) {
    const OldAircraft leader = light_aircraft();
    const OldAircraft other =
        straight({-2, above_m > 0 ? 1 : 1.03, 2000 + above_m}, {0.07, 0, 0}, kEmergency);
    Sky sky;
    sky.fly(leader.flight, 0s, 30s);
    interrogate(sky, {&leader, 1}, 100ms, 30s, 1700ms);
    interrogate(sky, {&other, 1}, 102ms, 30s, 1700ms);
    for (const Report& report : between(publish(sky, 30s).reports, 5s, 30s)) {
      EXPECT_EQ(report.squawk, std::nullopt) << above_m;
    }
  }
}

// All eight stations hear its Mode A/C.
std::size_t reports_if_mode_s_reaches(StationId stations) {
  const OldAircraft aircraft = light_aircraft();
  Sky sky;
  sky.fly(aircraft.flight, 0s, 30s);
  ask_squawk_in_mode_s(sky, aircraft.flight, 30s);
  std::erase_if(sky.receptions, [&](const Reception& one) { return one.station > stations; });
  interrogate(sky, {&aircraft, 1}, 100ms, 30s);
  return publish(sky, 30s).reports.size();
}

TEST(KnownBug, AnAircraftWhoseModeSOnlyThreeStationsHearIsNotReportedByItsModeAc) {
  EXPECT_GT(reports_if_mode_s_reaches(0), 20U);
  const std::size_t reports = reports_if_mode_s_reaches(3);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(reports, 20U), "reports");
}

}  // namespace
}  // namespace wam::engine::test_flights
