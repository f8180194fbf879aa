// What aircraft teach: surveys, biases, noise, echoes and the height of pressure levels.
#include <gmock/gmock.h>

#include <set>

#include "engine/calibration/order_statistics.h"
#include "engine/calibration/test_network.h"

namespace wam::engine {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr std::size_t kVictim = 10;
constexpr double kDegreesPerMetre = 1 / 110'574.0;  // Of latitude, at the equator.

TEST(NetworkFit, AMisplacedStationIsNamedWithItsErrorAndUsedWhereItStands) {
  for (const double error_m : {150.0, 3000.0}) {
    GridNetwork grid({.replies_per_tick = 1});
    grid.described.stations[kVictim].position.lat_deg -= error_m * kDegreesPerMetre;
    grid.run(10s);
    EXPECT_THAT(grid.named(), ElementsAre(kVictim));
    grid.run(10s);
    ASSERT_TRUE(grid.health(kVictim).survey_error);
    EXPECT_NEAR(grid.health(kVictim).survey_error->north_m, error_m, 10);
    EXPECT_NEAR(grid.health(kVictim).survey_error->east_m, 0, 10);
    EXPECT_LT(
        (grid.context->sites()[kVictim].position_ecef_m - to_ecef(grid.stations[kVictim].position))
            .norm(),
        30);
    EXPECT_LT(grid.worst_error_ns(), 80);
  }
}

TEST(NetworkFit, AStationThatHasJustBeenMovedIsNotCorrectedForItsOldPlaceToo) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    GridNetwork grid({.replies_per_tick = 1, .seed = seed});
    grid.described.stations[0].position.lat_deg -= 1000 * kDegreesPerMetre;
    grid.described.stations[0].position.lon_deg -= 1000 * kDegreesPerMetre;
    grid.run(2s);
    for (int look = 0; look < 100; ++look) {
      grid.run(100ms);
      if (grid.context->sites()[0].position_ecef_m !=
          to_ecef(grid.described.stations[0].position)) {
        ASSERT_LT(grid.disagreement_ns(0, 9), 1000) << seed << " " << look;
      }
    }
  }
}

TEST(NetworkFit, AHeightInFeetIsRecognisedAndCorrectingItClearsTheVerdict) {
  GridNetwork grid({.replies_per_tick = 1});
  const double height_m = grid.stations[kVictim].position.height_m;
  grid.described.stations[kVictim].position.height_m /= kMetresPerFoot;
  grid.run(10s);
  ASSERT_THAT(grid.named(), ElementsAre(kVictim));
  EXPECT_NEAR(grid.health(kVictim).survey_error->up_m, height_m - height_m / kMetresPerFoot, 1);

  grid.described.stations[kVictim].position.height_m = height_m;
  grid.edit();
  grid.run(3s);
  EXPECT_THAT(grid.named(), IsEmpty());
  EXPECT_LT(grid.worst_error_ns(), 80);
}

TEST(NetworkFit, ABeaconsHeightInFeetIsNamedByOneNearHearer) {
  GridNetwork grid({.rows = 6, .replies_per_tick = 2});
  grid.beacons[5].position = grid.stations[18].position;
  grid.beacons[5].position.lat_deg += 8000 * kDegreesPerMetre;
  grid.beacons[5].position.height_m = 400;
  grid.described.beacons[5].position = grid.beacons[5].position;
  grid.described.beacons[5].position.height_m /= kMetresPerFoot;
  grid.run(10s);
  ASSERT_EQ(grid.context->health().beacons[5].verdict, BeaconVerdict::kMisplaced);
  EXPECT_NEAR(grid.context->health().beacons[5].survey_error->up_m, 400 - 400 / kMetresPerFoot, 1);
}

