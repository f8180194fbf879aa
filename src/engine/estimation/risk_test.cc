#include "engine/estimation/risk.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>
#include <numeric>
#include <random>
#include <vector>

#include "engine/estimation/describe.h"
#include "engine/solving/test_sky.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

constexpr Fault kFault{FaultKind::kDelay, 1};

// One reply, as the first so many of eight stations hear it.
struct Heard {
  Ecef aircraft;
  std::vector<Timing> timings;
  std::vector<StationId> stations;
  std::optional<Height> height;
  bool height_is_own = false;
  Exposure exposure;

  Heard(int count, const Geodetic& place) : aircraft(to_ecef(place)), stations(count) {
    constexpr std::array<std::array<double, 2>, 8> kPlacesKm{
        {{30, 5}, {-25, 20}, {-20, -25}, {2, 3}, {5, 35}, {10, -30}, {35, -15}, {-30, 0}}};
    for (const auto& [east_km, north_km] : std::span(kPlacesKm).first(count)) {
      const Ecef station = to_ecef(test_sky::place(east_km, north_km, 100));
      timings.push_back({station, 100, test_sky::true_flight_ns(aircraft, station), 225, 25.0F});
    }
    std::iota(stations.begin(), stations.end(), 1);
    exposure.covariance_m2.setZero(count, count);
    exposure.own_m2.setZero(count);
  }
  explicit Heard(int count) : Heard(count, test_sky::place(0, 0, 9000)) {}

  // That the first station is late by about so much.
  void suspect(double chance, double mean_m, double sigma_m, bool untested = false) {
    Threat threat{kFault, chance, untested};
    threat.mean_m.setZero(std::ssize(timings));
    threat.spread_m.setZero(std::ssize(timings), 3);
    threat.mean_m[0] = mean_m;
    threat.spread_m(0, 0) = sigma_m;
    exposure.threats.push_back(threat);
  }
  void delay_first(double by_m) { timings[0].time_ns += by_m / kLightMetresPerNs; }

  [[nodiscard]] Fix fix() const {
    Fix fix = std::get<Fix>(solve(timings, {.height = height,
                                            .prior = Prior{aircraft},
                                            .worst_sigma_m = 400,
                                            .most_exclusions = 0,
                                            .worst_misfit = 20}));
    fix.height_is_own = height_is_own;
    Exposure own = exposure;
    fix.risk = risk_of(fix, timings, stations, false, own);
    return fix;
  }
};

// Processors with narrower registers must give the same bits.
void expect_in_any_width(const Heard& heard) {
  const Risk wide = heard.fix().risk.value();
  const std::int64_t supported = hwy::SupportedTargets();
  for (const std::int64_t wider : {HWY_AVX3, HWY_AVX2, HWY_NEON}) {
    hwy::SetSupportedTargetsForTest(supported & ~(2 * wider - 1));
    const Risk narrow = heard.fix().risk.value();
    hwy::SetSupportedTargetsForTest(0);
    EXPECT_EQ(narrow.lasting_m2, wide.lasting_m2);
    EXPECT_EQ(narrow.timed_height_m2, wide.timed_height_m2);
  }
}

