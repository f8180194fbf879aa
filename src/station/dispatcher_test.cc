#include "station/dispatcher.h"

#include <gtest/gtest.h>
#include <random>

#include "station/test_centres.h"

namespace wam::station {
namespace {

using State = TestCentres::State;

constexpr std::array kFaults{State::kDead, State::kPaused,     State::kSlow,
                             State::kBusy, State::kOverloaded, State::kBarring};
constexpr int kBusyStation = 3000;  // Receptions a second, which fill a sender in 11 s.
// A wait for the next upload, 25 ms to save, and a wait for the next tick.
constexpr std::int64_t kUsualWaitMs = 85;

void settle(TestCentres& world, Duration limit = 2min) {
  const SteadyTime end = world.wires.now() + limit;
  do {
    world.run(Spool::kSegmentLength + 1s, 0);
  } while (!world.dispatcher->is_done() && world.wires.now() < end);
  EXPECT_TRUE(world.dispatcher->is_done());
}

std::uint64_t spooled_bytes(TestCentres& world) {
  return world.disk.used_bytes() - world.disk.open("/spool/for-two-centres")->size();
}

std::size_t missing(const TestCentres& world, ClusterId id) {
  return world.heard.size() - std::ranges::count(world.centres.at(id).saved, true);
}

TEST(TwoCentres, OneInTroubleNeverDelaysTheOtherAndCatchesUpAfterwards) {
  for (const State fault : kFaults) {
    SCOPED_TRACE(static_cast<int>(fault));
    TestCentres world(1);
    world.start_agent();
    world.run(15s, kBusyStation);
    world.set_state(0, fault);
    world.run(1min, kBusyStation);
    EXPECT_LT(world.dispatcher->tally(0).waiting, 2 * Route::kMostBacklog);
    world.set_state(0, State::kWell);
    world.run(20s, kBusyStation);
    settle(world);
    EXPECT_EQ(missing(world, 0) + missing(world, 1), 0U);
    EXPECT_LE(to_ms(world.centres[1].longest_wait), kUsualWaitMs);
    EXPECT_EQ(world.centres[1].repeats, 0);
    EXPECT_EQ(spooled_bytes(world), 0U);
  }
}

TEST(TwoCentres, OneThatHasNoRouteYetGetsAllOnceItHas) {
  TestCentres world(1);
  world.start_agent();
  world.set_centres({{0, false}});
  world.set_centres({{0, false}, {1, false}});
  world.run(30s, kBusyStation);
  EXPECT_EQ(missing(world, 1), world.heard.size());
  world.set_centres({{0, false}, {1, true}});
  settle(world);
  EXPECT_EQ(missing(world, 0) + missing(world, 1), 0U);
  EXPECT_EQ(world.centres[0].repeats, 0);
}

TEST(TwoCentres, ADiskThatHangsForLongCostsOnlyTheCentreThatIsAwayAndThatIsCounted) {
  TestCentres world(1);
  world.start_agent();
  world.set_state(1, State::kDead);
  world.disk_hangs = true;
  world.run(10min, 100);
  world.disk_hangs = false;
  world.set_state(1, State::kWell);
  settle(world);
  EXPECT_EQ(missing(world, 0), 0U);
  EXPECT_GT(missing(world, 1), 0U);
  EXPECT_EQ(missing(world, 1), world.dispatcher->tally(1).losses.lost);
}

// The fresh receptions of both take about 130 kbit/s.
TEST(TwoCentres, OnANarrowLinkNeitherBacklogNorTroubleMakesFreshReceptionsLate) {
  for (const auto& [kbit_per_s, most_ms] : {std::pair{192, 1000}, {256, 700}, {1024, 700}}) {
    for (const State fault : kFaults) {
      for (const bool both : {false, true}) {
        SCOPED_TRACE(testing::Message()
                     << kbit_per_s << " kbit/s, " << static_cast<int>(fault) << ", " << both);
        TestCentres world(1);
        world.wires.byte_takes = Duration{8ms} / kbit_per_s;
        world.start_agent();
        world.run(15s, 400);
        world.set_state(0, fault);
        if (both) {
          world.set_state(1, State::kDead);
        }
        world.run(90s, 400);
        world.set_state(0, State::kWell);
        if (both) {
          world.set_state(1, State::kWell);
        }
        world.run(3min, 400);
        EXPECT_LT(missing(world, 0) + missing(world, 1), 1000U);
        EXPECT_LE(to_ms(world.centres[0].longest_wait), most_ms);
        EXPECT_LE(to_ms(world.centres[1].longest_wait), most_ms);
      }
    }
  }
}

// Faults of both centres, of the disk and of the agent, in any order.
class AnyFaults {
 public:
  explicit AnyFaults(std::uint64_t seed) : random_(seed), world_(seed), is_small_(seed % 3 == 0) {
    world_.spool_bytes = is_small_ ? 1'500'000 : 1 << 30;
    world_.start_agent();
  }

