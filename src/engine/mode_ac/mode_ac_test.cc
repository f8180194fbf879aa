#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/mode_ac/test_mode_ac.h"
#include "geo/maths.h"

namespace wam::engine::test_flights {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Field;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;
using testing::Optional;
using testing::SizeIs;

OldAircraft level(Code squawk = 07000) { return straight({-10, 4, 3048}, {0.12, 0, 0}, squawk); }

double worst_error_m(std::span<const Report> reports, const OldAircraft& aircraft) {
  double worst_m = 0;
  for (const Report& report : reports) {
    worst_m = std::max(worst_m, error_m(report, aircraft.flight));
  }
  return worst_m;
}

// Of a lone aircraft, with the codes that its first two reports may lack taken from its third.
std::vector<Report> after_probation(const Published& published) {
  std::vector<Report> reports = published.reports;
  const Report third = reports.at(2);
  for (Report& early : std::span(reports).first(2)) {
    early.squawk = early.squawk ? early.squawk : third.squawk;
    early.pressure_alt_ft = early.pressure_alt_ft ? early.pressure_alt_ft : third.pressure_alt_ft;
  }
  return reports;
}

// Each aircraft has one target, which follows it from early in the run to its end.
void expect_one_target_each(const Published& published, std::span<const OldAircraft> aircraft,
                            std::size_t fewest_reports, double worst_m = 50) {
  const auto targets = published.by_target();
  ASSERT_EQ(targets.size(), aircraft.size());
  for (const OldAircraft& one : aircraft) {
    EXPECT_EQ(std::ranges::count_if(targets,
                                    [&](const auto& target) {
                                      return target.second.size() >= fewest_reports &&
                                             worst_error_m(target.second, one) < worst_m;
                                    }),
              1);
  }
}

class ModeAc : public testing::Test {
 protected:
  Published fly(Duration length, Duration period = 700ms) {
    interrogate(sky, aircraft, 100ms, length, period);
    return publish(sky, length);
  }