TEST(NetworkFit, AMisplacedBeaconIsNamedAndItsErrorTakenOut) {
  for (const double error_m : {200.0, 2000.0}) {
    GridNetwork grid({.rows = 6, .replies_per_tick = 2});
    grid.described.beacons[5].position.lat_deg -= error_m * kDegreesPerMetre;
    grid.run(15s);
    for (std::size_t index = 0; index < grid.beacons.size(); ++index) {
      EXPECT_EQ(grid.context->health().beacons[index].verdict,
                index == 5 ? BeaconVerdict::kMisplaced : BeaconVerdict::kSound);
    }
    ASSERT_TRUE(grid.context->health().beacons[5].survey_error);
    EXPECT_NEAR(grid.context->health().beacons[5].survey_error->north_m, error_m, 20);
    EXPECT_THAT(grid.named(), IsEmpty());
    EXPECT_LT(grid.worst_error_ns(), 80);

    grid.described.beacons[5].position = grid.beacons[5].position;
    grid.edit();
    for (int look = 0; look < 10; ++look) {
      grid.run(500ms);
      EXPECT_LT(grid.worst_error_ns(), 120) << error_m << " " << look;
    }
    EXPECT_EQ(grid.context->health().beacons[5].verdict, BeaconVerdict::kSound);
  }
}

TEST(NetworkFit, AMisplacedBeaconsHearersWaitUntilAircraftBearThemOut) {
  GridNetwork grid({.rows = 6, .replies_per_tick = 0});
  grid.described.beacons[5].position.lat_deg -= 2000 * kDegreesPerMetre;
  for (int look = 0; look < 10; ++look) {
    grid.run(1s);
    EXPECT_LT(grid.worst_error_ns(), 400) << look;
  }
  const auto& stations = grid.context->health().stations;
  EXPECT_GT(std::ranges::count_if(stations, &StationHealth::usable), std::ssize(stations) / 4);
}

TEST(NetworkFit, AMisplacedBeaconsErrorIsLearnedBeforeItIsAllThatIsLeft) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    GridNetwork grid({.rows = 6, .beacon_loss = 0.2, .replies_per_tick = 2, .seed = seed});
    grid.described.beacons[5].position.lat_deg -= 2800 * kDegreesPerMetre;
    grid.run(8s);
    for (const std::size_t index : {1, 4, 6, 9}) {
      grid.beacons[index].on = false;
    }
    for (int look = 0; look < 8; ++look) {
      grid.run(500ms);
      ASSERT_LT(grid.worst_error_ns(), 400) << seed << " " << look;
    }
  }
}

TEST(NetworkFit, AStepBehindTheOnlyBeaconThatJoinsTwoRegionsIsRemoved) {
  GridNetwork grid({.columns = 14, .rows = 3, .replies_per_tick = 3});
  grid.described.beacons[3].position.lon_deg += 400 * kDegreesPerMetre;
  grid.run(20s);
  EXPECT_LT(grid.worst_error_ns(), 100);
  EXPECT_LT(grid.disagreement_ns(3, 10), 150);
}

TEST(NetworkFit, ASmallStepBetweenTwoRegionsIsRemovedAndNotSmearedIntoASlope) {
  GridNetwork grid({.columns = 14, .rows = 3, .replies_per_tick = 3});
  const double step_lon_deg = grid.beacons[3].position.lon_deg;
  for (GridStation& station : grid.stations) {
    if (station.position.lon_deg > step_lon_deg) {
      station.echo_ns = [=](const Geodetic& sender) {
        return sender.height_m == 400 && sender.lon_deg <= step_lon_deg ? 120 : 0;
      };
    }
  }
  grid.run(30s);
  double across_ns = 0;
  for (std::size_t row = 0; row < 3; ++row) {
    across_ns += grid.disagreement_ns(14 * row + 3, 14 * row + 10) / 3;
  }
  EXPECT_LT(across_ns, 40);
}

TEST(NetworkFit, MendingOneIslandLeavesNoStepWhenItRejoinsTheOther) {
  GridNetwork grid({.columns = 18, .replies_per_tick = 4});
  grid.run(8s);
  const auto set_middle_beacons = [&](bool on) {
    grid.beacons[4].on = on;
    grid.beacons[13].on = on;
  };
  set_middle_beacons(false);
  for (std::size_t index = 0; index < grid.stations.size(); ++index) {
    if (index % 18 >= 7 && index % 18 <= 10) {  // Else aircraft would tie the two.
      grid.stations[index].fault = [](Reception& reception, std::vector<Reception>& /*more*/) {
        reception.frame = reception.from_beacon ? reception.frame : test_flights::all_call(1);
      };
    }
  }
  grid.run(3s);
  ASSERT_EQ(grid.context->health().islands, 2U);
  grid.stations[20].echo_ns = [](const Geodetic& sender) {
    return sender.height_m == 400 ? 0 : 9000;
  };
  grid.run(8s);
  set_middle_beacons(true);
  grid.run(2500ms);
  ASSERT_EQ(grid.context->health().islands, 1U);
  EXPECT_LT(grid.disagreement_ns(24, 29), 70);
}