  void run() {
    for (int round = 0; round < 16; ++round) {
      world_.run(1ms * (500 + draw(15'000)), kBusyStation);
      strike();
    }
    mend_disk();
    for (const ClusterId id : {0, 1}) {
      if (world_.centres.at(id).state != State::kWell) {
        world_.set_state(id, State::kWell);
      }
    }
    settle(world_);
    count_losses();
    check();
  }

 private:
  std::uint64_t draw(std::uint64_t choices) { return random_() % choices; }

  void strike() {
    const ClusterId id = draw(2);
    switch (draw(10)) {
      case 0:
        return crash(draw(2) == 0);
      case 1:
        has_filled_disk_ = true;
        return world_.disk.set_capacity(world_.disk.used_bytes() + draw(200'000));
      case 2:
        world_.disk_hangs = true;
        return;
      case 3:
        return mend_disk();
      case 4:
        mend_disk();
        return world_.set_centres({{id, true}, {1 - id, false}});
      default:
        world_.set_state(id, world_.centres.at(id).state == State::kWell
                                 ? kFaults.at(draw(kFaults.size()))
                                 : State::kWell);
    }
  }

  void mend_disk() {
    world_.disk_hangs = false;
    world_.disk.set_capacity(1 << 30);
    world_.run(6s, kBusyStation);
  }

  void crash(bool with_power) {
    mend_disk();
    count_losses();
    const Duration unsafe = engine::kTickLength + SpoolWorker::kWriteEvery +
                            (with_power ? SpoolWorker::kSyncEvery : 0s);
    excused_.resize(world_.heard.size());
    for (std::size_t number = excused_.size() - 1;
         world_.wires.now() - world_.heard[number] <= unsafe; --number) {
      excused_[number] = true;
    }
    world_.kill_agent();
    if (with_power) {
      world_.disk.lose_power();
    }
    world_.start_agent();
  }

  // An agent's counts end with it. The spool has just been served, so they are whole.
  void count_losses() {
    world_.run(100ms - (world_.wires.now() - SteadyTime{}) % 100ms, 0);
    for (const ClusterId id : {0, 1}) {
      const Losses losses = world_.dispatcher->tally(id).losses;
      counted_.at(id) += losses.overflowed + losses.lost;
    }
  }

  void check() {
    excused_.resize(world_.heard.size());
    for (const ClusterId id : {0, 1}) {
      std::uint64_t lost = 0;
      std::uint64_t lost_by_both = 0;
      for (std::size_t number = 0; number < excused_.size(); ++number) {
        if (!world_.centres.at(id).has(number) && !excused_[number]) {
          ++lost;
          lost_by_both += world_.centres.at(1 - id).has(number) ? 0 : 1;
        }
      }
      EXPECT_LE(lost, counted_.at(id)) << "centre " << id;
      if (!is_small_) {  // A full disk may still make room, with what the other centre has.
        EXPECT_EQ(has_filled_disk_ ? lost_by_both : lost, 0U) << "centre " << id;
      }
      EXPECT_LE(to_ms(world_.centres.at(id).longest_wait), kUsualWaitMs) << "centre " << id;
    }
    EXPECT_EQ(spooled_bytes(world_), 0U);
  }

  std::mt19937_64 random_;
  TestCentres world_;
  bool is_small_;  // The spool, which then overflows in half a minute.
  bool has_filled_disk_ = false;
  std::vector<bool> excused_;  // Heard just before a crash.
  std::array<std::uint64_t, 2> counted_{};
};

class TwoCentresBySeed : public testing::TestWithParam<std::uint64_t> {};

// With --gtest_shuffle, each --gtest_repeat draws new seeds.
TEST_P(TwoCentresBySeed, AWellCentreIsNeverDelayedAndNothingIsLostUncounted) {
  const std::uint64_t campaign =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
  const std::uint64_t seed = 100 * campaign + GetParam();
  SCOPED_TRACE(seed);
  AnyFaults(seed).run();
}

INSTANTIATE_TEST_SUITE_P(Seeds, TwoCentresBySeed, testing::Range<std::uint64_t>(1, 21));

}  // namespace
}  // namespace wam::station