  Sky sky;
  std::vector<OldAircraft> aircraft{level()};
};

TEST_F(ModeAc, CodeAndAltitudeRepliesBecomeOneTargetReportedEachSecond) {
  const Published published = fly(20s);
  expect_one_target_each(published, aircraft, 17);
  EXPECT_THAT(published.reports, SizeIs(Le(19)));
  EXPECT_EQ(published.reports[0].target.kind, TargetKind::kModeAc);
  EXPECT_THAT(after_probation(published),
              Each(AllOf(Field(&Report::squawk, Optional(07000)),
                         Field(&Report::pressure_alt_ft, Optional(10000)))));
}

TEST_F(ModeAc, OneSlowRadarIsEnough) {
  aircraft = {straight({50, 0, 9000}, {0.2, 0.1, 0})};
  expect_one_target_each(fly(50s, 5s), aircraft, 8);
}

TEST_F(ModeAc, SoIsOneThatTurnsInFifteenSeconds) {
  aircraft = {straight({30, 0, 9000}, {0.25, 0, 0})};
  expect_one_target_each(fly(110s, 15s), aircraft, 4, 100);
}

TEST_F(ModeAc, ASupersonicAircraftIsReported) {
  aircraft = {straight({-15, 5, 11'000}, {0.6, 0, 0})};
  expect_one_target_each(fly(50s, 5s), aircraft, 6, 100);
}

TEST_F(ModeAc, AWingmanDoesNotStandInForAModeSAircraftThatHasFallenSilent) {
  sky.fly(straight({-10, 4.02, 3048}, {0.12, 0, 0}).flight, 0s, 8s);
  const std::vector<Report> reports = fly(14s).by_target().begin()->second;
  EXPECT_EQ(reports.back().target.kind, TargetKind::kModeS);
  EXPECT_LT(reports.back().time, kStart + 9s);
}

TEST_F(ModeAc, NorAmidGarblingThatHadNotHiddenIt) {
  sky.fly(straight({-10, 4.02, 3048}, {0.12, 0, 0}).flight, 0s, 8s);
  add_clutter(sky, 14s);
  const std::vector<Report> reports = fly(14s).by_target().begin()->second;
  EXPECT_EQ(reports.back().target.kind, TargetKind::kModeS);
  EXPECT_LT(reports.back().time, kStart + 9s);
}

TEST_F(ModeAc, NorForOneThatWasSeldomHeardEvenOnItsOwnSquawk) {
  for (const Code squawk : {07000, 02451}) {
    sky = Sky();
    aircraft = {level(squawk)};
    for (const Duration from : {0s, 4s, 7s}) {
      sky.fly(straight({-10, 4.02, 3048}, {0.12, 0, 0}).flight, from, from + 1s);
    }
    add_clutter(sky, 14s);
    const std::vector<Report> reports = fly(14s).by_target().begin()->second;
    EXPECT_EQ(reports.back().target.kind, TargetKind::kModeS);
    EXPECT_LT(reports.back().time, kStart + 9s);
  }
}

TEST_F(ModeAc, AmidGarblingItsOwnRepliesDoWhileOneStationHearsItsAddress) {
  interrogate(sky, aircraft, 100ms, 12s);
  add_clutter(sky, 12s);
  sky.link = [](StationId station, WallTime sent) {
    return station == 1 || sent < kStart + 8s ? std::optional<Duration>(30ms) : std::nullopt;
  };
  sky.fly(aircraft[0].flight, 0s, 12s);
  const auto targets = publish(sky, 12s).by_target();
  ASSERT_THAT(targets, SizeIs(1));
  EXPECT_GT(targets.begin()->second.back().time, kStart + 10s);
}

TEST_F(ModeAc, ATargetEndsOnceItsAircraftIsHeardInModeS) {
  sky.fly(aircraft[0].flight, 8s, 16s);
  const Published published = fly(16s);
  const auto targets = published.by_target();
  ASSERT_THAT(targets, SizeIs(2));
  EXPECT_LT(targets.rbegin()->second.back().time, targets.begin()->second.front().time);
  ASSERT_THAT(published.ended, SizeIs(1));
  EXPECT_EQ(published.ended[0].target, targets.rbegin()->first);
}

// Garbling lets only one station hear its address. An aircraft without Mode S, and one with Mode S
// on the far side of that station, give the same receptions, and the first of those must be shown.
TEST_F(ModeAc, AnAddressThatOneStationHearsMayBeAnotherAircrafts) {
  const auto receptions_with = [&](const Flight& mode_s) {
    std::vector<Geodetic> stations = eight_stations();
    stations.push_back(test_sky::place(0, 0, 100));
    sky = Sky(stations);
    interrogate(sky, aircraft, 100ms, 16s);
    sky.link = [](StationId station, WallTime) {
      return station == 9 ? std::optional<Duration>(30ms) : std::nullopt;
    };
    sky.fly(mode_s, 0s, 16s);
    return sky.receptions;
  };
  const std::vector<Reception> of_two =
      receptions_with(straight({10, 4, 3048}, {-0.12, 0, 0}).flight);
  ASSERT_TRUE(are_heard_alike(of_two, receptions_with(aircraft[0].flight)));
  expect_one_target_each(publish(sky, 16s), aircraft, 13);
}

// Garbling lets only the first `stations` hear it.
void send_garbled(Sky& sky, const Frame& frame, const Flight& flight, Duration at,
                  StationId stations) {
  sky.link = [=](StationId station, WallTime) {
    return station <= stations ? std::optional<Duration>(30ms) : std::nullopt;
  };
  sky.send(frame, flight.at(kStart + at), kStart + at);
}

// The DF20 of a DF4, or the DF21 of a DF5.
Frame as_comm_b(Frame reply, Address overlay) {
  reply.size = 14;
  reply.bytes[0] |= 16 << 3;
  return sealed(reply, overlay);
}

TEST_F(ModeAc, ASquawkInCommBAtOneStationStopsTheModeAcTargetOfAKnownAddress) {
  const Flight flight = level().flight;
  const Frame identity = as_comm_b(short_frame(5, 0x1AAA, 0), flight.address);
  aircraft = {level(mode_s_squawk(identity).value())};
  interrogate(sky, aircraft, 100ms, 14s);
  add_clutter(sky, 14s);
  send_garbled(sky, altitude_reply(flight.address, 3048), flight, 7s, 1);
  send_garbled(sky, identity, flight, 8s, 1);
  const std::vector<Report> reports = publish(sky, 14s).reports;
  ASSERT_FALSE(reports.empty());
  EXPECT_LT(reports.back().time, kStart + 8s);
}

TEST_F(ModeAc, SoDoesAnAltitudeInCommBAtTwoStations) {
  const Flight flight = level().flight;
  interrogate(sky, aircraft, 100ms, 14s);
  add_clutter(sky, 14s);
  send_garbled(sky, all_call(flight.address), flight, 7s, 1);
  send_garbled(sky, as_comm_b(altitude_reply(0, 3048), flight.address), flight, 8s, 2);
  const std::vector<Report> reports = publish(sky, 14s).reports;
  ASSERT_FALSE(reports.empty());
  EXPECT_LT(reports.back().time, kStart + 8s);
}

TEST_F(ModeAc, ButCommBAloneDoesNotSinceItsAddressMayHaveDataParity) {
  const Flight flight = level().flight;
  interrogate(sky, aircraft, 100ms, 14s);
  add_clutter(sky, 14s);
  for (Duration at = 1s; at < 14s; at += 1s) {
    send_garbled(sky, as_comm_b(altitude_reply(0, 3048), flight.address), flight, at, 3);
  }
  expect_one_target_each(publish(sky, 14s), aircraft, 11);
}

TEST_F(ModeAc, OneModeSReplyIsEnoughToStopItsModeAcTarget) {
  sky.send(all_call(aircraft[0].flight.address), aircraft[0].flight.at(kStart + 11s), kStart + 11s);
  const std::vector<Report> reports = fly(20s, 2500ms).reports;
  ASSERT_FALSE(reports.empty());
  EXPECT_LT(reports.back().time, kStart + 11s);
}

TEST_F(ModeAc, TheSumOfTwoSquawksIsNotStatedOnceEitherIsHeardAlone) {
  aircraft[0].squawk = [](double s) {
    return static_cast<int>(s / 0.7) % 12 == 5 ? Code{02451} : Code{02451 | 02452};
  };
  const std::vector<Report> reports = fly(20s).reports;
  ASSERT_THAT(reports, SizeIs(Ge(16)));
  EXPECT_THAT(std::vector(reports.begin() + 3, reports.end()),
              Each(Field(&Report::squawk, std::nullopt)));
}

TEST_F(ModeAc, EnRouteANewTargetAndItsSquawkWaitSecondsAndNotSlots) {
  aircraft = {straight({50, 0, 9000}, {0.2, 0, 0}), straight({50, 0.5, 9000}, {0.2, 0, 0}, 02451)};
  const auto targets = fly(20s).by_target();
  ASSERT_THAT(targets, SizeIs(2));
  for (const auto& [target, reports] : targets) {
    EXPECT_LT(reports.front().time, kStart + 5s);
    ASSERT_THAT(reports, SizeIs(4));
    EXPECT_TRUE(reports[1].squawk);
  }
}

TEST_F(ModeAc, ASquawkThatReadsAsAnAltitudeIsStillTheSquawk) {
  aircraft = {straight({-10, 4, 3048}, {0.12, 0, 8}, gillham_code(35000).value())};
  const Published published = fly(20s);
  expect_one_target_each(published, aircraft, 17);
  EXPECT_EQ(published.reports.back().squawk, gillham_code(35000));
  EXPECT_THAT(after_probation(published),
              Each(Field(&Report::pressure_alt_ft, Optional(AllOf(Ge(10000), Le(10600))))));
}

TEST_F(ModeAc, OneWithNoAltitudeUnderAHillDoesNotGetTheHeightOfItsMirrorImage) {
  using test_sky::place;
  aircraft[0].has_encoder = false;
  for (const double radius_km : {0.6, 1.1, 1.6}) {
    sky = Sky({place(0, 0, 350), place(15, 20, 90), place(-6, 24, 380), place(-23, 11, 200),
               place(-22, -11, 60), place(-5, -24, 300), place(16, -19, 150), place(25, 0, 250)});
    sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
    aircraft[0].flight.path = [=](double s) {
      const double angle = 0.02 * s / radius_km;
      return Eigen::Vector3d{radius_km * maths::cos(angle), radius_km * maths::sin(angle), 20};
    };
    interrogate(sky, aircraft, 100ms, 80s, 4100ms);
    const std::vector<Report> reports = publish(sky, 80s).reports;
    ASSERT_THAT(reports, SizeIs(Ge(12)));
    for (const Report& report : reports) {
      EXPECT_LT(report.height_dm.value_or(200), 1700) << radius_km;
    }
  }
}

// Some sets of stations put its image far aside, but not most.
TEST_F(ModeAc, OneWithNoAltitudeUnderAHillsideIsReportedWhileItsImageIsNearlyAboveIt) {
  const OldAircraft taxiing = taxiing_with_no_encoder();
  const std::vector<Report> reports = reports_under_a_hillside(taxiing, 50);
  EXPECT_THAT(reports, SizeIs(Ge(50)));
  EXPECT_LT(worst_error_m(reports, taxiing), 150);
  for (const double rise_m_per_km : {80, 120}) {
    EXPECT_LT(worst_error_m(reports_under_a_hillside(taxiing, rise_m_per_km), taxiing), 150);
  }
}

// So its mirror image would seem to fly, while it climbed.
TEST_F(ModeAc, OneWithNoAltitudeIsNotReportedUnderTheSea) {
  aircraft = {straight({1, 0, 900}, {0.01, 0, -25})};
  aircraft[0].has_encoder = false;
  interrogate(sky, aircraft, 100ms, 80s, 1400ms);
  const std::vector<Report> reports = publish(sky, 80s).reports;
  ASSERT_FALSE(reports.empty());
  EXPECT_LT(reports.back().time, kStart + 70s);
}

TEST_F(ModeAc, ANewSquawkThatOnlyAddsPulsesIsShownByItsSixthPassAndCostsNoReport) {
  for (const Duration period : {4100ms, 12'000ms}) {
    sky = Sky();
    const double changed_s = 5.5 * to_seconds(period);
    aircraft = {straight({-10, 4, 3048}, {0.06, 0, 0})};
    aircraft[0].squawk = [=](double s) { return s < changed_s ? Code{07000} : Code{07124}; };
    const std::vector<Report> reports = fly(12 * period, period).reports;
    const auto changed = std::ranges::find_if(reports, [&](const Report& report) {
      return to_seconds(report.time - kStart) > changed_s;
    });
    const std::vector<Report> after(changed, reports.end());
    ASSERT_THAT(after, SizeIs(6));
    EXPECT_THAT(after, Each(Field(&Report::squawk, testing::Ne(07000))));
    EXPECT_EQ(after.back().squawk, 07124);
  }
}

TEST_F(ModeAc, KeepsItsIdThroughASquawkChange) {
  aircraft[0].squawk = [](double s) { return s < 10 ? Code{07000} : Code{02451}; };
  const Published published = fly(20s);
  expect_one_target_each(published, aircraft, 17);
  for (const Report& report : published.reports) {
    const Code truth = aircraft[0].code(false, report.time);
    EXPECT_EQ(report.squawk.value_or(truth), truth);
  }
  EXPECT_EQ(published.reports.back().squawk, 02451);
}

TEST_F(ModeAc, AnEmergencyIsShownSoonThoughItOnlyAddsPulses) {
  aircraft.push_back(straight({-10, 4.6, 3350}, {0.12, 0, 0}, 01234));
  aircraft[0].squawk = [](double s) { return s < 10 ? Code{07000} : Code{07700}; };
  const Published published = fly(20s);
  expect_one_target_each(published, aircraft, 16);
  for (const Report& report : published.reports) {
    if (report.time > kStart + 14s && error_m(report, aircraft[0].flight) < 50) {
      EXPECT_EQ(report.squawk, 07700);
    }
  }
}

TEST_F(ModeAc, AMilitaryEmergencyIsShownThoughThreeMoreFramesFollowEachReply) {
  for (const auto& [code, trailing, from_s] :
       {std::tuple<Code, Code, double>{07700, 0, 10}, {07600, 0, 0}, {07700, 07700, 10}}) {
    sky = Sky();
    aircraft[0].squawk = [code = code, from_s = from_s](double s) {
      return s < from_s ? Code{04321} : code;
    };
    interrogate(sky, aircraft, 100ms, 30s, 2100ms);
    std::mt19937_64 random(1);
    for (Reception reception : std::exchange(sky.receptions, {})) {
      const bool has_train = mode_ac_code(reception.frame) == code;
      for (int frame = 0; frame < (has_train ? 4 : 1); ++frame) {
        if (random() % 10 != 0) {
          sky.receptions.push_back(reception);
        }
        reception.arrival = reception.arrival + 24'650ns;
        reception.frame = mode_ac_frame(trailing);
      }
    }
    const Published published = publish(sky, 30s);
    expect_one_target_each(published, aircraft, 11);
    for (const Report& report : std::span(published.reports).last(5)) {
      EXPECT_EQ(report.squawk, code);
      EXPECT_EQ(report.pressure_alt_ft, 10'000);
    }
  }
}

TEST_F(ModeAc, UnderASlowRadarAnEmergencyIsShownByItsThirdPassAndCostsNoReport) {
  aircraft = {straight({-10, 4, 3048}, {0.06, 0, 0})};
  aircraft[0].squawk = [](double s) { return s < 70 ? Code{07000} : Code{07700}; };
  const std::vector<Report> reports = fly(100s, 12s).reports;
  ASSERT_THAT(reports, SizeIs(Ge(4)));
  EXPECT_LT(reports.back().time - reports.end()[-4].time, 37s);
  EXPECT_GT(reports.back().time, kStart + 96s);
  EXPECT_EQ(reports.back().squawk, 07700);
}

TEST_F(ModeAc, TheSquawkIsWithdrawnWhenOnlyAltitudesCome) {
  interrogate(sky, aircraft, 100ms, 20s);
  std::erase_if(sky.receptions, [](const Reception& reception) {
    return mode_ac_code(reception.frame) == 07000 && reception.arrival.ns > (kStart + 8s).ns;
  });
  const Published published = publish(sky, 20s);
  expect_one_target_each(published, aircraft, 17);
  EXPECT_EQ(published.reports.back().squawk, std::nullopt);
  EXPECT_EQ(published.reports.back().pressure_alt_ft, 10000);
}

TEST_F(ModeAc, TwoSquawksThatTakeTurnsGiveOneTargetAndNeitherSquawk) {
  aircraft[0].squawk = [](double s) {
    return static_cast<int>(s / 0.7) % 2 == 0 ? Code{02451} : Code{05126};
  };
  const Published published = fly(20s);
  expect_one_target_each(published, aircraft, 16);
  for (const Report& report : published.reports) {
    EXPECT_TRUE(report.time < kStart + 2500ms || !report.squawk);  // Once each has come twice.
  }
}

TEST_F(ModeAc, ASquawkThatReadsAsANearbyAltitudeGivesOneTargetAndNoWrongCode) {
  aircraft = {level(gillham_code(10800).value())};
  const Published published = fly(20s);
  expect_one_target_each(published, aircraft, 16);
  for (const Report& report : published.reports) {
    EXPECT_EQ(report.pressure_alt_ft.value_or(10000), 10000);
  }
}

TEST_F(ModeAc, AModeSAircraftInAHardTurnIsNotShownAgain) {
  aircraft[0].flight.path = [](double s) {  // 4 g from the eighth second on.
    const double angle = 0.2 * std::max(s - 8, 0.0);
    return Eigen::Vector3d{-10 + 0.2 * std::min(s, 8.0) + maths::sin(angle), 5 - maths::cos(angle),
                           3048};
  };
  sky.fly(aircraft[0].flight, 0s, 25s);
  EXPECT_THAT(fly(25s).by_target(), SizeIs(1));
}

TEST_F(ModeAc, AModeSAircraftThatIsOutOfSightForAWhileIsNotShownAgain) {
  sky.fly(aircraft[0].flight, 0s, 6s);
  sky.fly(aircraft[0].flight, 14s, 20s);
  EXPECT_THAT(fly(20s).by_target(), SizeIs(1));
}

TEST_F(ModeAc, AGarbledCopyOfEachReplyMakesNoSecondTarget) {
  interrogate(sky, aircraft, 100ms, 20s);
  const std::vector<Reception> clean = sky.receptions;
  for (Reception reception : clean) {
    reception.frame = mode_ac_frame(mode_ac_code(reception.frame) | 00015);
    reception.arrival.ns += 15;
    sky.receptions.push_back(reception);
  }
  expect_one_target_each(publish(sky, 20s), aircraft, 16);
}

TEST_F(ModeAc, TwoOnOneCodeKeepTheirIdsThroughACrossing) {
  aircraft.push_back(straight({-8.8, 2.8, 3350}, {0, 0.12, 0}));
  expect_one_target_each(fly(20s), aircraft, 15);
}

TEST_F(ModeAc, TwoInFormationOnOneCodeAndLevelAreBothReported) {
  aircraft.push_back(straight({-10, 4.15, 3048}, {0.12, 0, 0}));
  expect_one_target_each(fly(20s), aircraft, 14);
}

TEST_F(ModeAc, OneBesideAModeSAircraftIsReportedToo) {
  aircraft.push_back(straight({-10, 4.15, 3048}, {0.12, 0, 0}));
  sky.fly(aircraft[1].flight, 0s, 20s);
  const auto targets = fly(20s).by_target();
  ASSERT_THAT(targets, SizeIs(2));
  EXPECT_THAT(targets.rbegin()->second, SizeIs(Ge(14)));
  EXPECT_LT(worst_error_m(targets.rbegin()->second, aircraft[0]), 50);
}

TEST_F(ModeAc, IdentIsShownWhileTheSquawkCarriesIt) {
  interrogate(sky, aircraft, 100ms, 20s);
  for (Reception& reception : sky.receptions) {
    if (mode_ac_code(reception.frame) == 07000 && reception.arrival.ns > (kStart + 8s).ns &&
        reception.arrival.ns < (kStart + 12s).ns) {
      reception.frame.bytes[1] |= 0x80U;
    }
  }
  const Published published = publish(sky, 20s);
  expect_one_target_each(published, aircraft, 17);
  for (const Report& report : after_probation(published)) {
    const double seconds = to_seconds(report.time - kStart);
    if (std::abs(seconds - 8.5) > 0.5 && std::abs(seconds - 12.5) > 0.5) {
      EXPECT_EQ(report.ident, seconds > 8 && seconds < 12) << seconds;
    }
    EXPECT_EQ(report.squawk, 07000);
  }
}

TEST_F(ModeAc, ThirtyOnOneCodeAndLevelAnsweringOnePulseGiveNoGhost) {
  aircraft.clear();
  for (int i = 0; i < 30; ++i) {
    aircraft.push_back(
        straight({-15 + i * 0.9, (i * 7 % 5) * 0.6, 3048}, {0.1, 0.002 * (i % 3), 0}));
  }
  // Such a throng takes some ten seconds to unravel, and is held only to the promised error.
  expect_one_target_each(fly(30s), aircraft, 15, 150);
}

TEST_F(ModeAc, AReplyDoesNotTakeASecondReceptionFromOneStation) {
  const Ecef place = aircraft[0].flight.at(kStart);
  sky.send(mode_ac_frame(07000), place, kStart + 1s);
  sky.send(mode_ac_frame(07000), place, kStart + 1s + 300ns);
  Lane lane(0);
  std::size_t receptions = 0;
  sky.each_tick(2s, [&](const Context& context, std::span<const Reception> heard) {
    const ModeAcOutput output = lane.step(context, heard).mode_ac;
    receptions += output.leftovers.size();
    for (const Plot& plot : output.plots) {
      receptions += plot.hearings.size();
    }
  });
  EXPECT_EQ(receptions, 16U);
}

TEST_F(ModeAc, AModeSAircraftIsNotShownAgainEvenWhenItsSquawkIsNew) {
  aircraft[0].squawk = [](double s) { return s < 10 ? Code{07000} : Code{02451}; };
  sky.fly(aircraft[0].flight, 900ms, 20s);
  const auto targets = fly(20s).by_target();
  ASSERT_THAT(targets, SizeIs(1));
  EXPECT_EQ(targets.begin()->first.kind, TargetKind::kModeS);
}

TEST_F(ModeAc, ATrackLivesOnGarbledReceptionsAndKeepsItsCodes) {
  interrogate(sky, aircraft, 100ms, 20s);
  for (Reception& reception : sky.receptions) {
    if (reception.arrival.ns > (kStart + 6s).ns && reception.station > 3) {
      const auto gained = static_cast<Code>(reception.station);
      reception.frame = mode_ac_frame(mode_ac_code(reception.frame) | gained);
    }
  }
  const Published published = publish(sky, 20s);
  expect_one_target_each(published, aircraft, 17);
  EXPECT_EQ(published.reports.back().squawk, 07000);
  EXPECT_EQ(published.reports.back().pressure_alt_ft, 10000);
}

TEST_F(ModeAc, FourStationsKeepATrackButThreeGiveNothing) {
  sky.link = [](StationId station, WallTime sent) -> std::optional<Duration> {
    const StationId working = sent < kStart + 5s ? 8 : 4;
    return station <= working - (sent < kStart + 12s ? 0 : 1) ? std::optional(30ms) : std::nullopt;
  };
  const Published published = fly(55s);
  expect_one_target_each(published, aircraft, 9);
  EXPECT_THAT(published.reports.back().stations, SizeIs(4));
  EXPECT_LT(published.reports.back().time, kStart + 12s);
  EXPECT_THAT(published.ended, SizeIs(1));
}

TEST_F(ModeAc, ALateLinkIsAwaitedOnlyWhenItIsNeeded) {
  sky.link = [](StationId station, WallTime sent) {
    return station > (sent < kStart + 10s ? 6U : 3U) ? 800ms : 30ms;
  };
  const Published published = fly(20s);
  expect_one_target_each(published, aircraft, 16);
  for (const Report& report : published.reports) {
    EXPECT_LT(report.published - report.time, report.time < kStart + 10s ? 100ms : 900ms);
  }
}

TEST_F(ModeAc, StationsOfTwoIslandsAreNotMixed) {
  sky.adjust = [](Context::Parts& parts) {
    auto sites = std::make_shared<const Sites>(parts.clocks->sites());
    std::vector<StationClock> clocks = ideal_clocks(*sites, parts.tick.time, 20);
    for (std::size_t i = 0; i < clocks.size(); ++i) {
      clocks[i].island = i % 3;
    }
    parts.clocks = std::make_shared<const ClockTable>(sites, clocks);
  };
  EXPECT_THAT(fly(10s).reports, IsEmpty());
}

TEST_F(ModeAc, RepeatedReceptionsChangeNoReport) {
  const Published once = fly(10s);
  const std::vector<Reception> again = sky.receptions;
  sky.receptions.insert(sky.receptions.end(), again.begin(), again.end());
  ASSERT_THAT(once.reports, SizeIs(Ge(7)));
  EXPECT_EQ(publish(sky, 10s).reports, once.reports);
}

TEST_F(ModeAc, AFloodOfOneCodeIsCountedAndYieldsNothing) {
  std::mt19937_64 random(3);
  for (int i = 0; i < 40'000; ++i) {
    const WallTime heard = kStart + 1s + (i % 4) * 1s + Duration{random() % 500'000};
    sky.receptions.push_back({{heard.ns},
                              heard + 30ms,
                              static_cast<StationId>(random() % 8 + 1),
                              -2000,
                              mode_ac_frame(07000)});
  }
  EXPECT_THAT(publish(sky, 7s).reports, IsEmpty());
  EXPECT_GT(sky.run(7s).refusals[Refusal::kOverflow], 0U);
}

TEST_F(ModeAc, SavingAndLoadingAtAnyTickChangesNothing) {
  aircraft.push_back(straight({-9, 4.5, 3048}, {0.11, 0, -3}));
  sky.fly({.path = straight({-11, 4, 3500}, {0.1, 0, 0}).flight.path}, 0s, 8s);
  const Published straight_through = fly(8s);
  ASSERT_THAT(straight_through.by_target(), SizeIs(3));
  const Published reloaded =
      publish(sky, 8s, [](const Tick&, Lane& lane, AllTiles& tiles, Publisher& publisher) {
        tiles.save_and_load();
        lane = Lane::load(lane.save()).value();
        publisher = Publisher::load(publisher.save()).value();
      });
  EXPECT_EQ(reloaded.reports, straight_through.reports);
}

TEST_F(ModeAc, IdsTrackNumbersAndSeqSurviveAResetAndAnUpgrade) {
  aircraft.push_back(straight({-9, 6, 1500}, {0, -0.09, 0}, 01200));
  interrogate(sky, aircraft, 100ms, 20s);
  const Published published =
      publish(sky, 20s, [](const Tick& tick, Lane&, AllTiles& tiles, Publisher& publisher) {
        if (tick.number == 250) {
          tiles = {};
          publisher.reset();
        } else if (tick.number == 500) {
          tiles = {};
          Publisher upgraded;
          ASSERT_TRUE(upgraded.take_over(publisher.ledger()));
          publisher = std::move(upgraded);
        }
      });
  expect_one_target_each(published, aircraft, 16);
  for (std::size_t i = 0; i < published.reports.size(); ++i) {
    EXPECT_EQ(published.reports[i].seq, i + 1);
    EXPECT_LE(published.reports[i].track, 2U);
  }
}

}  // namespace
}  // namespace wam::engine::test_flights