// Dozens of replies then come between two clock tables, and all of them show the same error.
double bias_ns_after_a_step_in_dense_traffic(Duration length, Duration before = 3s) {
  GridNetwork grid({.columns = 4, .replies_per_tick = 40});
  grid.run(before);
  grid.stations[kVictim].echo_ns = [](const Geodetic& sender) {
    return sender.height_m == 400 ? 0 : 90;
  };
  for (int look = 0; look < length / 100ms; ++look) {
    grid.run(100ms);
    EXPECT_LT(grid.worst_error_ns(), 200) << look;
  }
  return grid.health(kVictim).bias_ns;
}

TEST(NetworkFit, InDenseTrafficABiasIsCorrectedOnceAndDoesNotRunAway) {
  EXPECT_NEAR(bias_ns_after_a_step_in_dense_traffic(20s), 90, 30);
}

TEST(NetworkFit, InDenseTrafficAStepInABiasIsFollowedInTwoSeconds) {
  EXPECT_NEAR(bias_ns_after_a_step_in_dense_traffic(2s), 90, 30);
}

// By then a region is fitted only every few seconds, unless its replies ask for it.
TEST(NetworkFit, InDenseTrafficSoIsAStepAfterAQuietMinute) {
  for (const Duration before : {60s, 62s}) {
    EXPECT_NEAR(bias_ns_after_a_step_in_dense_traffic(2s, before), 90, 30);
  }
}

TEST(NetworkFit, ALargeRegionIsFittedLessOftenWhileTheClusterShedsLoad) {
  GridNetwork grid({.rows = 8, .replies_per_tick = 2, .reply_range_km = 100});
  grid.run(70s);
  Calibrator shedding = Calibrator::load(grid.calibrator.save()).value();
  std::set<std::pair<bool, double>> fits;
  grid.on_tick = [&](Tick tick, const auto& network, const CommonInput& input) {
    tick.shedding = Shedding::kSurplus;
    fits.emplace(true, shedding.step(tick, network, input)->air().layered);
    fits.emplace(false, grid.context->air().layered);
  };
  grid.run(40s);
  const auto count = [&](bool sheds) {
    return std::ranges::count(fits, sheds, &std::pair<bool, double>::first) - 1;
  };
  EXPECT_GT(count(true), 0);
  EXPECT_LT(2 * count(true), count(false));
}

TEST(NetworkFit, AColdStartThatShedsLoadIsNotLeftWithItsFirstFits) {
  GridNetwork grid({.columns = 10, .rows = 10, .replies_per_tick = 1});
  grid.run(engine::kTickLength);
  Calibrator shedding = Calibrator::load(grid.calibrator.save()).value();
  std::set<double> fits;
  grid.on_tick = [&](Tick tick, const auto& network, const CommonInput& input) {
    tick.shedding = Shedding::kSurplus;
    fits.insert(shedding.step(tick, network, input)->air().layered);
  };
  grid.run(8s);
  EXPECT_GE(fits.size(), 4U);
}

std::size_t most_fits_at_once(GridNetwork& grid) {
  std::size_t most = 0;
  grid.on_tick = [&](const Tick&, const auto&, const CommonInput&) {
    most = std::max(most, grid.calibrator.fits().size());
  };
  grid.run(3s);
  grid.on_tick = nullptr;
  return most;
}

TEST(NetworkFit, ALargeNetworkHasRegionsAndKeepsThemThroughAnEdit) {
  GridNetwork compact({.columns = 16, .rows = 12, .replies_per_tick = 8});
  EXPECT_EQ(most_fits_at_once(compact), 2U);
  const SharedBytes findings = compact.calibrator.save_parts().at(1);
  compact.edit();
  compact.run(kTickLength);
  EXPECT_GT(compact.calibrator.save_parts().at(1)->size(), findings->size() / 2);

  GridNetwork strip({.columns = 48, .rows = 4, .replies_per_tick = 8});
  EXPECT_EQ(most_fits_at_once(strip), 2U);
}

