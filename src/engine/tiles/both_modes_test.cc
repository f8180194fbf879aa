// Aircraft that send both Mode S and Mode A/C.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {
namespace {

constexpr Code kOwn = 02451;
constexpr Code kEmergency = 07700;
constexpr std::uint32_t kOwnInModeS = 0x1312;

OldAircraft light_aircraft() { return straight({-2, 1, 2000}, {0.07, 0, 0}, kOwn); }

std::vector<Report> between(std::vector<Report> reports, Duration from, Duration to) {
  std::erase_if(reports, [&](const Report& report) {
    return report.time < kStart + from || report.time > kStart + to ||
           report.target.kind != TargetKind::kModeS;
  });
  EXPECT_GE(std::ssize(reports), (to - from) / 1s - 1);
  return reports;
}

void ask_squawk_in_mode_s(Sky& sky, const Flight& flight, Duration until) {
  for (WallTime time = kStart + 1s; time < kStart + until; time = time + 4300ms) {
    sky.send(short_frame(5, kOwnInModeS, flight.address), flight.at(time), time);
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
    }
    for (const Report& report : between(reports, 40s, 55s)) {
      EXPECT_NE(report.squawk, kEmergency);
    }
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
