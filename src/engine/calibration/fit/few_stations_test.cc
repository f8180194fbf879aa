// One aircraft, or one beacon, must not teach calibration its own errors.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "engine/calibration/test_network.h"
#include "engine/estimation/describe.h"
#include "engine/mode_s/mode_s_solving.h"
#include "engine/solving/witnesses.h"

namespace wam::engine {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::IsEmpty;

constexpr double kDegreesPerMetre = 1 / 110'574.0;  // At the equator.
constexpr double kGroundM = 300;

// Nine stations that all hear the first `beacons` beacons.
GridNetwork nine_stations(std::size_t beacons, std::uint64_t seed = 1) {
  GridNetwork grid(
      {.columns = 3, .rows = 3, .beacon_every = 1, .beacon_range_km = 120, .seed = seed});
  grid.beacons.resize(beacons);
  grid.described.beacons.resize(beacons);
  return grid;
}

GridFlight circling(Address address, double height_m, double wider = 0) {
  return {address, [=](double seconds) {
            const double turn = address + seconds / 60;
            const double radius = 0.15 + 0.05 * (address % 5) + wider;
            return GridNetwork::place(1 + radius * std::cos(turn), 1 + radius * std::sin(turn),
                                      height_m);
          }};
}

GridFlight on_the_ground(Address address, double m_per_s) {
  return {address, [=](double seconds) {
            Geodetic at = GridNetwork::place(1.1, 0.9, kGroundM);
            at.lat_deg += seconds * m_per_s * kDegreesPerMetre;
            return at;
          }};
}

void reflect_from_the_ground(GridStation& station, double late_ns) {
  station.echo_ns = [=](const Geodetic& sender) {
    return sender.height_m == kGroundM ? late_ns : 0;
  };
}

TEST(FewStations, AParkedAircraftsReflectionsCostNoStationAndCorrectNone) {
  for (const double late_ns : {250.0, 450.0, 2000.0}) {
    SCOPED_TRACE(late_ns);
    GridNetwork grid = nine_stations(2);
    grid.flights = {on_the_ground(1, 0)};
    reflect_from_the_ground(grid.stations[1], late_ns);
    reflect_from_the_ground(grid.stations[5], 0.6 * late_ns);
    grid.run(4s);
    for (int look = 0; look < 60; ++look) {
      grid.run(1s);
      ASSERT_EQ(grid.usable_count(), grid.stations.size()) << look;
      ASSERT_LT(grid.worst_error_ns(), 100) << look;
    }
    EXPECT_THAT(grid.named(), IsEmpty());
    const Ecef above = to_ecef(GridNetwork::place(1.1, 0.9, 5000));
    EXPECT_LT(grid.context->clocks().echo_towards(1, above).late_ns, 60);
  }
}

TEST(FewStations, OneTaxiingAircraftDoesNotSilenceAnAreaThatOthersBearOut) {
  GridNetwork grid = nine_stations(2);
  grid.flights = {circling(1, 4000), circling(2, 8000)};
  grid.run(10s);
  grid.flights = {on_the_ground(3, 20)};
  for (const std::size_t index : {1, 3, 5, 7}) {
    reflect_from_the_ground(grid.stations[index], 1000.0 * static_cast<double>(index));
  }
  for (int look = 0; look < 60; ++look) {
    grid.run(1s);
    ASSERT_THAT(grid.context->health().stations,
                Each(Field(&StationHealth::verdict, StationVerdict::kSound)))
        << look;
  }
}

TEST(FewStations, OneAircraftMovesNoStation) {
  GridNetwork grid = nine_stations(1);
  grid.flights = {circling(1, 6000)};
  grid.described.stations[4].position.lat_deg += 300 * kDegreesPerMetre;
  grid.run(200s);
  for (std::size_t index = 0; index < grid.stations.size(); ++index) {
    EXPECT_FALSE(grid.health(index).survey_error) << index;
  }
}

TEST(FewStations, OneAltimeterDoesNotMakeTheMapOfHeightsCertain) {
  GridNetwork grid = nine_stations(2);
  grid.flights = {circling(1, 6000)};
  grid.run(120s);
  const Ecef middle = to_ecef(GridNetwork::place(1, 1, 6000));
  const HeightOffset found = grid.context->heights().at(middle, 6000);
  EXPECT_LT(found.sigma_m, 100);
  EXPECT_GT(found.sigma_m, 0.8 * kAltimeterSigmaM);
}

TEST(FewStations, OfTwoBeaconsThatDisagreeTheMisplacedOneIsFoundWithNoAircraft) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    GridNetwork grid = nine_stations(2, seed);
    const std::size_t wrong = seed % 2;
    const double error_m = seed <= 4 ? 200 : 1500;
    grid.described.beacons[wrong].position.lat_deg -= error_m * kDegreesPerMetre;
    grid.run(6s);
    const std::vector<BeaconHealth>& beacons = grid.context->health().beacons;
    EXPECT_EQ(beacons[1 - wrong].verdict, BeaconVerdict::kSound);
    ASSERT_EQ(beacons[wrong].verdict, BeaconVerdict::kMisplaced);
    EXPECT_NEAR(beacons[wrong].survey_error->north_m, error_m, 20);
    EXPECT_EQ(grid.usable_count(), grid.stations.size());
    EXPECT_LT(grid.worst_error_ns(), 80);