// It has 88 stations, and about 16 hear each reply.
struct LargeRegion : testing::Test {
  static constexpr std::size_t kInTheMiddle = 35;

  GridNetwork grid{{.rows = 11, .replies_per_tick = 2, .reply_range_km = 100}};

  std::size_t fits_in(Duration length) {
    std::set<Digest> names;
    grid.on_tick = [&](const Tick&, const auto&, const CommonInput&) {
      std::ranges::transform(grid.calibrator.fits(), std::inserter(names, names.end()),
                             &FitJob::name);
    };
    grid.run(length);
    grid.on_tick = nullptr;
    return names.size();
  }
};

TEST_F(LargeRegion, ASoundOneIsSeldomFitted) {
  EXPECT_THAT(fits_in(60s), testing::AllOf(testing::Ge(4U), testing::Le(12U)));
  EXPECT_THAT(fits_in(60s), testing::AllOf(testing::Ge(2U), testing::Le(4U)));
}

TEST_F(LargeRegion, AStepAfterAQuietMinuteHasAFitWithinTwoSeconds) {
  grid.run(60s);
  while (fits_in(1s) == 0) {
  }
  grid.run(2s);
  ASSERT_EQ(fits_in(2s), 0U);
  grid.stations[kInTheMiddle].echo_ns = [](const Geodetic& sender) {
    return sender.height_m == 400 ? 0 : 500;
  };
  EXPECT_GT(fits_in(2s), 0U);
}

TEST_F(LargeRegion, TroubleThatNeverEndsGetsFewFits) {
  double seconds = 0;
  for (std::size_t station = 0; station < grid.stations.size(); station += 9) {
    grid.stations[station].echo_ns = [&](const Geodetic& sender) {
      return sender.height_m == 400 ? 0 : 400 * std::fmod(seconds, 3);
    };
  }
  std::size_t fits = 0;
  for (; seconds < 60; ++seconds) {
    fits += fits_in(1s);
  }
  EXPECT_LT(fits, 40U);
}

TEST_F(LargeRegion, ManyRoughSurveysAreCorrectedTogether) {
  for (std::size_t station = 0; station < grid.stations.size(); station += 2) {
    grid.described.stations[station].position.lat_deg +=
        (station % 4 == 0 ? 50 : -50) * kDegreesPerMetre;
  }
  grid.run(20s);
  int corrected = 0;
  for (StationIndex station = 0; station < grid.stations.size(); station += 2) {
    const Ecef& used = grid.context->sites()[station].position_ecef_m;
    corrected += (used - to_ecef(grid.stations[station].position)).norm() < 25 ? 1 : 0;
  }
  EXPECT_GT(corrected, 30);
}

TEST_F(LargeRegion, AnEditThatMisplacesManySitesCostsThemOnlySeconds) {
  grid.run(30s);
  for (std::size_t station = 3; station < grid.stations.size(); station += 10) {
    grid.described.stations[station].position.lat_deg += 1000 * kDegreesPerMetre;
  }
  grid.edit();
  grid.run(7s);
  EXPECT_EQ(grid.usable_count(), grid.stations.size());
  for (StationIndex station = 3; station < grid.stations.size(); station += 10) {
    const Ecef& used = grid.context->sites()[station].position_ecef_m;
    EXPECT_LT((used - to_ecef(grid.stations[station].position)).norm(), 60) << station;
  }
}

struct RoughRegion : LargeRegion {
  RoughRegion() {
    std::mt19937 dice(1);  // NOLINT(cert-msc*)
    std::uniform_real_distribution<double> off(-50 * kDegreesPerMetre, 50 * kDegreesPerMetre);
    for (Station& station : grid.described.stations) {
      station.position.lat_deg += off(dice);
      station.position.lon_deg += off(dice);
    }
  }
  [[nodiscard]] double error_m(StationIndex station) const {
    return (grid.context->sites()[station].position_ecef_m -
            to_ecef(grid.stations[station].position))
        .norm();
  }
};

