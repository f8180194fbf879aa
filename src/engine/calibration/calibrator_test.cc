// Calibration in networks where nothing is wrong, however unlike each other they are.
#include "engine/calibration/calibrator.h"

#include <gmock/gmock.h>

#include <thread>

#include "engine/calibration/test_network.h"

namespace wam::engine {
namespace {

struct World {
  const char* name;
  GridPlan plan;
  Duration settles_in;
  double worst_error_ns;
};

class AnyWorld : public ::testing::TestWithParam<World> {};

TEST_P(AnyWorld, EveryClockIsFoundSoonAndKeptAndNobodyIsBlamed) {
  GridNetwork grid(GetParam().plan);
  grid.run(GetParam().settles_in);
  EXPECT_EQ(grid.context->health().islands, 1U);
  std::size_t usable = 0;
  constexpr int kLooks = 60;
  for (int look = 0; look < kLooks; ++look) {
    grid.run(475ms);
    usable += grid.usable_count();
    ASSERT_LT(grid.worst_error_ns(), GetParam().worst_error_ns) << look;
    ASSERT_THAT(grid.named(), ::testing::IsEmpty()) << look;
  }
  EXPECT_GT(usable, grid.stations.size() * kLooks * 97 / 100);
}

INSTANTIATE_TEST_SUITE_P(
    Calibrator, AnyWorld,
    ::testing::Values(
        World{"Usual", {}, 4s, 100}, World{"WithTraffic", {.replies_per_tick = 1}, 4s, 100},
        World{"LongChain", {.columns = 60, .rows = 2}, 4s, 120},
        World{"DenseBeacons", {.beacon_every = 1, .beacon_range_km = 130}, 4s, 80},
        World{"SlowBeacons", {.beacon_period = 900ms, .beacon_loss = 0.01}, 7s, 150},
        World{"FastBeacons", {.beacon_period = 30ms}, 2s, 80},
        World{"ExactlyPeriodicBeacons", {.beacon_period = 250ms, .beacon_jitter = 0}, 4s, 100},
        World{"PeriodicAndFreeRunning",
              {.beacon_period = 500ms, .beacon_jitter = 0, .free_running = true},
              5s,
              180},
        World{"BarelyJitteredBeacons", {.beacon_period = 250ms, .beacon_jitter = 1e-4}, 4s, 100},
        World{"LossyBeacons", {.beacon_period = 250ms, .beacon_loss = 0.4}, 7s, 150},
        World{"FreeRunning", {.wander_ns2_per_s3 = 80, .free_running = true}, 4s, 200},
        World{"NoisyReceivers", {.noise_ns = 90}, 7s, 500},
        World{"WildOscillators", {.wander_ns2_per_s3 = 3000}, 8s, 400}),
    [](const auto& test) { return test.param.name; });

TEST(Calibrator, VariancesAreHonest) {
  GridNetwork grid({.wander_ns2_per_s3 = 80, .replies_per_tick = 2});
  grid.run(15s);
  double sum = 0;
  int count = 0;
  for (int look = 0; look < 40; ++look) {
    grid.run(375ms);
    for (std::size_t index = 0; index + 8 < grid.stations.size(); ++index) {
      if (grid.usable(index) && grid.usable(index + 8)) {
        const double ns = grid.disagreement_ns(index, index + 8);
        sum += ns * ns /
               (std::get<Arrival>(grid.probe(index)).lasting_ns2() +
                std::get<Arrival>(grid.probe(index + 8)).lasting_ns2());
        ++count;
      }
    }
  }
  EXPECT_GT(sum / count, 0.5);
  EXPECT_LT(sum / count, 1.5);
}

// Only the stations of one end hear both rows of beacons, so at the other end the two sides of the
// middle line are many bridges apart.
TEST(Calibrator, VariancesAllowForALongChainBetweenNeighbouringCells) {
  constexpr std::size_t kColumns = 16;
  GridNetwork grid(
      {.columns = kColumns, .beacon_period = 800ms, .beacon_loss = 0, .wander_ns2_per_s3 = 80});
  for (std::size_t index = 0; index < grid.stations.size(); ++index) {
    const bool south = index < 2 * kColumns;
    grid.stations[index].fault = [=](Reception& reception, std::vector<Reception>& /*more*/) {
      const bool from_south =
          beacon_address(reception.frame) < GridNetwork::kFirstBeacon + kColumns / 2;
      reception.from_beacon = south == from_south || index % kColumns == 0;
    };
  }
  grid.run(20s);
  double sum = 0;
  int count = 0;
  for (int look = 0; look < 100; ++look) {
    grid.run(700ms);
    const std::size_t south = 2 * kColumns - 3;
    const std::size_t north = south + kColumns;
    if (grid.context->health().islands == 1 && grid.usable(south) && grid.usable(north)) {
      sum += maths::square(grid.disagreement_ns(south, north)) /
             (std::get<Arrival>(grid.probe(south)).lasting_ns2() +
              std::get<Arrival>(grid.probe(north)).lasting_ns2());
      ++count;
    }
  }
  ASSERT_GT(count, 50);
  EXPECT_GT(sum / count, 0.4);
  EXPECT_LT(sum / count, 2);
}

TEST(Calibrator, ClocksThatKeepUtcAreFoundFromTwoTransmissions) {
  const auto usable_after_two = [](bool free_running) {
    GridNetwork grid({.beacon_period = 1s,
                      .beacon_loss = 0,
                      .free_running = free_running,
                      .replies_per_tick = 2});
    for (GridBeacon& beacon : grid.beacons) {
      beacon.next = 100ms;
    }
    grid.run(1900ms);
    EXPECT_LT(grid.worst_error_ns(), 400);
    return grid.usable_count();
  };
  EXPECT_GT(usable_after_two(false), 28U);
  EXPECT_EQ(usable_after_two(true), 0U);
}

TEST(Calibrator, NetworkTimeIsSmoothFromTableToTable) {
  GridNetwork grid;
  grid.run(6s);
  for (int look = 0; look < 50; ++look) {
    const StationTime heard = grid.stamp(5, 50ms);
    const NetworkTime before = *grid.context->clocks().rough_time(5, heard);
    grid.run(100ms);
    EXPECT_LT(std::chrono::abs(*grid.context->clocks().rough_time(5, heard) - before), 50ns);
  }
}

TEST(Calibrator, NetworkTimeRunsAtTheMedianClocksRate) {
  GridNetwork grid({.free_running = true});
  for (std::size_t index = 4; index < grid.stations.size(); ++index) {
    grid.stations[index].rate /= 100;
  }
  grid.run(6s);
  const NetworkTime before = std::get<Arrival>(grid.probe(0)).time();
  grid.run(4s);
  EXPECT_LT(std::chrono::abs(std::get<Arrival>(grid.probe(0)).time() - before - 4s), 4us);
}

TEST(Calibrator, UtcComesFromTheStampsAndNoOneClockMovesIt) {
  GridNetwork grid;
  grid.stations[0].start = 2s;
  grid.stations[9].start = -700ms;
  grid.run(5s);
  EXPECT_TRUE(grid.context->health().tied_to_utc);
  for (const std::size_t index : {0, 9, 20}) {
    EXPECT_LT(grid.utc_error(index), 1500us);
  }
}

TEST(Calibrator, UtcComesFromTheAgentsWhenClocksRunFreeAndNoOneAgentMovesIt) {
  GridNetwork grid({.free_running = true});
  for (GridStation& station : grid.stations) {
    station.link_delay = 1ms + station.link_delay / 20;
  }
  grid.stations[3].link_delay = -300ms;  // Its agent's wall clock is slow.
  grid.run(5s);
  EXPECT_LT(grid.utc_error(20), 3ms);
  grid.run(30s);
  EXPECT_LT(grid.utc_error(20), 3ms);
}

TEST(Calibrator, SeveralSlowWallClocksMoveNeitherUtcNorAnyStation) {
  for (const Duration slow : {Duration{200ms}, Duration{3s}, Duration{100s}}) {
    GridNetwork grid({.free_running = true});
    for (std::size_t index = 0; index < 12; ++index) {
      GridStation& station = grid.stations[2 * index];
      station.fault = [&station, slow](Reception& reception, auto& /*more*/) {
        station.held_until = reception.delivered - GridNetwork::kEpoch;
        reception.delivered = reception.delivered - slow;
      };
    }
    grid.run(6s);
    EXPECT_LT(grid.utc_error(21), 30ms);
    for (GridStation& station : grid.stations) {
      station.fault = nullptr;
    }
    grid.run(4s);
    EXPECT_LT(grid.utc_error(21), 30ms);
    EXPECT_EQ(grid.usable_count(), grid.stations.size());
  }
}

TEST(Calibrator, LateLinksAreToldFromPromptOnes) {
  GridNetwork grid({.replies_per_tick = 8});
  grid.run(4s);
  grid.stations[9].link_delay = 600ms;
  grid.stations[10].link_delay = 1800ms;
  grid.run(5s);
  EXPECT_LT(grid.health(11).link_delay, 160ms);
  EXPECT_GT(grid.health(9).link_delay, 600ms);
  EXPECT_LT(grid.context->prompt_delay(), 160ms);
  EXPECT_EQ(grid.health(10).verdict, StationVerdict::kLate);
  EXPECT_EQ(grid.probe(9, 700ms).index(), 0U);
}

TEST(Calibrator, ALoadedCopyGoesOnExactlyAsTheOriginal) {
  GridNetwork grid({.columns = 6, .replies_per_tick = 1});
  grid.described.stations[8].position.lat_deg += 0.005;
  std::optional<Calibrator> copy;
  grid.on_tick = [&](const Tick& tick, const auto& network, const CommonInput& input) {
    if (copy) {
      const auto context = copy->step(tick, network, input);
      ASSERT_EQ(context->health(), grid.context->health());
      ASSERT_EQ(context->sites()[8].position_ecef_m, grid.context->sites()[8].position_ecef_m);
      const StationTime heard = grid.stamp(7, 50ms);
      ASSERT_EQ(context->clocks().rough_time(7, heard),
                grid.context->clocks().rough_time(7, heard));
    }
    if (tick.number % 7 == 0) {
      const Bytes saved = grid.calibrator.save();
      ASSERT_TRUE(!copy || copy->save() == saved) << tick.number;
      copy = Calibrator::load(saved);
      ASSERT_TRUE(copy);
    }
  };
  grid.run(6s);
  grid.stations[7].start += 3ms;
  grid.beacons[1].on = false;
  grid.run(4s);
  grid.described.stations[2].enabled = false;
  grid.edit();
  grid.run(4s);
}

TEST(Calibrator, DamagedStateIsRefused) {
  GridNetwork grid;
  grid.run(2s);
  Bytes saved = grid.calibrator.save();
  saved[saved.size() / 2] ^= 1;
  EXPECT_FALSE(Calibrator::load(saved));
  EXPECT_FALSE(Calibrator::load({}));
}

TEST(Calibrator, AnEditKeepsTheClocksThatItDoesNotTouch) {
  GridNetwork grid;
  const Station added = grid.described.stations[12];
  grid.described.stations.erase(grid.described.stations.begin() + 12);
  grid.run(5s);
  EXPECT_EQ(std::get<NoArrival>(grid.probe(12)), NoArrival::kUnknownStation);

  grid.described.stations.insert(grid.described.stations.begin() + 12, added);
  grid.described.stations[0].enabled = false;
  grid.edit();
  grid.run(kTickLength);
  EXPECT_EQ(grid.usable_count(), grid.stations.size() - 2);
  EXPECT_EQ(std::get<NoArrival>(grid.probe(0)), NoArrival::kDisabledStation);
  EXPECT_EQ(std::get<NoArrival>(grid.probe(12)), NoArrival::kNotCalibrated);
  EXPECT_LT(grid.worst_error_ns(), 100);

  grid.described.stations[0].enabled = true;
  grid.edit();
  grid.run(3s);
  EXPECT_EQ(grid.usable_count(), grid.stations.size());
  EXPECT_LT(grid.worst_error_ns(), 100);
}

TEST(Calibrator, WildTimesBreakNothing) {
  GridNetwork grid({.replies_per_tick = 1});
  std::mt19937_64 random(1);
  for (const std::size_t index : {0, 1, 8, 9}) {
    grid.stations[index].fault = [&](Reception& reception, std::vector<Reception>& more) {
      const std::array<std::int64_t, 3> times{0, kLatestTimeNs - 1,
                                              static_cast<std::int64_t>(random() >> 2)};
      more.push_back(reception);
      more.back().arrival.ns = times.at(random() % 3);
    };
  }
  grid.run(15s);
  EXPECT_GE(grid.usable_count(), grid.stations.size() - 4);
  EXPECT_LT(grid.worst_error_ns(), 120);
  EXPECT_LT(grid.utc_error(20), 2ms);
}

TEST(Calibrator, AVastNetworkLearnsAfterItsContextToTheSameEffectWheneverThatIs) {
  GridNetwork grid({.columns = 46, .rows = 44, .replies_per_tick = 8});
  Calibrator eager;
  int late = 0;
  grid.on_tick = [&](const Tick& tick, const auto& network, const CommonInput& input) {
    if (tick.number == 30) {
      eager = Calibrator::load(eager.save()).value();
    }
    const auto context = eager.step(tick, network, input);
    late += eager.has_yet_to_learn() ? 1 : 0;
    eager.learn();
    EXPECT_EQ(context->clocks().refuses(300), grid.context->clocks().refuses(300));
    EXPECT_EQ(context->now(), grid.context->now());
  };
  grid.run(60 * kTickLength);
  EXPECT_EQ(late, 59);
  EXPECT_FALSE(grid.context->clocks().refuses(300));
  EXPECT_TRUE(eager.save() == grid.calibrator.save());
}

TEST(Calibrator, ALargeNetworkIsTheSameOnManyThreadsAndItsCopyStaysAsItWas) {
  const ForEach all_at_once = [](std::size_t count, const auto& job) {
    std::vector<std::jthread> threads;
    while (count > 0) {
      threads.emplace_back(job, --count);
    }
  };
  GridNetwork grid({.columns = 24, .rows = 24, .replies_per_tick = 8});
  for (Station& station : std::span(grid.described.stations).first(96)) {
    station.clock = ClockSource::kGnss;
  }
  Calibrator other;
  grid.on_tick = [&](const Tick& tick, const auto& network, const CommonInput& input) {
    static_cast<void>(other.step(tick, network, input, {}, kOldestReport, all_at_once));
  };
  grid.run(3s);
  const Calibrator copy = other.copy(all_at_once);
  const Bytes then = grid.calibrator.save();
  grid.run(1s);
  EXPECT_TRUE(grid.usable(300));
  EXPECT_TRUE(other.save() == grid.calibrator.save());
  EXPECT_TRUE(copy.save() == then);
}

}  // namespace
}  // namespace wam::engine
