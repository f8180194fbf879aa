// Aircraft that send both Mode S and Mode A/C.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {
namespace {

constexpr Code kOwn = 02451;
constexpr Code kEmergency = 07700;
constexpr std::uint32_t kOwnInModeS = 0x1312;
constexpr std::uint32_t k7000InModeS = 0x0A80;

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
    aircraft.squawk = [](double s) { return s > 10 && s < 25 ? kEmergency : kOwn; };
    Sky sky;
    sky.fly(aircraft.flight, 0s, 45s);
    ask_squawk_in_mode_s(sky, aircraft.flight, asked_until);
    interrogate(sky, {&aircraft, 1}, 100ms, 45s, 1700ms);
    const std::vector<Report> reports = publish(sky, 45s).reports;
    for (const Report& report : between(reports, 17s, 25s)) {
      EXPECT_EQ(report.squawk, kEmergency) << asked_until / 1s;
    }
    for (const Report& report : between(reports, 39s, 45s)) {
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

// All eight stations hear its Mode A/C.
std::vector<Report> reports_if_mode_s_reaches(StationId stations, Code squawk) {
  OldAircraft aircraft = light_aircraft();
  aircraft.squawk = [=](double) { return squawk; };
  Sky sky;
  sky.fly(aircraft.flight, 0s, 40s);
  ask_squawk_in_mode_s(sky, aircraft.flight, 40s, squawk == kOwn ? kOwnInModeS : k7000InModeS);
  std::erase_if(sky.receptions, [&](const Reception& one) { return one.station > stations; });
  interrogate(sky, {&aircraft, 1}, 100ms, 40s);
  return publish(sky, 40s).reports;
}

TEST(BothModes, AnAircraftWhoseModeSReachesTooFewStationsIsPlacedByItsModeAc) {
  for (const StationId stations : {2, 3}) {
    const std::vector<Report> reports = reports_if_mode_s_reaches(stations, kOwn);
    ASSERT_GE(reports.size(), 32U);  // Of 40 slots.
    for (const Report& report : reports) {
      EXPECT_EQ(report.target, (Target{TargetKind::kModeS, light_aircraft().flight.address}));
      EXPECT_LT(error_m(report, light_aircraft().flight), 50);
      EXPECT_NEAR(report.pressure_alt_ft.value_or(6562), 6562, 100);
    }
    EXPECT_TRUE(reports.back().pressure_alt_ft);
  }
}

TEST(KnownBug, WeakModeSNamesNoAircraftWhoseSquawkIsShared) {
  const std::vector<Report> reports = reports_if_mode_s_reaches(3, 07000);
  ASSERT_FALSE(reports.empty());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reports.back().target.kind, TargetKind::kModeS), "kModeS");
}

}  // namespace
}  // namespace wam::engine::test_flights
