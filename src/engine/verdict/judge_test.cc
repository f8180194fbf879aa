#include "engine/verdict/judge.h"

#include <gmock/gmock.h>

#include "engine/calibration/ideal_context.h"
#include "engine/report_place.h"
#include "engine/verdict/blind_areas.h"
#include "engine/verdict/service_area.h"

namespace wam::engine {
namespace {

using enum Cause;
using enum Fitness;
using testing::ElementsAre;
using testing::Field;

// Ten rows of ten stations, 22 km apart, across longitude 180. Station 1 is in the south-west.
class Judging : public testing::Test {
 protected:
  Judging() {
    for (StationId id = 1; id <= 100; ++id) {
      const StationId row = (id - 1) / 10;
      const double lon_deg = std::remainder(179.7 + (id - 1) % 10 * 0.2, 360);
      network.stations.push_back({id, "", {row * 0.2, lon_deg, 50}});
      health.stations.push_back({.id = id, .verdict = StationVerdict::kSound, .usable = true});
    }
    health.beacons.assign(4, {.verdict = BeaconVerdict::kSound});
  }

  template <class Which>
  void set_stations(StationVerdict verdict, Which which) {
    for (StationHealth& station : health.stations) {
      if (which(station.id)) {
        station.verdict = verdict;
        station.usable = verdict == StationVerdict::kSound;
      }
    }
  }
  void set_stations(StationVerdict verdict) {
    set_stations(verdict, [](StationId) { return true; });
  }

  // The judge is saved and loaded before each second, which must change nothing.
  Verdict after(int seconds) {
    Publication publication;
    for (int second = 0; second < seconds; ++second) {
      judge = serial::decode<Judge>(serial::encode(judge)).value();
      tick.time = tick.time + 500ms;
      step({.tick = tick});
      tick.time = tick.time + 500ms;
      publication = step({.tick = tick, .reports = reports, .condition = NetworkCondition{}});
    }
    return publication.verdict.value();
  }

  Publication step(Publication publication) {
    auto parts =
        ideal_parts(std::make_shared<Sites>(std::make_shared<const Network>(network)), tick);
    parts.health = std::make_shared<NetworkHealth>(health);
    parts.oldest_report = oldest_report;
    judge.step(Context(std::move(parts)), lanes, publication);
    return publication;
  }

  static std::vector<Cause> causes_of(const Verdict& verdict) {
    std::vector<Cause> causes;
    std::ranges::transform(verdict.reasons, std::back_inserter(causes), &Verdict::Reason::cause);
    return causes;
  }

  void add_aircraft(int count, AdsbVerdict adsb) {
    for (int i = 0; i < count; ++i) {
      reports.push_back({.target = {.id = static_cast<Address>(reports.size())}, .adsb = adsb});
    }
  }