TEST_F(RoughRegion, ItsSitesArePlacedAndThenSeldomFitted) {
  grid.run(40s);
  EXPECT_LE(fits_in(40s), 4U);
  std::vector<double> errors_m;
  errors_m.reserve(grid.stations.size());
  for (StationIndex station = 0; station < grid.stations.size(); ++station) {
    errors_m.push_back(error_m(station));
  }
  EXPECT_LT(median(errors_m), 12);
  EXPECT_THAT(grid.named(), IsEmpty());
}

TEST_F(RoughRegion, OneThatIsFartherOffIsStillNamedAndCorrected) {
  grid.described.stations[kInTheMiddle].position.lat_deg += 400 * kDegreesPerMetre;
  grid.run(60s);
  EXPECT_THAT(grid.named(), testing::ElementsAre(kInTheMiddle));
  EXPECT_LT(error_m(kInTheMiddle), 25);
}

TEST(NetworkFit, OnlyReflectorsAtSeveralStationsCastDoubtOnTheRest) {
  // Of a corner station, in a direction that no aircraft has come from.
  const auto doubt_ns = [](std::size_t reflectors) {
    GridNetwork grid({.columns = 4, .replies_per_tick = 2});
    grid.stations[0].position = grid.described.stations[0].position =
        GridNetwork::place(-0.4, -0.4, 200);
    for (std::size_t index = 5; index < 5 + reflectors; ++index) {
      const Geodetic site = grid.stations[index].position;
      grid.stations[index].echo_ns = [=](const Geodetic& sender) {
        const bool from_the_east =
            sender.lon_deg - site.lon_deg > 2 * std::abs(sender.lat_deg - site.lat_deg);
        return sender.height_m > 500 && from_the_east ? 300 : 0;
      };
    }
    grid.run(30s);
    return grid.context->clocks()
        .echo_towards(0, to_ecef(GridNetwork::place(-2, -2, 5000)))
        .sigma_ns;
  };
  EXPECT_LT(doubt_ns(2), 5);
  EXPECT_GT(doubt_ns(6), 30);
}

TEST(NetworkFit, AnEchoOnTheBeaconPathsIsLearnedAsBias) {
  GridNetwork grid({.replies_per_tick = 1});
  grid.stations[kVictim].echo_ns = [](const Geodetic& sender) {
    return sender.height_m == 400 ? 120 : 0;
  };
  grid.run(15s);
  EXPECT_NEAR(grid.health(kVictim).bias_ns, -120, 25);
  EXPECT_LT(grid.worst_error_ns(), 70);
  EXPECT_THAT(grid.named(), IsEmpty());
}

TEST(NetworkFit, AStandingEchoIsLearnedInItsDirectionOnlyAndIsNoSurveyError) {
  GridNetwork grid({.replies_per_tick = 2});
  const Geodetic site = grid.stations[kVictim].position;
  grid.stations[kVictim].echo_ns = [&](const Geodetic& sender) {
    return sender.height_m > 500 &&
                   sender.lon_deg - site.lon_deg > 2 * std::abs(sender.lat_deg - site.lat_deg)
               ? 150
               : 0;
  };
  for (int look = 0; look < 30; ++look) {
    grid.run(1s);
    ASSERT_THAT(grid.named(), IsEmpty());
  }
  const auto echo_ns = [&](double east_deg) {
    return grid.context->clocks()
        .echo_towards(kVictim, to_ecef({site.lat_deg + 0.01, site.lon_deg + east_deg, 5000}))
        .late_ns;
  };
  EXPECT_NEAR(echo_ns(0.3), 150, 30);
  EXPECT_NEAR(echo_ns(-0.3), 0, 15);
}

