// Each thing that goes wrong with clocks, beacons and links.
#include <gmock/gmock.h>

#include "engine/calibration/test_network.h"

namespace wam::engine {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr std::size_t kVictim = 10;  // It hears two beacons, and so joins them.

// The worst disagreement meanwhile between neighbours other than the victim.
double run_watching_others(GridNetwork& grid, Duration duration) {
  double worst_ns = 0;
  for (Duration done{}; done < duration; done += 100ms) {
    grid.run(100ms);
    for (const std::size_t index : {1, 2, 3, 17, 18, 19}) {
      worst_ns = std::max(worst_ns, grid.disagreement_ns(index, index + 1));
    }
  }
  return worst_ns;
}

class ClockStep : public ::testing::TestWithParam<std::int64_t> {};

TEST_P(ClockStep, IsLeftOutAndNamedAndComesBackWithoutPullingItsNeighbours) {
  GridNetwork grid({.noise_ns = 12});
  grid.run(12s);
  grid.stations[kVictim].start += Duration{GetParam()};

  EXPECT_LT(run_watching_others(grid, 700ms), 60);
  EXPECT_TRUE(!grid.usable(kVictim) || grid.disagreement_ns(kVictim, kVictim + 1) < 100);
  EXPECT_LT(run_watching_others(grid, 4s), 60);
  EXPECT_EQ(grid.usable_count(), grid.stations.size());
  EXPECT_LT(grid.worst_error_ns(), 70);
  EXPECT_THAT(grid.named(), ElementsAre(kVictim));
  EXPECT_EQ(grid.health(kVictim).clock_jumps, 1U);

  grid.run(11s);
  EXPECT_THAT(grid.named(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Nanoseconds, ClockStep,
                         ::testing::Values(100, -100, 1000, -25'000, 40'000, -3'000'000,
                                           700'000'000, -1'500'000'000, -86'400'000'000'000));

TEST(ClockFaults, AStepIsFollowedEvenWhenBeaconsKeepAnExactPeriod) {
  GridNetwork grid({.beacon_jitter = 0});
  grid.run(8s);
  grid.stations[kVictim].start -= 700ms;
  grid.run(5s);
  EXPECT_TRUE(grid.usable(kVictim));
  EXPECT_LT(grid.worst_error_ns(), 100);
}

TEST(ClockFaults, BacklogsAtTheStartLockNobodyOnTheWrongPeriod) {
  for (std::uint64_t seed = 0; seed < 120; ++seed) {
    GridNetwork grid(
        {.columns = 4, .rows = 2, .beacon_period = 200ms, .beacon_jitter = 0, .seed = seed});
    for (std::size_t index = 0; index < grid.stations.size(); ++index) {
      GridStation& station = grid.stations[index];
      station.held_until = index % 2 == 0 ? 1500ms : 25ms * static_cast<int>(20 + seed % 60);
      if (seed >= 60) {  // As in a file, where `delivered` includes the wait.
        station.fault = [&station](Reception& reception, std::vector<Reception>& /*more*/) {
          reception.delivered =
              std::max(reception.delivered, GridNetwork::kEpoch + station.held_until);
        };
      }
    }
    grid.run(6s);
    EXPECT_EQ(grid.usable_count(), grid.stations.size()) << seed;
    EXPECT_LT(grid.worst_error_ns(), 150) << seed;
  }
}

TEST(ClockFaults, APeriodicBeaconThatIsFirstHeardInABacklogIsNotLockedWholePeriodsOff) {
  GridNetwork grid({.beacon_period = 500ms, .beacon_jitter = 0, .free_running = true});
  grid.beacons[1].on = false;
  grid.run(6s);
  grid.stations[kVictim].link_delay += 2s;
  grid.beacons[1].on = true;
  grid.run(8s);
  const auto late_ns = [&](std::size_t index) {
    return to_ns(*grid.context->clocks().rough_time(index, grid.stamp(index, 2s)) -
                 grid.context->now());
  };
  EXPECT_NEAR(late_ns(kVictim), late_ns(kVictim + 1), 1000);
}

TEST(ClockFaults, AStepDuringALongOutageIsNamedWhenTheBeaconsReturn) {
  GridNetwork grid({.wander_ns2_per_s3 = 80});
  grid.run(8s);
  grid.switch_beacons(false);
  grid.run(20s);
  grid.stations[kVictim].start += 50us;
  grid.switch_beacons(true);
  grid.run(700ms);
  EXPECT_GT(grid.usable_count(), grid.stations.size() * 3 / 4);
  grid.run(3s);
  EXPECT_THAT(grid.named(), ElementsAre(kVictim));
}

TEST(ClockFaults, RepliesFromBeforeAStepAreNotCalibratedWithTheNewClock) {
  GridNetwork grid;
  grid.run(8s);
  const StationTime before = grid.stamp(kVictim, 0s);
  grid.stations[kVictim].start += 5us;
  grid.run(1900ms);
  ASSERT_TRUE(grid.usable(kVictim));
  EXPECT_EQ(grid.context->clocks().calibrate(GridNetwork::id_of(kVictim), before, 0).index(), 1U);
}

TEST(ClockFaults, TwoStationsAloneWithABeaconAgreeAgainAfterAStep) {
  for (const Duration step : {Duration{2us}, Duration{50ms}}) {
    GridNetwork grid({.columns = 2, .rows = 2, .beacon_loss = 0});
    grid.stations[2].on = false;
    grid.stations[3].on = false;
    grid.run(8s);
    grid.stations[1].start += step;
    grid.run(4s);
    EXPECT_EQ(grid.usable_count(), 2U);
    EXPECT_LT(grid.worst_error_ns(), 100);
  }
}

TEST(ClockFaults, ARebootedCounterIsFoundAgain) {
  GridNetwork grid({.free_running = true});
  grid.run(8s);
  grid.stations[kVictim].on = false;
  grid.run(5s);
  EXPECT_EQ(grid.health(kVictim).verdict, StationVerdict::kSilent);
  EXPECT_THAT(grid.context->condition().silent_stations, ElementsAre(GridNetwork::id_of(kVictim)));

  grid.stations[kVictim].start = -Duration{grid.context->tick().time.ns} + 1s;
  grid.stations[kVictim].on = true;
  grid.run(3s);
  EXPECT_TRUE(grid.usable(kVictim));
  EXPECT_LT(grid.worst_error_ns(), 200);
  ASSERT_TRUE(grid.health(kVictim).link_delay);
  EXPECT_LT(*grid.health(kVictim).link_delay, 500ms);
}

TEST(ClockFaults, ANewEchoOnOneOfItsBeaconsIsNotHeldAgainstAClock) {
  GridNetwork grid;
  grid.run(15s);
  const double beacon_lon_deg = grid.beacons[0].position.lon_deg;
  grid.stations[kVictim].echo_ns = [=](const Geodetic& sender) {
    return sender.lon_deg == beacon_lon_deg && sender.lat_deg < 0.36 ? 250 : 0;
  };
  for (int look = 0; look < 12; ++look) {
    grid.run(1s);
    ASSERT_THAT(grid.named(), IsEmpty()) << look;
  }
}

TEST(ClockFaults, AnEchoAmongAClocksFirstMeasurementsIsNoJump) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    GridNetwork grid({.beacon_period = 200ms, .seed = seed});
    grid.beacons[1].next += 800ms;
    grid.stations[kVictim].echo_ns = [heard = std::uint64_t{0}, seed](const Geodetic&) mutable {
      return ++heard == 3 + seed % 2 ? 300 : 0;
    };
    grid.run(4s);
    ASSERT_THAT(grid.named(), IsEmpty()) << seed;
  }
}

TEST(ClockFaults, AJumpInDriftIsFollowedAndNamed) {
  for (const double jump : {150e-9, -2e-6, 40e-6}) {
    GridNetwork grid;
    grid.run(12s);
    grid.stations[kVictim].rate += jump;
    EXPECT_LT(run_watching_others(grid, 6s), 90) << jump;
    EXPECT_TRUE(grid.usable(kVictim)) << jump;
    EXPECT_LT(grid.worst_error_ns(), 100) << jump;
    EXPECT_THAT(grid.named(), ElementsAre(kVictim)) << jump;
  }
}

TEST(ClockFaults, AClockAtTheWrongRateStaysOutUntilItIsSound) {
  GridNetwork grid;
  grid.run(8s);
  grid.stations[kVictim].rate = 20.0 / 12 - 1;  // A 20 MHz counter taken for a 12 MHz one.
  EXPECT_LT(run_watching_others(grid, 8s), 90);
  EXPECT_FALSE(grid.usable(kVictim));
  EXPECT_EQ(grid.health(kVictim).verdict, StationVerdict::kClockUnstable);
  EXPECT_THAT(grid.named(), ElementsAre(kVictim));

  grid.stations[kVictim].rate = 0;
  grid.run(3s);
  EXPECT_TRUE(grid.usable(kVictim));
  EXPECT_LT(grid.worst_error_ns(), 100);
}

TEST(ClockFaults, TwoReceiversOnOneStreamAreLeftOut) {
  for (const Duration apart : {Duration{20us}, Duration{2ms}, Duration{-40ms}, Duration{3h}}) {
    GridNetwork grid;
    grid.stations[kVictim].link_delay = 5ms;  // So that it is likely to found its cells.
    grid.stations[kVictim].fault = [&](Reception& reception, std::vector<Reception>& more) {
      more.push_back(reception);
      reception.arrival = reception.arrival + apart;
    };
    grid.run(9s);
    EXPECT_FALSE(grid.usable(kVictim));
    EXPECT_EQ(grid.usable_count(), grid.stations.size() - 1);
    EXPECT_LT(grid.worst_error_ns(), 100);
    EXPECT_THAT(grid.named(), ElementsAre(kVictim));

    grid.stations[kVictim].fault = {};
    grid.run(12s);
    EXPECT_TRUE(grid.usable(kVictim));
  }
}

TEST(ClockFaults, RoundingAPeriodicBeaconToTicksIsNoJump) {
  GridNetwork grid(
      {.beacon_period = 500ms, .beacon_jitter = 0, .noise_ns = 10, .wander_ns2_per_s3 = 0.1});
  for (GridStation& station : grid.stations) {
    station.rate /= 4;
    station.fault = [](Reception& reception, std::vector<Reception>& /*more*/) {
      reception.arrival.ns -= reception.arrival.ns * 3 % 250 / 3;
    };
  }
  for (int look = 0; look < 12; ++look) {
    grid.run(5s);
    ASSERT_THAT(grid.named(), ::testing::IsEmpty()) << look;
  }
  EXPECT_EQ(grid.usable_count(), grid.stations.size());
}

TEST(ClockFaults, StampsInWholeSamplesAreNoJumpsAndHaveHonestVariancesFromTheStart) {
  double sum = 0;
  int count = 0;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    GridNetwork grid({.seed = seed});
    for (GridStation& station : grid.stations) {
      station.fault = [](Reception& reception, std::vector<Reception>& /*more*/) {
        reception.arrival.ns -= reception.arrival.ns * 3 % 1250 / 3;
      };
    }
    grid.run(2s);
    for (int look = 0; look < 20; ++look) {
      grid.run(500ms);
      ASSERT_THAT(grid.named(), IsEmpty()) << seed;
      if (grid.usable(kVictim) && grid.usable(kVictim + 1)) {
        sum += maths::square(grid.disagreement_ns(kVictim, kVictim + 1)) /
               (std::get<Arrival>(grid.probe(kVictim)).lasting_ns2() +
                std::get<Arrival>(grid.probe(kVictim + 1)).lasting_ns2());
        ++count;
      }
    }
  }
  ASSERT_GT(count, 140);
  EXPECT_LT(sum / count, 1.5);
}

TEST(ClockFaults, StationsThatStepTogetherDoNotVouchForEachOther) {
  GridNetwork grid;
  grid.run(8s);
  for (const std::size_t index : {9, 10, 11, 18}) {
    grid.stations[index].start += 1s;  // A leap second that one make of receiver gets wrong.
  }
  grid.run(4s);
  EXPECT_EQ(grid.usable_count(), grid.stations.size());
  EXPECT_LT(grid.worst_error_ns(), 100);
  EXPECT_LT(grid.utc_error(9), 2ms);
}

TEST(ClockFaults, NoArrivalRestsOnABeaconMeasurementTwoSecondsOld) {
  GridNetwork grid;
  grid.run(6s);
  grid.switch_beacons(false);
  grid.run(1s);
  EXPECT_EQ(grid.usable_count(), grid.stations.size());
  EXPECT_GE(std::get<Arrival>(grid.probe(0, 0s)).calibration_age(), 1s);
  grid.run(1s);
  for (std::size_t index = 0; index < grid.stations.size(); ++index) {
    EXPECT_EQ(std::get<NoArrival>(grid.probe(index, 0s)), NoArrival::kStaleCalibration);
  }
}

TEST(ClockFaults, AfterAnOutageOfAnyLengthAllComeBackUnblamed) {
  for (const Duration outage : {3s, 9s, 50s, 70s}) {
    GridNetwork grid({.wander_ns2_per_s3 = 80});
    grid.run(6s);
    for (const bool on : {false, true}) {
      grid.switch_beacons(on);
      grid.run(on ? 4s : outage);
    }
    EXPECT_EQ(grid.usable_count(), grid.stations.size());
    EXPECT_LT(grid.worst_error_ns(), 150);
    EXPECT_LT(grid.utc_error(0), 2ms);
    EXPECT_THAT(grid.named(), IsEmpty());
  }
}

TEST(ClockFaults, NoClockIsUsedOffUtcWhileCellsAreFoundAgainAfterAnOutage) {
  for (const std::uint64_t seed : {1, 2, 3, 4}) {
    GridNetwork grid({.columns = 16, .seed = seed});
    grid.run(5s);
    grid.switch_beacons(false);
    grid.run(seed % 2 == 0 ? 15s : 65s);
    grid.switch_beacons(true);
    Duration worst{};
    for (int tick = 0; tick < 160; ++tick) {
      grid.run(kTickLength);
      std::map<IslandId, std::vector<Duration>> errors;
      for (std::size_t index = 0; index < grid.stations.size(); ++index) {
        if (grid.usable(index)) {
          errors[std::get<Arrival>(grid.probe(index)).island()].push_back(grid.utc_error(index));
        }
      }
      for (const auto& [island, all] : errors) {
        worst = std::max(worst, all.size() >= kFewestArrivals ? all.front() : 0ns);
      }
    }
    EXPECT_LT(worst, 15ms) << seed;
    EXPECT_EQ(grid.usable_count(), grid.stations.size());
  }
}

TEST(ClockFaults, IslandsAreNotMixedOnceTheirTieIsTwoSecondsOldAndRejoinLater) {
  GridNetwork grid({.columns = 10, .rows = 2, .wander_ns2_per_s3 = 80});
  const auto island = [&](std::size_t index) {
    return std::get<Arrival>(grid.probe(index)).island();
  };
  grid.run(6s);
  EXPECT_EQ(island(0), island(9));

  grid.beacons[2].on = false;
  grid.run(2s);
  EXPECT_NE(island(0), island(9));
  grid.run(20s);
  EXPECT_EQ(grid.context->health().islands, 2U);
  EXPECT_THAT(grid.context->condition().unusable_beacons, ElementsAre(0xF00003));
  EXPECT_LT(std::max(grid.utc_error(0), grid.utc_error(9)), 3ms);

  grid.beacons[2].on = true;
  grid.run(4s);
  EXPECT_EQ(island(0), island(9));
  EXPECT_LT(grid.worst_error_ns(), 150);
  EXPECT_THAT(grid.named(), IsEmpty());
}

TEST(ClockFaults, ReceptionsThatComeAgainMuchLaterChangeNoClock) {
  GridNetwork plain({.replies_per_tick = 1});
  GridNetwork repeating({.replies_per_tick = 1});
  for (GridNetwork* grid : {&plain, &repeating}) {
    grid->run(4s);
  }
  for (std::size_t index = 0; index < repeating.stations.size(); index += 3) {
    repeating.stations[index].fault = [index](Reception& reception, std::vector<Reception>& more) {
      more.push_back(reception);
      more.back().delivered = reception.delivered + index * 250ms;
    };
  }
  for (int look = 0; look < 30; ++look) {
    plain.run(500ms);
    repeating.run(500ms);
    for (std::size_t index = 0; index < plain.stations.size(); ++index) {
      ASSERT_EQ(plain.usable(index), repeating.usable(index));
      const StationTime heard = plain.stamp(index, 0s);
      ASSERT_EQ(plain.context->clocks().rough_time(index, heard),
                repeating.context->clocks().rough_time(index, heard));
    }
  }
  EXPECT_GT(repeating.health(3).beacon_receptions.repeated, 30U);
}

TEST(ClockFaults, ALateNeighbourhoodBlamesNobodyAndIsUsableTheMomentItCatchesUp) {
  GridNetwork grid;
  grid.run(6s);
  for (const Duration delay : {Duration{1800ms}, Duration{40ms}}) {
    for (const std::size_t index : {0, 1, 2, 8, 9, 16, 17, 18}) {
      grid.stations[index].link_delay = delay;
    }
    for (int look = 0; look < (delay > 1s ? 15 : 2); ++look) {
      grid.run(1s);
      ASSERT_THAT(grid.named(), IsEmpty());
      ASSERT_TRUE(grid.usable(kVictim));
    }
  }
  EXPECT_EQ(grid.usable_count(), grid.stations.size());
  EXPECT_LT(grid.worst_error_ns(), 100);
}

TEST(ClockFaults, TwoMisplacedStationsDoNotOutvoteTheRestWheneverTheAirIsLearnedAnew) {
  GridNetwork grid({.columns = 5, .beacon_range_km = 100, .replies_per_tick = 1});
  std::swap(grid.described.stations[7].position, grid.described.stations[13].position);
  grid.run(4s);
  for (int look = 0; look < 40; ++look) {
    grid.run(250ms);
    ASSERT_GE(grid.usable_count(), grid.stations.size() - 3) << look;
  }
}

TEST(ClockFaults, AnAircraftWithABeaconsAddressDoesNoHarm) {
  GridNetwork grid;
  grid.run(6s);
  std::mt19937_64 random(1);
  for (GridStation& station : grid.stations) {
    station.fault = [&](Reception& reception, std::vector<Reception>& more) {
      if (reception.frame.bytes[3] == 2) {
        more.push_back(reception);
        more.back().arrival = reception.arrival + 20ms + Duration{random() % 200'000};
        more.back().delivered = reception.delivered + 20ms;
      }
    };
  }
  for (int look = 0; look < 30; ++look) {
    grid.run(500ms);
    ASSERT_GE(grid.usable_count(), grid.stations.size() - 1);
    ASSERT_LT(grid.worst_error_ns(), 100);
    ASSERT_THAT(grid.named(), IsEmpty());
  }
}

// Its clocks are placed less often than it listens to beacons.
TEST(ClockFaults, ALargeNetworkRefusesASteppedClockBetweenItsUpdates) {
  GridNetwork grid({.columns = 26, .rows = 20});
  grid.run(10s);
  for (std::size_t index = 30; index < grid.stations.size(); index += 37) {
    ASSERT_TRUE(grid.usable(index));
    grid.stations[index].offset_ns += 5000;
  }
  bool between_updates = false;
  for (int look = 0; look < 8; ++look) {
    const std::size_t before = grid.usable_count();
    const StationTime stamp = grid.stamp(0, 100s);
    const auto placed = grid.context->clocks().rough_time(0, stamp);
    grid.run(100ms);
    between_updates = between_updates || (grid.usable_count() < before &&
                                          grid.context->clocks().rough_time(0, stamp) == placed);
  }
  EXPECT_TRUE(between_updates);
  grid.run(4s);
  EXPECT_EQ(grid.usable_count(), grid.stations.size());
  EXPECT_LT(grid.worst_error_ns(), 150);
}

}  // namespace
}  // namespace wam::engine