// Gives `region` a fault of the first station, drawn at random, and `heard` each size of it in
// full.
void draw_fault(std::mt19937& random, const Sight& sight, RegionDoubts& region, Heard& heard) {
  constexpr std::array kKinds{FaultKind::kStationPlace, FaultKind::kSectorEcho,
                              FaultKind::kFrameOffset, FaultKind::kDelay};
  const auto any = [&] { return static_cast<float>(random() % 2001) / 1000 - 1; };
  const FaultKind kind = kKinds.at(random() % kKinds.size());
  const std::uint32_t details = kind == FaultKind::kSectorEcho ? kEchoDirections : 2;
  const auto which = static_cast<std::uint32_t>(random() % details);
  RegionDoubts::Live live{
      {kind, 1, kind == FaultKind::kSectorEcho ? arc_towards(which).detail() : which}, true};
  const auto vector = [&] {
    Eigen::Vector3f all{any(), any(), any()};
    all.tail(3 - live.fault.dimensions()).setZero();
    return all;
  };
  std::vector<std::uint32_t> columns(random() % 2 == 0 ? 1 : 3);
  std::iota(columns.begin(), columns.end(), 0);
  std::vector<RegionDoubts::Effect> effects;
  ByStation<3> slopes = ByStation<3>::Zero(std::ssize(heard.timings), 3);
  slopes.row(0) = slope_of(live.fault, sight);
  for (const std::uint32_t column : columns) {
    effects.push_back({0, vector()});
    slopes.row(column) += effects.back().slope.cast<double>();
  }
  for (const float size_m : {20.0F, 40.0F + static_cast<float>(random() % 100)}) {
    const RegionDoubts::Size size{random() % 4 == 0 ? 0.2F : 0.02F, true, size_m * vector(),
                                  (size_m * vector()).asDiagonal()};
    live.sizes.push_back(size);
    heard.exposure.threats.push_back({{FaultKind::kDelay, 1},
                                      size.chance,
                                      true,
                                      slopes * size.mean_m.cast<double>(),
                                      slopes * size.spread_m.cast<double>()});
  }
  region.add(live, columns, effects);
}

TEST(Risk, AFalseAltitudeThatFourStationsFitMovesNoFixThatPasses) {
  Heard heard(4, test_sky::place(0, 12, 3000));
  for (double east_km = -30; Timing & timing : heard.timings) {
    timing.station_ecef_m = to_ecef(test_sky::place(east_km, 0, 100));
    timing.time_ns = test_sky::true_flight_ns(heard.aircraft, timing.station_ecef_m);
    east_km += 20;
  }
  heard.height = Height{4200, 40};
  const Fix fix = heard.fix();
  ASSERT_LT(fix.chi_square, 4);
  ASSERT_GT(
      (east_north_up(heard.aircraft) * (fix.position_ecef_m - heard.aircraft)).head<2>().norm(),
      150);
  EXPECT_TRUE(fix.doubt());

  Heard amid_them(4);
  amid_them.height = Height{9000, 40};
  EXPECT_FALSE(amid_them.fix().doubt());
}

TEST(Risk, TheFaultsThatAreBoundedAndPassedOverWouldHaveChangedNothing) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed)
  int in_doubt = 0;
  for (int draw = 0; draw < 500; ++draw) {
    const int count = 4 + draw % 3;
    Heard in_full(count);
    Heard bounded(count);
    auto network = std::make_shared<Network>();
    for (const StationId id : bounded.stations) {
      network->stations.push_back({id, "", to_geodetic(bounded.timings[id - 1].station_ecef_m)});
    }
    const Sites sites(network);
    const Eigen::Vector3d away_m = bounded.aircraft - sites[0].position_ecef_m;
    const auto region = std::make_shared<RegionDoubts>();
    region->stations = bounded.stations;
    region->sites.resize(bounded.stations.size());
    region->standings.resize(count, {0, true, true});
    region->covariance.resize((count + 2) * (count + 3) / 2);
    region->unknowns.resize(count + 2);
    for (int faults = draw % 5 == 0 ? 30 : 1; faults > 0; --faults) {
      draw_fault(random,
                 {1, std::nullopt, away_m.normalized(),
                  bearing_of(sites[0].east_north * away_m.cast<float>()), SignalKind::kShort},
                 *region, in_full);
    }
    region->seal();
    Doubts(std::make_shared<Doubts::Regions>(1, Doubts::Region{region}),
           std::make_shared<std::vector<std::uint16_t>>(count))
        .expose(sites, bounded.stations, bounded.aircraft, SignalKind::kShort, bounded.exposure);

    const Risk expected = in_full.fix().risk.value();
    const Risk risk = bounded.fix().risk.value();
    ASSERT_EQ(risk.of_place.has_value(), expected.of_place.has_value()) << draw;
    ASSERT_TRUE(risk.lasting_m2.isApprox(expected.lasting_m2, 1e-4)) << draw;
    ASSERT_NEAR(risk.timed_height_m2, expected.timed_height_m2, 1e-4 * expected.timed_height_m2)
        << draw;
    expect_in_any_width(bounded);
    in_doubt += risk.of_place ? 1 : 0;
  }
  EXPECT_GT(in_doubt, 25) << "the draws must have both outcomes";
  EXPECT_LT(in_doubt, 450);
}