TEST(NetworkFit, AnyAirFromAVacuumToOneThatDoesNotThinIsLearned) {
  const auto path_m = [](const Air& air) { return radio_path_m(100'000, 100, 8000, air); };
  for (const Air& air : {Air{}, Air{0, 0}, Air{0, 300e-6F}}) {
    GridNetwork grid({.rows = 8, .replies_per_tick = 4, .air = air});
    grid.run(40s);
    EXPECT_NEAR(path_m(grid.context->air()), path_m(air), 1.5) << air.layered << " " << air.uniform;
    EXPECT_THAT(grid.named(), IsEmpty());
  }
}

// Clocks are set through the air too, so a wrong air could uphold itself.
TEST(NetworkFit, TheAirDoesNotChaseItsOwnEffectOnTheClocks) {
  GridNetwork grid({.columns = 4, .replies_per_tick = 1, .air = {0, 0}});
  grid.run(3s);
  grid.plan.air = {};
  grid.run(90s);
  EXPECT_NEAR(radio_path_m(100'000, 100, 8000, grid.context->air()),
              radio_path_m(100'000, 100, 8000), 1.5);
}

TEST(NetworkFit, ALastingErrorCannotMakeTheAirDenserThanAnyRealAir) {
  GridNetwork grid({.columns = 3, .rows = 3, .beacon_every = 1, .replies_per_tick = 1});
  grid.stations[8].echo_ns = [](const Geodetic& sender) { return sender.height_m == 400 ? 0 : 40; };
  grid.run(60s);
  const Air air = grid.context->air();
  EXPECT_LT(refractivity(0.0) * air.layered + air.uniform, 450e-6);
}

TEST(NetworkFit, NoStationOfAStraightLineIsBlamedForAMirrorImage) {
  GridNetwork grid({.columns = 4, .rows = 2, .beacon_every = 1, .replies_per_tick = 1});
  for (std::size_t index = 0; index < grid.stations.size(); ++index) {
    const auto along = static_cast<double>(index);
    grid.stations[index].position = grid.described.stations[index].position =
        GridNetwork::place(0.43 * along, 0.4 + 0.001 * std::sin(5 * along), 50 + 30 * along);
  }
  grid.run(4s);
  for (int look = 0; look < 40; ++look) {
    grid.run(1s);
    ASSERT_EQ(grid.usable_count(), grid.stations.size()) << look;
    ASSERT_LT(grid.worst_error_ns(), 100) << look;
  }
  EXPECT_THAT(grid.named(), IsEmpty());
}

TEST(NetworkFit, OccasionalEchoesAreNotTakenForNoise) {
  GridNetwork grid({.replies_per_tick = 2});
  grid.stations[kVictim].noise_ns = 15;
  grid.stations[kVictim].echo_ns = [count = 0](const Geodetic& sender) mutable {
    return sender.height_m != 400 && ++count % 12 == 0 ? 400 : 0;
  };
  grid.run(40s);
  EXPECT_LT(grid.health(kVictim).residual_ns, 22);
  EXPECT_THAT(grid.named(), IsEmpty());
}

TEST(NetworkFit, ANoisyStationIsGivenLessWeightAndNotBlamed) {
  GridNetwork grid({.replies_per_tick = 2});
  grid.stations[kVictim].noise_ns = 70;
  grid.stations[kVictim + 1].noise_ns = 15;
  grid.run(25s);
  EXPECT_NEAR(std::sqrt(std::get<Arrival>(grid.probe(kVictim)).variance_ns2()), 73, 15);
  EXPECT_NEAR(std::sqrt(std::get<Arrival>(grid.probe(kVictim + 1)).variance_ns2()), 17, 5);
  EXPECT_THAT(grid.named(), IsEmpty());
}

TEST(NetworkFit, TheHeightOfPressureLevelsIsLearnedAcrossAStormDownToTheGround) {
  const auto offset_m = [](const Geodetic& at) {
    return -450 + 90 * (at.lon_deg - 180) - 0.05 * at.height_m;
  };
  GridNetwork grid({.replies_per_tick = 2, .height_less_altitude_m = offset_m});
  for (GridStation& station : grid.stations) {
    station.link_delay += 400ms;  // However slow the links are.
  }
  grid.run(kTickLength);
  EXPECT_GT(grid.context->heights().at(to_ecef(GridNetwork::place(1, 1, 0)), 600).sigma_m, 250);

  grid.run(10s);
  for (const double column : {0.5, 3.0, 6.5}) {
    for (const double altitude_m : {600.0, 11000.0}) {
      const Geodetic at = GridNetwork::place(column, 1.5, altitude_m);
      const HeightOffset found = grid.context->heights().at(to_ecef(at), altitude_m);
      EXPECT_NEAR(found.offset_m, offset_m(at), 3 * found.sigma_m);
      EXPECT_LT(found.sigma_m, 40);
    }
  }
  EXPECT_GT(grid.context->heights().at(to_ecef({40, 0, 0}), 600).sigma_m, 100);
}

}  // namespace
}  // namespace wam::engine