    grid.beacons[1 - wrong].on = false;
    grid.run(5s);
    EXPECT_LT(grid.worst_error_ns(), 80);
  }
}

// The only beacon is 200 m off its survey, and no other can contradict it.
GridNetwork with_a_lone_misplaced_beacon(std::uint64_t seed) {
  GridNetwork grid = nine_stations(1, seed);
  grid.described.beacons[0].position.lat_deg -= 200 * kDegreesPerMetre;
  return grid;
}

TEST(FewStations, AFewAircraftFindALoneMisplacedBeaconAndBlameNoStation) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    GridNetwork grid = with_a_lone_misplaced_beacon(seed);
    grid.flights = {circling(1, 3000), circling(2, 8000), circling(3, 5000), circling(4, 10'000)};
    grid.run(90s);
    const BeaconHealth& beacon = grid.context->health().beacons[0];
    ASSERT_EQ(beacon.verdict, BeaconVerdict::kMisplaced);
    EXPECT_NEAR(beacon.survey_error->north_m, 200, 40);
    EXPECT_THAT(grid.named(), IsEmpty());
    EXPECT_EQ(grid.usable_count(), grid.stations.size());
    EXPECT_LT(grid.worst_error_ns(), 250);  // It starts at 700.
  }
}

TEST(FewStations, ALoneMisplacedBeaconStaysCorrectedThroughAQuietNight) {
  GridNetwork grid = with_a_lone_misplaced_beacon(1);
  grid.flights = {circling(1, 3000), circling(2, 8000), circling(3, 5000), circling(4, 10'000)};
  grid.run(90s);
  grid.flights.clear();
  grid.run(1h);
  EXPECT_EQ(grid.context->health().beacons[0].verdict, BeaconVerdict::kMisplaced);
  EXPECT_LT(grid.worst_error_ns(), 250);
}

// Five stations in a cross, under four aircraft.
GridNetwork five_stations(std::uint64_t seed) {
  GridNetwork grid = nine_stations(1, seed);
  for (const std::size_t corner : {0, 2, 6, 8}) {
    grid.stations[corner].on = false;
  }
  grid.flights = {circling(1, 3000), circling(2, 8000), circling(3, 5000), circling(4, 10'000)};
  return grid;
}

constexpr std::array<std::size_t, 5> kCross{1, 3, 4, 5, 7};

double aside_m(const Fix& fix, const Geodetic& sender) {
  return (east_north_up(to_ecef(sender)) * (fix.position_ecef_m - to_ecef(sender)))
      .head<2>()
      .norm();
}

struct Shares {
  double good_share = 0;   // Of the aircraft's replies.
  double wrong_share = 0;  // Of the fixes.
};

Shares shares_of(const std::vector<double>& misses_m, double replies) {
  const auto good = std::ranges::count_if(misses_m, [](double miss_m) { return miss_m < 150; });
  return {static_cast<double>(good) / replies,
          static_cast<double>(std::ssize(misses_m) - good) /
              std::max(1.0, static_cast<double>(misses_m.size()))};
}

// By the horizontal error of the fixes that pass the gate.
struct Fixes : Shares {
  Shares in_3d;    // Those for which a report would state a height, by their 3-D error.
  Shares ungated;  // All fixes, solved with the true height, by their 3-D error.
};

std::optional<double> stated_height_m(const Context& context, const Fix& fix,
                                      const Geodetic& sender, HeightFilter& heights) {
  const WallTime now = context.tick().time;
  const Height offset =
      context.heights().at(fix.position_ecef_m, sender.height_m).of_one_aircraft();
  heights.on_altitude(now, static_cast<std::int32_t>(sender.height_m / kMetresPerFoot));
  heights.on_fix(now, fix, offset);
  Report report;
  const bool is_placed =
      describe_place({fix.position_ecef_m, fix.covariance_m2}, heights.height(now, offset), report);
  return is_placed && report.height_dm ? std::optional(0.1 * *report.height_dm) : std::nullopt;
}

// Solves each aircraft's replies meanwhile, by its altitude and all stations that are in use.
Fixes run_solving(GridNetwork& grid, Duration duration) {
  double replies = 0;
  std::vector<double> misses_m;
  std::vector<double> misses_3d_m;
  std::vector<double> ungated_misses_m;
  std::map<double, HeightFilter> heights;  // Each aircraft flies at a level of its own.
  grid.on_reply = [&](const Geodetic& sender, std::span<const Reception> heard) {
    if (heard.size() < kCross.size() || heard.front().from_beacon) {
      return;
    }
    ++replies;
    Witnesses witnesses(*grid.context);
    for (const Reception& reception : heard) {
      if (const auto arrival = grid.context->clocks().calibrate(reception); arrival.index() == 0) {
        witnesses.add(std::get<Arrival>(arrival));
      }
    }
    const auto ungated = solve(witnesses.timings(), {.height = Height{sender.height_m, 30},
                                                     .prior = Prior{to_ecef(sender)},
                                                     .worst_misfit = 20});
    if (const Fix* own = std::get_if<Fix>(&ungated)) {
      ungated_misses_m.push_back((own->position_ecef_m - to_ecef(sender)).norm());
    }
    auto fix = solve(witnesses.timings(), {.height = grid.context->heights()
                                                         .at(to_ecef(sender), sender.height_m)
                                                         .height_at(sender.height_m),
                                           .prior = Prior{to_ecef(sender)},
                                           .worst_misfit = 20});
    if (Fix* own = std::get_if<Fix>(&fix)) {
      witnesses.weigh(SignalKind::kShort, *own);
      const auto height_m = stated_height_m(*grid.context, *own, sender, heights[sender.height_m]);
      if (!own->doubt()) {
        misses_m.push_back(aside_m(*own, sender));
        if (height_m) {
          misses_3d_m.push_back(std::hypot(misses_m.back(), *height_m - sender.height_m));
        }
      }
    }
  };
  grid.run(duration);
  grid.on_reply = nullptr;
  return {shares_of(misses_m, replies), shares_of(misses_3d_m, replies),
          shares_of(ungated_misses_m, replies)};
}

// With so few, a height or the other clocks can take up most of the error.
TEST(FewStations, AMisplacedStationAmongFiveMovesNoAircraftAndNoOtherIsBlamed) {
  std::size_t named_soon = 0;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    GridNetwork grid = five_stations(seed);
    const std::size_t wrong = kCross.at(seed % 5);
    Geodetic& survey = grid.described.stations[wrong].position;
    (seed <= 5 ? survey.lat_deg : survey.lon_deg) += 400 * kDegreesPerMetre;
    grid.run(40s);
    const Fixes fixes = run_solving(grid, 80s);
    EXPECT_LT(fixes.wrong_share, 0.05);
    EXPECT_GT(fixes.good_share, 0.8);
    EXPECT_LT(fixes.ungated.wrong_share, 0.05);
    EXPECT_GT(fixes.ungated.good_share, 0.8);
    EXPECT_EQ(fixes.in_3d.wrong_share, 0);
    EXPECT_THAT(grid.named(), Each(wrong));
    named_soon += grid.named().size();

    // While all aircraft lie in one direction from it, a clock's error explains them as well.
    grid.flights = {circling(5, 4000, 0.5), circling(7, 9000, 0.5), circling(9, 6000, 0.4),
                    circling(11, 11'000, 0.4)};
    const Fixes around = run_solving(grid, 60s);
    EXPECT_LE(around.wrong_share, grid.named().empty() ? 0 : 0.05);
    EXPECT_LE(around.ungated.wrong_share, grid.named().empty() ? 0 : 0.05);
    // These two are off straight outwards, so the beacon and all aircraft see the same delay.
    if (seed != 4 && seed != 8) {
      EXPECT_THAT(grid.named(), ElementsAre(wrong));
    }
    EXPECT_THAT(grid.named(), Each(wrong));
  }
  EXPECT_GE(named_soon, 5U);
}

GridNetwork with_echoes_on_the_only_beacons_paths(std::uint64_t seed) {
  GridNetwork grid = five_stations(seed);
  for (const std::uint64_t nth : {0, 1}) {
    const double late_ns = nth == 0 ? 600 : 300;
    grid.stations[kCross.at((seed + 2 * nth) % 5)].echo_ns = [=](const Geodetic& sender) {
      return sender.height_m == 400 ? late_ns : 0;
    };
  }
  return grid;
}

// There, the echo at the middle station passes for weather, and only the gate keeps heights right.
constexpr std::uint64_t kSeedOfAHiddenEcho = 10;

TEST(FewStations, EchoesOnTheOnlyBeaconsPathsToFiveStationsMoveNoAircraft) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    GridNetwork grid = with_echoes_on_the_only_beacons_paths(seed);
    grid.run(40s);
    const Fixes fixes = run_solving(grid, 80s);
    EXPECT_LT(fixes.wrong_share, 0.05);
    EXPECT_GT(fixes.good_share, 0.8);
    EXPECT_EQ(fixes.in_3d.wrong_share, 0);
    if (seed != kSeedOfAHiddenEcho) {
      EXPECT_LT(fixes.ungated.wrong_share, 0.05);
    }
    EXPECT_GT(fixes.ungated.good_share, 0.8);
    EXPECT_THAT(grid.named(), IsEmpty());
  }
}

TEST(FewStations, EchoesOnTheBeaconPathsOfThreeStationsAmongSevenMoveNoAircraft) {
  for (std::uint64_t seed = 1; seed <= 14; ++seed) {
    GridNetwork grid = five_stations(seed);
    grid.stations[0].on = grid.stations[8].on = true;
    for (const std::uint64_t nth : {0, 1, 2}) {
      const auto late_ns = static_cast<double>(500 + (seed + 2 * nth) % 4 * 300);
      grid.stations[std::array{0, 1, 5, 8, 7, 3}.at((seed + nth) % 6)].echo_ns =
          [=](const Geodetic& sender) { return sender.height_m == 400 ? late_ns : 0; };
    }
    grid.run(5s);
    EXPECT_LT(run_solving(grid, 40s).wrong_share, 0.05) << seed;
  }
}

// journal/bugs/faults-that-hide-each-other.md
TEST(KnownBug, TwoBeaconsWithSwappedAddressesAreNotBothNamed) {
  bool are_named = true;
  for (std::uint64_t seed = 1; seed <= 6 && are_named; ++seed) {
    GridNetwork grid = nine_stations(2, seed);
    std::swap(grid.described.beacons[0].position, grid.described.beacons[1].position);
    grid.flights = {circling(1, 3000), circling(2, 8000), circling(3, 5000), circling(4, 10'000)};
    grid.run(30s);
    are_named = std::ranges::count(grid.context->health().beacons, BeaconVerdict::kMisplaced,
                                   &BeaconHealth::verdict) == 2;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(are_named), "are_named");
}

TEST(FewStations, AMisplacedStationAmongSevenDoesNotSilenceTheOthers) {
  for (std::uint64_t seed = 1; seed <= 14; ++seed) {
    GridNetwork grid = five_stations(seed);
    grid.stations[0].on = true;
    grid.stations[8].on = true;
    const std::size_t wrong = std::array{0, 1, 3, 4, 5, 7, 8}.at(seed % 7);
    Geodetic& survey = grid.described.stations[wrong].position;
    (seed <= 7 ? survey.lat_deg : survey.lon_deg) += 350 * kDegreesPerMetre;
    grid.run(4s);
    int silent_s = 0;
    for (int look = 0; look < 40; ++look) {
      grid.run(1s);
      silent_s += grid.usable_count() < kFewestArrivals ? 1 : 0;
    }
    EXPECT_EQ(silent_s, 0) << seed;
  }
}

TEST(FewStations, ACellIsStudiedAlikeWhereverACheckpointFalls) {
  GridNetwork grid = five_stations(1);
  grid.described.stations[3].position.lat_deg += 400 * kDegreesPerMetre;
  Calibrator reloaded;
  grid.on_tick = [&](const Tick& tick, const auto& network, const CommonInput& input) {
    static_cast<void>(reloaded.step(tick, network, input));
    if (tick.number % 7 == 0) {
      reloaded = Calibrator::load(reloaded.save()).value();
    }
  };
  grid.run(40s);
  ASSERT_TRUE(grid.health(3).survey_error);
  EXPECT_EQ(reloaded.save(), grid.calibrator.save());
}

// Of a reply that calibration has not heard.
Witnesses witnesses_of(const GridNetwork& grid, const Geodetic& sender,
                       std::initializer_list<std::size_t> stations) {
  Witnesses witnesses(*grid.context);
  for (const std::size_t index : stations) {
    const Geodetic& site = grid.stations[index].position;
    const double flight_ns =
        flight_time_ns((to_ecef(sender) - to_ecef(site)).norm(), sender.height_m, site.height_m);
    witnesses.add(std::get<Arrival>(grid.probe(index, 100ms - round_ns(flight_ns))));
  }
  return witnesses;
}

// Of a hundred places over nine stations, those where a wrong fix would pass the gate.
int wrong_anywhere(const GridNetwork& grid) {
  int wrong = 0;
  for (int place = 0; place < 100; ++place) {
    const Geodetic at = GridNetwork::place(0.2 * (place % 10), 0.02 * place, 6096);
    const Witnesses witnesses = witnesses_of(grid, at, {0, 1, 2, 3, 4, 5, 6, 7, 8});
    auto fix = solve_alone(*grid.context, PressureAltitude{20'000}, witnesses);
    if (Fix* own = std::get_if<Fix>(&fix)) {
      witnesses.weigh(SignalKind::kShort, *own);
      wrong += !own->doubt() && aside_m(*own, at) > 150 ? 1 : 0;
    }
  }
  return wrong;
}

TEST(FewStations, OneAircraftIsEnoughToStopALoneMisplacedBeaconFromBeingFollowed) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    GridNetwork grid = with_a_lone_misplaced_beacon(seed);
    grid.flights = {circling(4, 6000)};
    grid.run(kTickLength);
    const Fixes first = run_solving(grid, 20s);
    EXPECT_EQ(first.wrong_share + first.in_3d.wrong_share, 0) << seed;
    EXPECT_EQ(wrong_anywhere(grid), 0) << seed;
    const Fixes fixes = run_solving(grid, 46s);
    EXPECT_EQ(fixes.wrong_share, 0) << seed;
    EXPECT_EQ(fixes.in_3d.wrong_share, 0) << seed;
    EXPECT_EQ(wrong_anywhere(grid), 0) << seed;
    EXPECT_GT(fixes.good_share, 0.2) << seed;
  }
}

TEST(FewStations, ALoneBeaconThatIsPutBackOnItsSurveyLosesItsCorrection) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    GridNetwork grid = with_a_lone_misplaced_beacon(seed);
    grid.flights = {circling(1, 3000), circling(2, 8000), circling(3, 5000), circling(4, 10'000)};
    grid.run(90s);
    ASSERT_EQ(grid.context->health().beacons[0].verdict, BeaconVerdict::kMisplaced);
    grid.beacons[0].on = false;
    grid.run(10s);
    grid.beacons[0].on = true;
    grid.beacons[0].position = grid.described.beacons[0].position;
    grid.run(20s);
    const Fixes fixes = run_solving(grid, 20s);
    EXPECT_EQ(fixes.wrong_share, 0);
    EXPECT_GT(fixes.good_share, 0.95);
    EXPECT_EQ(fixes.ungated.wrong_share, 0);
    EXPECT_GT(fixes.ungated.good_share, 0.95);
    EXPECT_GT(fixes.in_3d.good_share, 0.5);
    EXPECT_EQ(grid.context->health().beacons[0].verdict, BeaconVerdict::kSound);
  }
}

// Nothing at all is heard for ten seconds, in which the only beacon moves by `north_m`.
GridNetwork after_a_stop(std::uint64_t seed, double north_m) {
  GridNetwork grid = nine_stations(1, seed);
  grid.flights = {circling(1, 3000), circling(2, 8000), circling(3, 5000), circling(4, 10'000)};
  grid.run(60s);
  for (const bool on : {false, true}) {
    for (GridStation& station : grid.stations) {
      station.on = on;
    }
    grid.beacons[0].position.lat_deg += on ? north_m * kDegreesPerMetre : 0;
    grid.run(on ? 0s : 10s);
  }
  return grid;
}

TEST(FewStations, AStopOfTheServiceLeavesTheSitesTested) {
  GridNetwork grid = after_a_stop(1, 0);
  for (int second = 0; second < 8; ++second) {
    grid.run(1s);
    for (StationIndex station = 0; station < grid.stations.size(); ++station) {
      ASSERT_FALSE(grid.context->clocks().is_untested(station)) << second;
    }
  }
  EXPECT_EQ(grid.usable_count(), grid.stations.size());
}

// One fix of map 5 is wrong, whether the sites stay tested or not.
TEST(FewStations, ALoneBeaconThatIsMovedDuringAStopIsNotFollowed) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    GridNetwork grid = after_a_stop(seed, 50 << seed);
    const Fixes fixes = run_solving(grid, 40s);
    EXPECT_LT(fixes.wrong_share, 0.005);
    EXPECT_GT(fixes.good_share, 0.3);
  }
}

TEST(FewStations, ALoneBeaconThatMovesOnTheAirIsUntestedAgain) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    GridNetwork grid = nine_stations(1, seed);
    grid.flights = {circling(1, 3000), circling(2, 8000), circling(3, 5000), circling(4, 10'000)};
    grid.run(60s);
    ASSERT_FALSE(grid.context->clocks().is_untested(4));
    grid.flights.clear();
    grid.beacons[0].position.lat_deg += 200 * kDegreesPerMetre;
    grid.run(6s);
    EXPECT_TRUE(grid.context->clocks().is_untested(4));
    grid.flights = {circling(1, 3000), circling(2, 8000), circling(3, 5000), circling(4, 10'000)};
    const Fixes fixes = run_solving(grid, 60s);
    EXPECT_LT(fixes.wrong_share, 0.05);
    EXPECT_GT(fixes.good_share, 0.7);
  }
}

// Two cells of six stations, and one between them that alone hears both beacons.
constexpr std::size_t kBridge = 7;
GridNetwork two_cells(std::uint64_t seed) {
  GridNetwork grid({.columns = 5, .rows = 3, .seed = seed});
  grid.stations[kBridge - 5].on = false;
  grid.stations[kBridge + 5].on = false;
  for (const std::size_t index : {0, 1}) {
    grid.beacons[index].position = GridNetwork::place(index == 0 ? 0.5 : 3.5, 1, 400);
    grid.described.beacons[index].position = grid.beacons[index].position;
  }
  for (Address address = 1; address <= 4; ++address) {
    grid.flights.push_back({address, [=](double seconds) {
                              const double turn = 1.5 * address + seconds / 200;
                              return GridNetwork::place(2 + 0.7 * std::cos(turn),
                                                        1 + 0.7 * std::sin(turn), 2500.0 * address);
                            }});
  }
  return grid;
}

TEST(FewStations, AnEchoThatBeginsOnTheOnlyPathBetweenTwoCellsIsTakenOffWithinSeconds) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    GridNetwork grid = two_cells(seed);
    grid.run(90s);
    const double echoed_deg = grid.beacons[seed % 2].position.lon_deg;
    grid.stations[kBridge].echo_ns = [=](const Geodetic& sender) {
      return sender.lon_deg == echoed_deg ? 500 : 0;
    };
    int apart_s = 0;
    for (int look = 0; look < 20; ++look) {
      grid.run(1s);
      apart_s += grid.disagreement_ns(kBridge - 1, kBridge + 1) > 150 ? 1 : 0;
    }
    EXPECT_LE(apart_s, 3);
    EXPECT_EQ(grid.usable_count(), 13U);
  }
}

Fixes while_a_lone_beacon_creeps(Address seed) {
  GridNetwork grid = five_stations(seed);
  grid.flights = {circling(seed, 6000, 0.6)};
  grid.run(120s);
  grid.on_tick = [&](const Tick& /*tick*/, const auto& /*network*/, const auto& /*input*/) {
    grid.beacons[0].position.lat_deg += 2 * to_seconds(kTickLength) * kDegreesPerMetre;
  };
  return run_solving(grid, 200s);
}

Shares mean_while_a_lone_beacon_creeps() {
  constexpr int kSeeds = 4;
  Shares mean;
  for (Address seed = 1; seed <= kSeeds; ++seed) {
    const Fixes fixes = while_a_lone_beacon_creeps(seed);
    mean.wrong_share += fixes.wrong_share / kSeeds;
    mean.good_share += fixes.good_share / kSeeds;
  }
  return mean;
}

TEST(FewStations, ALoneBeaconThatCreepsAwayIsNoticedByOneAircraft) {
  const Shares mean = mean_while_a_lone_beacon_creeps();
  EXPECT_LT(mean.wrong_share, 0.005);
  EXPECT_GT(mean.good_share, 0.33);
}

// journal/bugs/eased-limits.md has these two.
TEST(KnownBug, ALoneBeaconThatCreepsSilencesItsAircraftTooSoon) {
  const double good_share = mean_while_a_lone_beacon_creeps().good_share;
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(good_share, 0.4), "good_share");
}

TEST(KnownBug, ABiasStaysWhenNoTrafficUpholdsIt) {
  GridNetwork grid = nine_stations(2);
  grid.plan.replies_per_tick = 1;
  grid.stations[4].echo_ns = [](const Geodetic& sender) { return sender.height_m == 400 ? 0 : 60; };
  grid.run(15s);
  ASSERT_GT(grid.health(4).bias_ns, 30);
  grid.plan.replies_per_tick = 0;
  grid.run(10min);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(grid.worst_error_ns(), 35), "worst_error_ns");
}

// On these maps the creep first passes for a small fault of a station, or for none.
TEST(FewStations, ALoneBeaconThatCreepsUnderOneAircraftSpoilsNoFix) {
  for (const Address seed :
       {10, 13, 14, 15, 21, 28, 71, 115, 216, 240, 246, 266, 270, 510, 758, 781}) {
    EXPECT_EQ(while_a_lone_beacon_creeps(seed).wrong_share, 0) << seed;
  }
}

TEST(FewStations, OneOfTwoBeaconsThatIs30mOffMovesNoClockWithNoAircraft) {
  const auto worst_error_ns = [](double off_m) {
    GridNetwork grid = nine_stations(2, 1);
    grid.beacons[0].position.lat_deg += off_m * kDegreesPerMetre;
    grid.run(30s);
    EXPECT_EQ(grid.usable_count(), grid.stations.size());
    return grid.worst_error_ns();
  };
  EXPECT_LT(worst_error_ns(0), 70);
  EXPECT_LT(worst_error_ns(30), 70);
}

TEST(FewStations, EchoesOnOneOfTwoBeaconsPathsMoveNoClockWithNoAircraft) {
  double worst_ns = 0;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    GridNetwork grid = nine_stations(2, seed);
    const double echoed_deg = grid.beacons[seed % 2].position.lon_deg;
    for (const std::size_t index : {2, 6}) {
      grid.stations[index].echo_ns = [=](const Geodetic& sender) {
        return sender.lon_deg == echoed_deg ? 200 : 0;
      };
    }
    grid.run(30s);
    EXPECT_EQ(grid.usable_count(), grid.stations.size());
    worst_ns = std::max(worst_ns, grid.worst_error_ns());
  }
  EXPECT_LT(worst_ns, 70);
}

TEST(FewStations, AFalseAltitudeDoesNotStopFiveStationsOfWhichOneIsFaulty) {
  int silent_s = 0;
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    GridNetwork grid = five_stations(seed);
    for (GridStation& station : grid.stations) {
      station.fault = [](Reception& reception, std::vector<Reception>& /*more*/) {
        for (const auto& [address, height_m] : {std::pair(1U, 3000), std::pair(3U, 5000)}) {
          if (reception.frame == test_flights::altitude_reply(address, height_m)) {
            reception.frame = test_flights::altitude_reply(address, height_m + 1500);
          }
        }
      };
    }
    grid.run(20s);
    grid.stations[kCross.at(seed % 5)].echo_ns = [count = 0](const Geodetic& sender) mutable {
      return sender.height_m == 400 ? 0 : 1500 * (1 + ++count % 3);
    };
    grid.run(30s);
    for (int look = 0; look < 60; ++look) {
      grid.run(1s);
      silent_s += grid.usable_count() < kFewestArrivals ? 1 : 0;
    }
  }
  EXPECT_EQ(silent_s, 0);
}

TEST(FewStations, OneAircraftsEchoesStopNoStationOnceItHasLeft) {
  for (std::uint64_t seed = 3; seed <= 5; ++seed) {  // On these, the echo hides in the fixes.
    SCOPED_TRACE(seed);
    GridNetwork grid = five_stations(seed);
    grid.flights = {circling(1, 3000)};
    grid.stations[kCross.at(seed % 5)].echo_ns = [](const Geodetic& sender) {
      return sender.height_m == 3000 ? 400 : 0;
    };
    grid.run(40s);
    grid.flights.clear();
    grid.run(4min);
    EXPECT_EQ(grid.usable_count(), kCross.size());
    EXPECT_THAT(grid.named(), IsEmpty());
    grid.flights = {circling(2, 8000), circling(3, 5000)};
    const Fixes fixes = run_solving(grid, 60s);
    EXPECT_LT(fixes.wrong_share, 0.05);
    EXPECT_EQ(fixes.in_3d.wrong_share, 0);
    EXPECT_GT(fixes.good_share, 0.5);
  }
}

TEST(FewStations, ALastingErrorThatEveryReplySharesDoesNotPassForAir) {
  GridNetwork grid = nine_stations(1);
  grid.flights = {{1, [](double /*seconds*/) { return GridNetwork::place(1.1, 0.9, 6000); }}};
  grid.stations[8].echo_ns = [](const Geodetic& sender) { return sender.height_m == 400 ? 0 : 20; };
  grid.run(10min);
  EXPECT_NEAR(radio_path_m(100'000, 100, 8000, grid.context->air()),
              radio_path_m(100'000, 100, 8000), 2);
}

TEST(FewStations, UntilAnAircraftIsSampledAFixThatFitsBadlyIsRefused) {
  GridNetwork grid = with_a_lone_misplaced_beacon(1);
  grid.run(5s);
  int wrong = 0;
  for (int place = 0; place < 100; ++place) {
    const Geodetic at = GridNetwork::place(0.2 * (place % 10), 0.02 * place, 6096);
    const Witnesses witnesses = witnesses_of(grid, at, {0, 1, 2, 3, 4, 5, 6, 7, 8});
    const auto fix = solve_alone(*grid.context, PressureAltitude{20'000}, witnesses);
    const Fix* own = std::get_if<Fix>(&fix);
    wrong += own != nullptr && (own->position_ecef_m - to_ecef(at)).norm() > 150 ? 1 : 0;
  }
  EXPECT_LT(wrong, 40);  // Nearly all are far off, and these fit as a sound fix would.
}

TEST(FewStations, BeforeAnyIsSampledAFixOfSixStationsLeavesOutAMisplacedOne) {
  GridNetwork grid = nine_stations(1);
  grid.described.stations[1].position.lat_deg += 400 * kDegreesPerMetre;
  grid.run(5s);
  const Geodetic at = GridNetwork::place(1.2, 1.3, 6096);
  const Witnesses witnesses = witnesses_of(grid, at, {0, 1, 2, 4, 6, 8});
  const auto fix = solve_alone(*grid.context, PressureAltitude{20'000}, witnesses);
  ASSERT_TRUE(std::holds_alternative<Fix>(fix));
  EXPECT_EQ(std::get<Fix>(fix).left_out, 1);
  EXPECT_LT((std::get<Fix>(fix).position_ecef_m - to_ecef(at)).norm(), 150);
}

// The receptions are those of a sound survey and of clocks that are a little different, so nothing
// can put the clocks right. The gate must then withhold what such a beacon could spoil.
TEST(FewStations, ALoneMisplacedBeaconIsNotFollowedBeforeAnAircraftHasBeenSampled) {
  GridNetwork grid = with_a_lone_misplaced_beacon(1);
  grid.run(5s);
  ASSERT_GT(grid.worst_error_ns(), 250);
  EXPECT_EQ(wrong_anywhere(grid), 0);
}

}  // namespace
}  // namespace wam::engine