TEST(Risk, ManyFaultsGiveTheSameBitsInRegistersOfAnyWidth) {
  Heard heard(5);
  heard.delay_first(20);
  for (int size_m = 0; size_m < 300; ++size_m) {
    heard.suspect(size_m < 10 ? 0.3 : 1e-3, size_m, 3 * size_m, true);
  }
  expect_in_any_width(heard);
  EXPECT_GT(heard.fix().risk.value().lasting_m2.trace(),
            2 * Heard(5).fix().risk.value().lasting_m2.trace());
}

TEST(Risk, ALikelyFaultPutsInDoubtOnlyAFixThatCannotShowIt) {
  for (const int stations : {4, 8}) {
    Heard heard(stations);
    heard.suspect(0.3, 1000, 50);
    const std::optional<Doubt> doubt = heard.fix().doubt();
    ASSERT_EQ(doubt.has_value(), stations == 4);
    EXPECT_TRUE(!doubt || doubt->fault == kFault);
  }
}

TEST(Risk, AFaultTooSmallToSpoilTheFixIsLetBe) {
  Heard heard(4);
  heard.suspect(0.9, 20, 5);
  EXPECT_FALSE(heard.fix().doubt());
}

TEST(Risk, AnUntestedSiteIsNotTrustedWithAFixThatItAloneCouldSpoil) {
  for (const bool untested : {false, true}) {
    Heard heard(4);
    heard.suspect(0.004, 0, 1000, untested);
    EXPECT_EQ(heard.fix().doubt().has_value(), untested);
  }
}

TEST(Risk, AFixThatLeftOutMoreStationsThanItHasToSpareIsInDoubt) {
  for (const int left_out : {1, 3}) {
    Heard heard(8);
    Fix fix = Heard(8 - left_out).fix();
    fix.left_out = left_out;
    for (Timing& timing : std::span(heard.timings).last(left_out)) {
      timing.time_ns += 3000;
    }
    const Risk risk = risk_of(fix, heard.timings, heard.stations, false, heard.exposure);
    EXPECT_EQ(risk.of_place.has_value(), left_out == 3);
  }
}

TEST(Risk, TheRisksOfSeveralFaultsAddUp) {
  Heard heard(4);
  heard.suspect(0.006, 1000, 0);
  EXPECT_FALSE(heard.fix().doubt());
  heard.suspect(0.006, -1000, 0);
  EXPECT_TRUE(heard.fix().doubt());
}

TEST(Risk, ALikelySmallFaultDoesNotHideAnUnlikelyLargeOne) {
  Heard heard(4);
  heard.suspect(0.99, 60, 0);
  EXPECT_FALSE(heard.fix().doubt());
  heard.suspect(0.02, 1000, 0);
  EXPECT_TRUE(heard.fix().doubt());
}

TEST(Risk, AnAltitudeTestsAFaultAndAHeightFromTheSameTimingDoesNot) {
  for (const bool is_own : {false, true}) {
    Heard heard(4);
    heard.height = {9000, 40};
    heard.height_is_own = is_own;
    heard.suspect(0.3, 1000, 50);
    EXPECT_EQ(heard.fix().doubt().has_value(), is_own);
  }
}

TEST(Risk, AFaultThatHasJustBegunShowsInTheFixsOwnResiduals) {
  Heard heard(4);
  heard.height = {9000, 40};
  EXPECT_FALSE(heard.fix().doubt());
  heard.delay_first(450);
  const Fix fix = heard.fix();
  ASSERT_GT(test_sky::horizontal_m(fix.position_ecef_m, heard.aircraft), 150);
  EXPECT_TRUE(fix.doubt());
}

