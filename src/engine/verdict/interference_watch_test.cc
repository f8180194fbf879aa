#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/serial.h"
#include "engine/calibration/ideal_context.h"
#include "engine/verdict/interference.h"
#include "engine/verdict/judge.h"

namespace wam::engine {
namespace {

using enum InterferenceKind;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Ten by ten stations across the date line, 22 km apart, and an aircraft over each. The six
// stations from its own on, in its row, place it.
struct Interfering : ::testing::Test {
  Interfering() {
    for (StationId id = 1; id <= 100; ++id) {
      const StationId row = (id - 1) / 10;
      const Geodetic place{row * 0.2, std::remainder(179.9 + (id - 1) % 10 * 0.2, 360), 50};
      network.stations.push_back({id, "", place});
      health.stations.push_back(
          {.id = id, .verdict = StationVerdict::kSound, .usable = true, .gnss = GnssState::kSound});
      const StationId first = std::min(id, 10 * row + 5);
      reports.push_back({.target = {.id = id},
                         .lat_e6 = static_cast<std::int32_t>(1e6 * place.lat_deg),
                         .lon_e6 = static_cast<std::int32_t>(1e6 * place.lon_deg),
                         .stations = {first, first + 1, first + 2, first + 3, first + 4, first + 5},
                         .velocity = Velocity{20'000},
                         .adsb = AdsbVerdict::kSound});
    }
  }

  void set_adsb(std::initializer_list<Address> addresses, AdsbVerdict adsb) {
    for (const Address address : addresses) {
      reports[address - 1].adsb = adsb;
      reports[address - 1].adsb_lost = adsb == AdsbVerdict::kNotHeard;
    }
  }

  // The judge is saved and loaded before each step, which must change nothing.
  Verdict after(int seconds) {
    const auto sites = std::make_shared<Sites>(std::make_shared<const Network>(network));
    Publication publication;
    for (int step = 0; step < 2 * seconds; ++step) {
      judge = serial::decode<Judge>(serial::encode(judge)).value();
      tick.time = tick.time + 500ms;
      auto parts = ideal_parts(sites, tick);
      parts.health = std::make_shared<NetworkHealth>(health);
      publication = {.tick = tick, .reports = reports, .condition = NetworkCondition{}};
      for (Report& report : publication.reports) {
        report.time = tick.time;
        publication.adsb.push_back(
            {.address = report.target.id,
             .time = tick.time,
             .lat_e6 = report.lat_e6 + static_cast<std::int32_t>(9 * claims_off_m.y()),
             .lon_e6 = report.lon_e6 + static_cast<std::int32_t>(9 * claims_off_m.x())});
      }
      judge.step(Context(std::move(parts)), {}, publication);
      add_interference(publication.verdict.value(), whole);
    }
    return publication.verdict.value();
  }

  Network network;
  NetworkHealth health{.tied_to_utc = true};
  Tick tick{.time = WallTime{} + 480'000h};
  std::vector<Report> reports;
  Eigen::Vector2d claims_off_m = Eigen::Vector2d::Zero();  // East and north.
  Judge judge;
  std::vector<Interference> whole;
};

TEST_F(Interfering, AmongThousandsOfAircraftJammingIsSoughtInATickOfItsOwn) {
  while (reports.size() < 4000) {
    Report far = reports[0];
    far.target.id = static_cast<Address>(reports.size() + 1);
    far.lat_e6 = -10'000'000 - 1000 * static_cast<std::int32_t>(reports.size());
    reports.push_back(far);
  }
  after(7);
  set_adsb({1, 2, 11, 12}, AdsbVerdict::kNotHeard);
  const WallTime ahead = tick.time = tick.time + 925ms;
  Publication publication{.tick = tick, .reports = reports};
  judge.step(
      Context(ideal_parts(std::make_shared<Sites>(std::make_shared<const Network>(network)), tick)),
      {}, publication);
  const Verdict verdict = after(1);
  EXPECT_EQ(verdict.interference.at(0).since, ahead);
  EXPECT_EQ(verdict.interference.at(0).seen, tick.time);
  EXPECT_THAT(verdict.interference.at(0).aircraft, ElementsAre(1, 2, 11, 12));
}

TEST_F(Interfering, NeighboursThatTurnTogetherAreOneEventUntilTheyRecover) {
  for (const auto& [adsb, kind] :
       {std::pair{AdsbVerdict::kFalse, kSpoofing}, {AdsbVerdict::kNotHeard, kJamming}}) {
    whole.clear();
    after(7);
    set_adsb({1, 2, 11}, adsb);
    EXPECT_THAT(after(3).interference, IsEmpty());
    set_adsb({12}, adsb);
    const Verdict verdict = after(60);
    EXPECT_EQ(verdict.fitness, Fitness::kFit);
    const Interference& event = verdict.interference.at(0);
    EXPECT_EQ(event.kind, kind);
    EXPECT_LT((centre_of(event.area) - to_ecef({0.1, 180, 0})).norm(), 2000);
    EXPECT_NEAR(event.area.radius_km, 17, 2);

    set_adsb({3, 13}, adsb);
    after(1);
    set_adsb({3, 13}, AdsbVerdict::kSound);
    EXPECT_THAT(after(1).interference.at(0).aircraft, ElementsAre(1, 2, 11, 12));
    set_adsb({1, 2, 11, 12}, AdsbVerdict::kSound);
    EXPECT_THAT(after(11).interference, IsEmpty());
    ASSERT_EQ(whole.size(), 1U);
    EXPECT_THAT(whole[0].aircraft, ElementsAre(1, 2, 3, 11, 12, 13));
    EXPECT_NEAR(to_seconds(whole[0].seen - whole[0].since), 62, 1);
  }
}

TEST_F(Interfering, TwoStationsAndThreeAircraftAreAnEventTogether) {
  after(7);
  set_adsb({1, 2, 11}, AdsbVerdict::kFalse);
  health.stations[0].gnss = health.stations[1].gnss = GnssState::kSpoofed;
  const Verdict verdict = after(15);
  ASSERT_EQ(verdict.interference.size(), 1U);
  EXPECT_THAT(verdict.interference[0].stations, ElementsAre(1, 2));
  EXPECT_THAT(verdict.interference[0].aircraft, ElementsAre(1, 2, 11));
}

using KnownBugOfInterference = Interfering;

TEST_F(KnownBugOfInterference, AnAttackOnThreeAircraftAloneIsNotNamed) {
  after(7);
  set_adsb({1, 2, 11}, AdsbVerdict::kFalse);
  const Verdict verdict = after(15);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(verdict.interference.size(), 1U), "interference");
}

// Calibration calls the smaller side astray, and here that is the sound rim.
TEST_F(Interfering, StationsAroundASpoofedMajorityAreNotNamedAndAircraftShowWhichAre) {
  after(7);
  const auto is_on_rim = [](StationId id) { return id <= 10 || id > 90 || id % 10 <= 1; };
  for (StationHealth& station : health.stations) {
    station.gnss = is_on_rim(station.id) ? GnssState::kSpoofed : GnssState::kSound;
  }
  EXPECT_THAT(after(5).interference, IsEmpty());
  for (Report& report : reports) {
    report.adsb = is_on_rim(report.target.id) ? AdsbVerdict::kSound : AdsbVerdict::kFalse;
  }
  after(5);
  ASSERT_EQ(whole.size(), 1U);
  EXPECT_EQ(whole[0].stations.size(), 64U);
  EXPECT_TRUE(std::ranges::none_of(whole[0].stations, is_on_rim));
}

TEST_F(Interfering, ScatteredFaultsAreNoEvent) {
  set_adsb({55, 56, 57, 65, 66, 67}, AdsbVerdict::kFalse);  // Never sound, and met by chance.
  after(7);
  set_adsb({1, 5, 9, 31, 39, 81, 99}, AdsbVerdict::kFalse);
  health.stations[0].gnss = health.stations[9].gnss = health.stations[94].gnss = GnssState::kJammed;
  after(20);
  EXPECT_THAT(whole, IsEmpty());
}

TEST_F(Interfering, StationsJoinTheAircraftAboveThemAndDistantAreasStayApart) {
  after(7);
  set_adsb({1, 2, 3, 11, 12, 13}, AdsbVerdict::kFalse);
  for (const StationId id : {1, 2, 11, 90, 99, 100}) {
    health.stations[id - 1].gnss = GnssState::kSpoofed;
  }
  after(3);
  ASSERT_EQ(whole.size(), 2U);
  EXPECT_THAT(whole[0].stations, ElementsAre(1, 2, 11));
  EXPECT_EQ(whole[0].aircraft.size(), 6U);
  EXPECT_THAT(whole[1].stations, ElementsAre(90, 99, 100));
}

TEST_F(Interfering, SpoofingEverywhereLeavesItFitButAnEditThatAdsbContradictsDoesNot) {
  after(7);
  for (Report& report : reports) {
    report.adsb = AdsbVerdict::kFalse;
  }
  const Verdict spoofed = after(20);
  EXPECT_EQ(spoofed.fitness, Fitness::kFit);
  EXPECT_EQ(spoofed.interference.at(0).aircraft.size(), reports.size());
  ++network.revision;
  const Verdict edited = after(25);
  EXPECT_TRUE(edited.has(Cause::kAdsbDisagrees));
  EXPECT_THAT(edited.interference, IsEmpty());
}

// Clocks that have gone wrong leave no six stations that agree on a place.
TEST_F(Interfering, StationsThatAdsbContradictsAndNoFixTestsAreNoLongerTrusted) {
  for (Report& report : reports) {
    report.stations = {1, 2, 3, 4, 5};
  }
  after(7);
  set_adsb({1, 2, 11, 12}, AdsbVerdict::kFalse);  // The other aircraft still bear them out.
  const Verdict spoofed = after(30);
  EXPECT_EQ(spoofed.fitness, Fitness::kFit);
  EXPECT_EQ(spoofed.interference.size(), 1U);
  for (Report& report : reports) {
    report.adsb = AdsbVerdict::kFalse;
  }
  EXPECT_TRUE(after(11).has(Cause::kAdsbDisagrees));
  EXPECT_THAT(after(25).interference, IsEmpty());
}

// Clocks that a moved beacon has set agree on a wrong place for all that fly near it.
TEST_F(Interfering, SixStationsThatAgreeInOnePlaceOnlyDoNotProveAdsbWrong) {
  reports.resize(8);
  for (Report& report : reports) {
    report.lon_e6 = 179'900'000 + 10'000 * static_cast<std::int32_t>(report.target.id);
    report.stations = {1, 2, 3, 4, 5, 6};
  }
  EXPECT_EQ(after(12).fitness, Fitness::kFit);
  for (Report& report : reports) {
    report.adsb = AdsbVerdict::kFalse;
  }
  EXPECT_TRUE(after(11).has(Cause::kAdsbDisagrees));
  EXPECT_THAT(after(25).interference, IsEmpty());
}

TEST_F(Interfering, TestsInTwoPlacesCountInAnyOrderAndGiveTrustBack) {
  reports.resize(6);
  const auto fly_apart = [&](std::int32_t step_e6) {
    for (Report& report : reports) {
      const auto stack = static_cast<std::int32_t>(report.target.id % 3);  // The middle one first.
      report.lon_e6 = 179'500'000 + step_e6 * stack;
      report.stations = {1, 2, 3, 4, 5, 6};
    }
  };
  fly_apart(130'000);
  after(12);
  set_adsb({1, 2, 3, 4, 5, 6}, AdsbVerdict::kFalse);
  EXPECT_EQ(after(20).fitness, Fitness::kFit);
  fly_apart(10'000);
  EXPECT_EQ(after(15).fitness, Fitness::kDegraded);
  fly_apart(130'000);
  EXPECT_EQ(after(15).fitness, Fitness::kFit);
}

TEST_F(Interfering, AnErrorTooSmallToMakeAdsbFalseDegradesItButALagDoesNot) {
  const auto fitness_with = [&](double east_m, double north_m) {
    claims_off_m = {east_m, north_m};
    ++network.revision;
    return after(20).fitness;
  };
  EXPECT_EQ(fitness_with(-190, 30), Fitness::kFit);  // All fly east at 200 m/s.
  EXPECT_EQ(fitness_with(0, 160), Fitness::kDegraded);
  EXPECT_EQ(fitness_with(0, 0), Fitness::kFit);
  EXPECT_EQ(fitness_with(160, 0), Fitness::kDegraded);
  EXPECT_EQ(fitness_with(0, 0), Fitness::kFit);
  claims_off_m = {0, 160};  // With no edit, and stations that are tested, it is the aircraft's.
  EXPECT_EQ(after(20).fitness, Fitness::kFit);
}

TEST_F(Interfering, AdsbThatTurnsFalseAsABeaconMovesIsNotCalledSpoofed) {
  after(7);
  BeaconHealth moved{.verdict = BeaconVerdict::kMisplaced, .survey_error = SurveyError{400}};
  for (Report& report : std::span(reports).first(30)) {
    report.adsb = AdsbVerdict::kFalse;
    moved.heard_by.push_back(report.target.id);
  }
  health.beacons.push_back(moved);
  const Verdict verdict = after(25);
  EXPECT_TRUE(verdict.has(Cause::kAdsbDisagrees));
  EXPECT_THAT(verdict.interference, IsEmpty());
}

TEST_F(Interfering, AnAreaThatWasAlwaysSpoofedIsBorneOutByTheStationsAroundIt) {
  for (Report& report : reports) {
    report.adsb = (report.target.id - 1) % 10 < 3 ? AdsbVerdict::kFalse : AdsbVerdict::kSound;
  }
  const Verdict verdict = after(35);
  EXPECT_EQ(verdict.fitness, Fitness::kFit);
  EXPECT_EQ(verdict.interference.at(0).aircraft.size(), 30U);
}

TEST_F(Interfering, ATargetThatStandsWhileItsClaimFliesIsAFalseTransmitter) {
  set_adsb({1, 25, 50, 75}, AdsbVerdict::kFalse);
  reports[0].velocity = reports[24].velocity = reports[49].velocity = Velocity{};
  reports[24].on_ground = true;
  for (int second = 0; second < 15; ++second) {
    for (const std::size_t index : {0, 24, 74}) {
      reports[index].adsb_distance_dm = 5000 + 2000 * second;
    }
    after(1);
  }
  ASSERT_EQ(whole.size(), 1U);
  EXPECT_EQ(whole[0].kind, kFalseTransmitter);
  EXPECT_THAT(whole[0].aircraft, ElementsAre(1));
  EXPECT_LT((centre_of(whole[0].area) - to_ecef({0, 179.9, 0})).norm(), 1);

  reports[0].velocity.reset();  // As after a step of the clocks.
  EXPECT_EQ(after(5).interference.at(0).seen, tick.time);
}

}  // namespace
}  // namespace wam::engine