  Network network;
  NetworkHealth health{.tied_to_utc = true};
  Tick tick{.time = WallTime{} + 480'000h};
  Duration oldest_report = kOldestReport;
  std::vector<Report> reports;
  std::array<LaneOutput, 8> lanes;
  LaneOutput& lane = lanes.front();
  Judge judge;
};

TEST_F(Judging, NoReportsWhileAircraftAreInViewIsUnfitWhateverTheCause) {
  for (const Address address : {1, 2, 3}) {
    lane.mode_s.withheld.push_back({{.id = address}, {}, Refusal::kPoorGeometry});
  }
  EXPECT_EQ(after(20).fitness, kFit);
  for (const Address address : {4, 5, 6}) {
    lane.mode_s.reports.push_back({.target = {.id = address}});  // The publisher refuses them.
  }
  EXPECT_THAT(causes_of(after(3)), ElementsAre(kNoReports));
  lane = {};
  EXPECT_EQ(after(10).fitness, kFit);
  tick.faults = {{kTickTimeWrong}};
  EXPECT_EQ(after(3).fitness, kUnfit);
  add_aircraft(1, AdsbVerdict::kNotHeard);
  EXPECT_EQ(after(5).fitness, kDegraded);
}

TEST_F(Judging, SilenceIsUnfitUntilTheStationsHaveBeenBackForThreeSeconds) {
  EXPECT_EQ(after(5).fitness, kFit);
  set_stations(StationVerdict::kSilent);
  EXPECT_EQ(after(2).fitness, kUnfit);
  const WallTime since = tick.time;
  const Verdict blind = after(60);
  EXPECT_THAT(causes_of(blind), ElementsAre(kMostlyBlind, kBlindArea, kStationsLost));
  EXPECT_EQ(blind.since, since);
  EXPECT_EQ(blind.reasons[0].since, since - 1s);
  set_stations(StationVerdict::kSound);
  EXPECT_EQ(after(2).fitness, kUnfit);
  const Verdict back = after(1);
  EXPECT_EQ(back, (Verdict{kFit, tick.time}));
}

TEST_F(Judging, AStallOfOneSecondAndScatteredLossesChangeNothing) {
  const Verdict before = after(5);
  set_stations(StationVerdict::kLate);
  EXPECT_EQ(after(1), before);
  set_stations(StationVerdict::kSound, [](StationId id) { return id % 7 != 0; });
  EXPECT_EQ(after(10), before);
}

TEST_F(Judging, ABlindCornerIsDegradedAndSaysWhere) {
  after(5);
  set_stations(StationVerdict::kSilent, [](StationId id) { return id <= 40 && (id - 1) % 10 < 4; });
  const Verdict verdict = after(2);
  EXPECT_EQ(verdict.fitness, kDegraded);
  ASSERT_THAT(causes_of(verdict), ElementsAre(kBlindArea));
  ASSERT_EQ(verdict.reasons[0].areas.size(), 1U);
  const BlindArea area = verdict.reasons[0].areas[0];
  EXPECT_NEAR(area.lat_e6, 0.3e6, 0.1e6);
  EXPECT_NEAR(std::abs(area.lon_e6), 180e6, 0.1e6);
  EXPECT_NEAR(area.radius_km, 60, 15);

  const std::vector<std::uint32_t> harm = Neighbourhoods(network).harm(health.stations);
  EXPECT_GT(harm[11], harm[33]);
  EXPECT_EQ(harm[99], 0U);
}

TEST_F(Judging, StationsThatTheLimitOnAgeShutsOutDegradeItIfManyOrTogether) {
  const auto with_slow_links = [&](auto which) {
    for (StationHealth& station : health.stations) {
      station.link_delay = which(station.id) ? 800ms : 50ms;
    }
    return after(5);
  };
  const auto half = [](StationId id) { return id % 2 == 0; };
  EXPECT_EQ(with_slow_links(half).fitness, kFit);
  oldest_report = 750ms;
  const Verdict verdict = with_slow_links(half);
  EXPECT_EQ(verdict.fitness, kDegraded);
  ASSERT_THAT(causes_of(verdict), ElementsAre(kStationsLost));
  EXPECT_EQ(verdict.reasons[0].count, 50);
  EXPECT_EQ(with_slow_links([](StationId id) { return id % 7 == 0; }).fitness, kFit);
  const auto corner = [](StationId id) { return id <= 40 && (id - 1) % 10 < 4; };
  EXPECT_THAT(causes_of(with_slow_links(corner)), ElementsAre(kStationsLost));
  oldest_report = kOldestReport;
  EXPECT_EQ(after(3).fitness, kFit);
}

TEST_F(Judging, StationsOnDifferentTimeScalesOrAtOneSiteDoNotAddUp) {
  for (StationHealth& station : health.stations) {
    station.island = station.id / 2;
  }
  EXPECT_EQ(after(2).fitness, kUnfit);

  network = {.revision = 2};
  health.stations.clear();
  for (StationId id = 1; id <= 6; ++id) {
    network.stations.push_back({id, "", {id % 3 * 0.2, id * 1e-5, 50}});
    health.stations.push_back({.id = id, .verdict = StationVerdict::kSound, .usable = true});
  }
  EXPECT_EQ(after(10).fitness, kUnfit);
}

TEST_F(Judging, BeaconsAreBlamedOnlyWhileStationsListen) {
  after(5);
  health.beacons.assign(4, {.verdict = BeaconVerdict::kSilent});
  set_stations(StationVerdict::kNoBeacon);
  EXPECT_TRUE(after(2).has(kBeaconsLost));
  set_stations(StationVerdict::kSilent);
  EXPECT_FALSE(after(3).has(kBeaconsLost));
}

TEST_F(Judging, ANewClusterSaysSoOnlyUntilItsFirstStationOrReport) {
  set_stations(StationVerdict::kSilent);
  tick.faults = {{kNoReports}};
  EXPECT_THAT(causes_of(after(5)), ElementsAre(kNoStationYet));
  tick.faults.clear();
  const Judge fresh = judge;
  set_stations(StationVerdict::kSettling, [](StationId id) { return id == 1; });
  after(1);
  set_stations(StationVerdict::kSilent);
  EXPECT_FALSE(after(1).has(kNoStationYet));

  judge = fresh;
  step({.tick = tick, .first_seq = 81});
  EXPECT_EQ(after(1).reasons.at(0).cause, kMostlyBlind);
}

TEST_F(Judging, MostAircraftDisagreeingDegradesItAndAFewDoNot) {
  add_aircraft(2, AdsbVerdict::kFalse);
  add_aircraft(20, AdsbVerdict::kNotHeard);
  EXPECT_EQ(after(15).fitness, kFit);
  add_aircraft(4, AdsbVerdict::kFalse);
  add_aircraft(5, AdsbVerdict::kSound);
  EXPECT_THAT(causes_of(after(12)), ElementsAre(kAdsbDisagrees));
  add_aircraft(5, AdsbVerdict::kSound);
  EXPECT_EQ(after(14).fitness, kFit);
}

TEST_F(Judging, MostAircraftOfOneAreaDisagreeingDegradesIt) {
  add_aircraft(100, AdsbVerdict::kSound);
  for (const Address address : {201, 202, 203, 204, 205}) {
    EXPECT_EQ(after(15).fitness, kFit);
    reports.push_back(
        {.target = {.id = address}, .lat_e6 = 1'200'000, .adsb = AdsbVerdict::kFalse});
  }
  EXPECT_THAT(causes_of(after(12)), ElementsAre(kAdsbDisagrees));
}

TEST_F(Judging, AnOverloadBlamesNoStationsThatWereNotLostBeforeIt) {
  tick.shedding = Shedding::kSurplus;
  set_stations(StationVerdict::kLate, [](StationId id) { return id % 3 == 0; });
  EXPECT_FALSE(after(10).has(kStationsLost));
  tick.shedding = Shedding::kNothing;
  EXPECT_TRUE(after(15).has(kStationsLost));
  tick.shedding = Shedding::kSurplus;
  EXPECT_TRUE(after(10).has(kStationsLost));
}

TEST_F(Judging, AircraftInViewThatGoWithoutReportsDegradeIt) {
  add_aircraft(80, AdsbVerdict::kNotHeard);
  const auto withhold = [&](Address count, Refusal reason) {
    lane = {};
    for (Address address = 80; address < 80 + count; ++address) {
      lane.mode_s.withheld.push_back({{.id = address}, {}, reason});
    }
  };
  withhold(20, Refusal::kPoorGeometry);
  EXPECT_EQ(after(10).fitness, kFit);
  withhold(4, Refusal::kInconsistent);
  EXPECT_EQ(after(10).fitness, kFit);
  withhold(20, Refusal::kInconsistent);
  const Verdict verdict = after(2);
  EXPECT_EQ(verdict.fitness, kDegraded);
  ASSERT_THAT(causes_of(verdict), ElementsAre(kAircraftUnreported));
  EXPECT_EQ(verdict.reasons[0].count, 20);
  EXPECT_EQ(verdict.reasons[0].of, 100);
  lane = {};
  add_aircraft(20, AdsbVerdict::kNotHeard);
  EXPECT_EQ(after(3).fitness, kFit);
}

TEST_F(Judging, SitesThatOverOneAircraftInTwentyIsWithheldForAreNamed) {
  const auto withhold = [&](Address aircraft, Fault doubted) {
    lane.mode_s.withheld.push_back({{.id = aircraft}, {}, Refusal::kSiteInDoubt, doubted});
  };
  add_aircraft(30, AdsbVerdict::kNotHeard);
  withhold(100, {FaultKind::kSectorEcho, 7});
  EXPECT_EQ(after(10).fitness, kFit);
  withhold(101, {FaultKind::kBeaconPlace, 0xABCDEF});
  const Verdict verdict = after(2);
  ASSERT_THAT(causes_of(verdict), ElementsAre(kStationInDoubt, kBeaconInDoubt));
  EXPECT_THAT(verdict.reasons[0].ids, ElementsAre(7));
  EXPECT_THAT(verdict.reasons[1].ids, ElementsAre(0xABCDEF));
  lane = {};
  add_aircraft(102, AdsbVerdict::kNotHeard);
  EXPECT_EQ(after(10).fitness, kFit);
}

TEST_F(Judging, AircraftFarOutsideCountOnlyIfTheEvidenceTellsOfAFault) {
  add_aircraft(20, AdsbVerdict::kNotHeard);
  const auto causes_at = [&](double lat_deg, Refusal reason, float chance = 0) {
    const Eigen::Vector3f place = to_ecef({lat_deg, 179.9, 11'000}).cast<float>();
    lane = {};
    for (const Address address : {100, 101, 102, 103}) {
      lane.mode_s.withheld.push_back(
          {.target = {.id = address},
           .reason = reason,
           .doubted = chance > 0 ? std::optional(Fault{FaultKind::kStationPlace, 7}) : std::nullopt,
           .doubted_chance = chance,
           .position_ecef_m = {{place.x(), place.y(), place.z()}}});
    }
    return causes_of(after(10));
  };
  constexpr double kInside = 1;
  constexpr double kFarOut = -1;
  EXPECT_THAT(causes_at(kFarOut, Refusal::kOffTrack), ElementsAre());
  EXPECT_THAT(causes_at(kFarOut, Refusal::kSiteInDoubt, 0.002F), ElementsAre());
  EXPECT_THAT(causes_at(kFarOut, Refusal::kStaleCalibration), ElementsAre(kAircraftUnreported));
  EXPECT_THAT(causes_at(kInside, Refusal::kOffTrack), ElementsAre(kAircraftUnreported));
  const auto names_it = ElementsAre(kAircraftUnreported, kStationInDoubt);
  EXPECT_THAT(causes_at(kFarOut, Refusal::kSiteInDoubt, 0.6F), names_it);
  EXPECT_THAT(causes_at(kInside, Refusal::kSiteInDoubt, 0.002F), names_it);
}

TEST(ServiceArea, ItReachesBetweenTheStationsAnd40KmBeyond) {
  const Sites sites(std::make_shared<const Network>(
      Network{.stations = {{1, "", {0, 0, 0}},
                           {2, "", {0, 2, 0}},
                           {3, "", {2, 1, 0}},
                           {.id = 4, .position = {-2, 1, 0}, .enabled = false}},
              .airports = {{"", {0, 4, 0}, 30}}}));
  EXPECT_TRUE(is_in_service_area(to_ecef({0.8, 1, 11'000}), sites));
  EXPECT_TRUE(is_in_service_area(to_ecef({-0.3, 0, 11'000}), sites));
  EXPECT_TRUE(is_in_service_area(to_ecef({0.2, 4, 1000}), sites));
  EXPECT_FALSE(is_in_service_area(to_ecef({-0.4, 0, 11'000}), sites));
  EXPECT_FALSE(is_in_service_area(to_ecef({-1.9, 1, 11'000}), sites));
}

TEST_F(Judging, MisplacedSitesAreNamedOnceTheyAreOverAQuarterThoughAllAreCorrected) {
  health.beacons.pop_back();
  health.beacons[0] = {1, BeaconVerdict::kMisplaced, {}, SurveyError{0, 2000}};
  for (StationHealth& station : std::span(health.stations).first(25)) {
    station.verdict = StationVerdict::kMisplaced;
    station.survey_error = {0, 2000};
  }
  EXPECT_EQ(after(10).fitness, kFit);
  health.stations[25].survey_error = {0, 2000};
  health.beacons[1] = {2, BeaconVerdict::kMisplaced, {}, SurveyError{0, 2000}};
  const Verdict verdict = after(2);
  EXPECT_EQ(verdict.fitness, kDegraded);
  ASSERT_THAT(causes_of(verdict), ElementsAre(kStationInDoubt, kBeaconInDoubt));
  EXPECT_EQ(verdict.reasons[0].ids.size(), 26U);
  EXPECT_EQ(verdict.reasons[0].ids.back(), 26U);
  EXPECT_THAT(verdict.reasons[1].ids, ElementsAre(1, 2));
  set_stations(StationVerdict::kDisabled, [](StationId id) { return id % 10 == 1 && id < 26; });
  health.beacons[1].verdict = BeaconVerdict::kDisabled;
  EXPECT_EQ(after(3).fitness, kFit);
}

TEST_F(Judging, TheClustersFaultsCountAndNameTheirNodes) {
  tick.faults = {{kNodeNotStoring, 3}};
  EXPECT_EQ(after(5).fitness, kDegraded);
  tick.faults = {{kNodeNotStoring, 3}, {kNodeNotStoring, 1}, {kNotSaving}};
  const Verdict verdict = after(2);
  EXPECT_EQ(verdict.fitness, kUnfit);
  EXPECT_THAT(*verdict.find(kNodeNotStoring), Field(&Verdict::Reason::ids, ElementsAre(1, 3)));
}

TEST_F(Judging, AStopOfTheTicksEndsASpellOfFitness) {
  after(5);
  tick.time = tick.time + 10s;
  const Verdict back = after(1);
  EXPECT_EQ(back, (Verdict{kFit, tick.time}));
}

TEST_F(Judging, TicksThatWereProposedAmidAStopAreUnfitSinceItBegan) {
  after(5);
  const WallTime stopped = tick.time;
  for (const Duration gap : {1990ms, 25ms, 4000ms}) {
    tick.time = tick.time + gap;
    EXPECT_EQ(step({.tick = tick, .condition = NetworkCondition{}}).verdict,
              verdict_on_silence(stopped));
  }
  tick.faults = {{kNoReports}};
  EXPECT_EQ(after(2), verdict_on_silence(stopped));
}

TEST_F(Judging, ModeAcAircraftThatAreHeardWellAndNotReportedDegradeIt) {
  add_aircraft(200, AdsbVerdict::kNotHeard);
  const auto fly_for = [&](int seconds, std::size_t reported, float variance_m2 = 400) {
    Verdict verdict;
    for (int second = 0; second < seconds; ++second) {
      lane = {};
      reports.resize(200);
      const auto lat_e6 =
          static_cast<std::int32_t>(2000 * (tick.time - WallTime{} - 480'000h) / 1s);
      for (std::int32_t id = 1; id <= 6; ++id) {
        const Report report{.target = {TargetKind::kModeAc, static_cast<Address>(id)},
                            .lat_e6 = lat_e6,
                            .lon_e6 = id * 300'000};
        lane.mode_ac.plots.push_back({.position_ecef_m = (1.001 * ground_of(report)).cast<float>(),
                                      .spread_m2 = {variance_m2, 0, variance_m2},
                                      .trust = Trust::kCertain});
        reports.insert(reports.end(), reports.size() < 200 + reported ? 1 : 0, report);
      }
      // As a cluster's publisher gets it.
      lane.mode_ac_sample.take(std::exchange(lane.mode_ac, {}).plots, 0);
      verdict = after(1);
    }
    return verdict;
  };
  EXPECT_EQ(fly_for(30, 6).fitness, kFit);
  EXPECT_EQ(fly_for(30, 4).fitness, kFit);
  const Verdict verdict = fly_for(15, 0);
  ASSERT_THAT(causes_of(verdict), ElementsAre(kAircraftUnreported));
  EXPECT_EQ(verdict.reasons[0].count, 6);
  EXPECT_EQ(fly_for(100, 0).since, verdict.since);
  EXPECT_EQ(fly_for(5, 6).fitness, kFit);
  EXPECT_EQ(fly_for(30, 0, 1e6).fitness, kFit);  // From where none could be placed.
}

TEST_F(Judging, ModeAcRepliesOfSeveralAircraftThatNearlyAllFitNoPlaceDegradeIt) {
  const auto hear = [&](std::size_t codes, std::uint32_t misfits, std::uint32_t plots) {
    for (std::size_t i = 0; i < lanes.size(); ++i) {
      lanes[i].mode_ac_sample = {.plots = i == 0 ? plots : 0, .misfits = i < codes ? misfits : 0};
    }
    return after(20);
  };
  EXPECT_EQ(hear(4, 50, 0).fitness, kFit);  // Two aircraft.
  EXPECT_EQ(hear(0, 0, 0).fitness, kFit);
  EXPECT_EQ(hear(8, 2, 10).fitness, kFit);
  const Verdict verdict = hear(8, 4, 1);
  ASSERT_THAT(causes_of(verdict), ElementsAre(kStationMisstamps));
  EXPECT_EQ(verdict.reasons[0].count, 4);
  EXPECT_EQ(hear(0, 0, 0).fitness, kFit);
}

}  // namespace
}  // namespace wam::engine