TEST(Risk, TheLastingErrorIsWhatCalibrationsErrorWouldMoveTheFixBy) {
  Heard heard(6);
  const Fix sound = heard.fix();
  heard.exposure.covariance_m2(0, 0) = maths::square(20);
  const Risk risk = *heard.fix().risk;
  heard.delay_first(20);
  const Fix moved = heard.fix();
  EXPECT_NEAR(std::sqrt((risk.lasting_m2 - sound.risk->lasting_m2).trace()),
              test_sky::horizontal_m(moved.position_ecef_m, sound.position_ecef_m), 0.2);
  EXPECT_NEAR(std::sqrt(risk.timed_height_m2 - sound.risk->timed_height_m2),
              std::abs(moved.height.value_m - sound.height.value_m), 0.5);
  EXPECT_NEAR(std::sqrt(sound.risk->timed_height_m2), 9.1, 0.5);  // By an unseen echo.
}

TEST(Risk, ALikelyFaultThatIsTooSmallToSpoilTheFixWidensItsError) {
  Heard heard(4);
  const Fix sound = heard.fix();
  heard.suspect(0.5, 15, 0);
  const double added_m2 = (heard.fix().risk->lasting_m2 - sound.risk->lasting_m2).trace();
  heard.delay_first(15);
  const double moved_m = test_sky::horizontal_m(heard.fix().position_ecef_m, sound.position_ecef_m);
  EXPECT_NEAR(added_m2 / maths::square(moved_m), 0.5, 0.05);
}

TEST(Risk, WhatAllStationsShareMovesNothing) {
  Heard heard(6);
  const double alone_m2 = heard.fix().risk->lasting_m2.trace();
  heard.exposure.covariance_m2.setConstant(1e4);
  EXPECT_NEAR(heard.fix().risk->lasting_m2.trace(), alone_m2, 0.01);
}

TEST(Risk, AHeightFromTimingThatIsInDoubtIsNotReported) {
  for (const bool doubted : {false, true}) {
    Heard heard(4);
    heard.suspect(doubted ? 0.04 : 0, 180, 0);
    for (Timing& timing : heard.timings) {
      timing.variance_ns2 = 25;
      timing.lasting_ns2 = 1;
    }
    const Fix fix = heard.fix();
    ASSERT_FALSE(fix.doubt());
    HeightFilter heights;
    WallTime time{1'800'000'000'000'000'000};
    for (int i = 0; i < 50; ++i) {
      heights.on_fix(time = time + 200ms, fix, {0, 100});
    }
    Report report;
    ASSERT_TRUE(
        describe_place(TrackFilter(time, fix).estimate(), heights.height(time, {0, 100}), report));
    EXPECT_EQ(report.height_dm.has_value(), !doubted);
  }
}

TEST(Risk, FixesInDoubtDoNotPullATrackThatHasSoundOnes) {
  Heard heard(4);
  const Fix sound = heard.fix();
  heard.delay_first(100);
  heard.suspect(0.5, 0, 1000);
  const Fix doubtful = heard.fix();
  ASSERT_TRUE(doubtful.doubt());
  ASSERT_GT(test_sky::horizontal_m(doubtful.position_ecef_m, heard.aircraft), 20);

  WallTime time{1'800'000'000'000'000'000};
  TrackFilter mixed(time, sound);
  TrackFilter misled(time, doubtful);
  for (int i = 0; i < 100; ++i) {
    mixed.update(time = time + 200ms, i % 2 == 0 ? doubtful : sound);
    misled.update(time, doubtful);
  }
  Report report;
  EXPECT_LT(test_sky::horizontal_m(mixed.estimate().position_ecef_m, heard.aircraft), 3);
  EXPECT_TRUE(describe_place(mixed.estimate(), std::nullopt, report));
  EXPECT_FALSE(describe_place(misled.estimate(), std::nullopt, report));
}

}  // namespace
}  // namespace wam::engine
