// `nation-attacked` on uneven machines, with each job charged what it was measured to cost.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "costed_cores.h"
#include "process.h"
#include "scene.h"
#include "seeds.h"
#include "service.h"

namespace wam::simulation {
namespace {

constexpr Duration kStart = 2s;  // Of the traffic.
// A cut may allow reports of 400 ms, whatever the queue, so a tick that waits longer is late.
constexpr Duration kLongestWait = 1100ms;

struct Stretch {
  double share = 0;  // Of the traffic, that reached the lanes of a published tick.
  Duration longest_wait{};
  Duration longest_silence{};
  int ticks_that_put_off = 0;
};

class Nation {
 public:
  Nation(int seed, int nodes, double slowness, double spread = 2)
      : world(seed, nodes, kCrowdStations), cores(world, slowness, spread) {
    world.timeline.run_for(kStart);
    outsiders.agents.emplace_back(world, std::set{kFirstCrowdStation});
  }

  // Times count from the start of the traffic.
  void run_until(Duration time) { world.timeline.run_for(kStart + time - world.timeline.now()); }

  [[nodiscard]] Stretch between(Duration from, Duration to) const {
    Stretch stretch{.longest_silence = longest_wait_for_a_tick(world, kStart + from, kStart + to)};
    for (const auto& [number, sighting] : world.witness.ticks()) {
      const engine::Tick& tick = sighting.publication.tick;
      if (const Duration at = tick.time - Timeline::kStart;
          at > kStart + from && at <= kStart + to) {
        stretch.share += cores.costs.of(number).share / to_seconds(to - from);
        stretch.ticks_that_put_off += tick.put_off_pct > 0 ? 1 : 0;
        if (tick.shedding != engine::Shedding::kReports) {
          stretch.longest_wait = std::max(stretch.longest_wait, sighting.at - at);
        }
      }
    }
    fmt::print("{} to {} s: {:.0f}% taken in, longest wait {} ms, longest silence {} ms\n",
               from / 1s, to / 1s, 100 * stretch.share, to_ms(stretch.longest_wait),
               to_ms(stretch.longest_silence));
    return stretch;
  }

  World world;
  CostedCores cores;
  Outsiders outsiders{world};
};

class CostedNation : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, CostedNation, testing::Range(1, kSeeksRareSeeds ? 6 : 2));

TEST_P(CostedNation, OnSixMachinesStartsWithin10sAndOutlastsAVoter) {
  Nation nation(GetParam(), 6, 1.5);
  nation.run_until(16s);
  nation.world.process(1)->life()->pause();
  nation.run_until(25s);
  EXPECT_LE(to_ms(nation.between(0s, 10s).longest_wait), 750);
  const Stretch held = nation.between(10s, 24s);
  EXPECT_GE(held.share, 0.98);
  EXPECT_EQ(held.ticks_that_put_off, 0);
  EXPECT_LE(to_ms(held.longest_wait), 500);
  EXPECT_TRUE(nation.outsiders.agents.back().is_saved_through(kStart + 24s));
}

TEST(CostedNationOfSix, SpreadsItsWorkWhileItCatchesUpAfterAStop) {
  Nation nation(1, 6, 2);
  World& world = nation.world;
  nation.run_until(24s);
  for (const auto& [id, machine] : world.machines) {
    machine->kill();
  }
  const engine::TickNumber last = world.witness.last_tick();
  for (const auto& [id, machine] : world.machines) {
    world.timeline.run_for(id == 4 ? 3s : 0s);  // So the first plan has only the voters.
    machine->start();
  }
  const auto has_its_share = [&] {
    return world.process(1)->node().status().members.back().lanes >= 24;
  };
  EXPECT_TRUE(world.timeline.run_until(has_its_share, 6s));
  EXPECT_EQ(world.witness.last_tick(), last);
}

TEST_P(CostedNation, OnThreeMachinesShedsButGoesOnThroughALoss) {
  Nation nation(GetParam(), 3, 1.5);
  nation.run_until(16s);
  nation.world.process(1)->life()->pause();
  nation.run_until(25s);
  const Stretch shedding = nation.between(10s, 24s);
  EXPECT_GE(shedding.share, 0.25);
  EXPECT_LE(to_ms(shedding.longest_silence), 1500);
  EXPECT_LE(to_ms(nation.between(20s, 24s).longest_wait), 750);
}

TEST_P(CostedNation, SavesWhatItLacksTheCoresToComputeAndABacklogToo) {
  Nation nation(GetParam(), 3, 1.5, 1);
  nation.run_until(14s);
  nation.world.process(1)->life()->pause();
  nation.run_until(20s);
  Agent& late = nation.outsiders.agents.front();
  late.add_backlog(10min, 1s);
  nation.run_until(36s);
  const Stretch overloaded = nation.between(20s, 35s);
  EXPECT_GT(overloaded.ticks_that_put_off, 100);
  EXPECT_GE(overloaded.share, 0.6);
  EXPECT_TRUE(nation.outsiders.agents.back().is_saved_through(kStart + 35s));
  EXPECT_TRUE(late.is_saved_through(kStart + 35s));
}

TEST_P(CostedNation, RecoversWithin5sFromHalfTheCoresThatItNeedsAndSavesTheBacklog) {
  Nation nation(GetParam(), 3, 0.8);
  nation.run_until(12s);
  nation.cores.confined_to = 0.5;
  nation.run_until(24s);
  nation.cores.confined_to.reset();
  nation.run_until(34s);
  const Stretch confined = nation.between(12s, 24s);
  EXPECT_GE(confined.share, 0.1);
  EXPECT_LE(to_ms(confined.longest_silence), 1500);
  EXPECT_LE(to_ms(nation.between(14s, 24s).longest_wait), to_ms(kLongestWait));
  EXPECT_EQ(nation.between(29s, 33s).ticks_that_put_off, 0);
  const auto is_saved = [&] {
    return nation.outsiders.agents.back().is_saved_through(kStart + 33s);
  };
  EXPECT_TRUE(nation.world.timeline.run_until(is_saved, 30s));
}

Duration longest_wait_as_it_is_confined(int seed, double share) {
  Nation nation(seed, 3, 0.8);
  nation.run_until(12s);
  nation.cores.confined_to = share;
  nation.run_until(18s);
  return nation.between(11s, 14s).longest_wait;
}

TEST(CostedNationOfThree, GivesNoLateReportAsItLosesHalfTheCoresThatItNeeds) {
  EXPECT_LE(to_ms(longest_wait_as_it_is_confined(1, 0.5)), to_ms(kLongestWait));
}

TEST(KnownBug, ANationThatLosesHalfItsCoresCanKeepATickWaitingTooLong) {
  if (!kSeeksRareSeeds) {
    GTEST_SKIP() << "It takes some tens of seeds.";
  }
  Duration longest{};
  for (int seed = 2; seed <= 300 && longest <= kLongestWait; ++seed) {
    longest = longest_wait_as_it_is_confined(seed, 0.5);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(to_ms(longest), to_ms(kLongestWait)), "longest");
}

// The ticks that were cut before it showed must be computed. journal/bugs/deep-overload.md
class ANationLeftAThirdOfItsCores {
 public:
  explicit ANationLeftAThirdOfItsCores(int seed, Duration later = {}) : nation(seed, 3, 0.8) {
    nation.run_until(12s + later);
    nation.cores.confined_to = 0.35;
    nation.run_until(20s);
  }

  Nation nation;
};

class AStarvedNation : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, AStarvedNation, testing::Range(1, kSeeksRareSeeds ? 13 : 2));

// The tiny world's few reports may miss the ticks that wait, which leaves nothing to rule on. The
// cores then go a little later in the second, and each try is held to the same limits.
TEST_P(AStarvedNation, GivesNoLateReportAsItLosesMostOfItsCores) {
  bool has_ruled = false;
  for (Duration later{}; later < 1s && !has_ruled; later += 100ms) {
    SCOPED_TRACE(to_ms(later));
    ANationLeftAThirdOfItsCores left(GetParam(), later);
    World& world = left.nation.world;
    EXPECT_GT(to_ms(left.nation.between(11s, 20s).longest_wait), 1500);
    EXPECT_LE(to_ms(service_between(world, kStart + 11s, kStart + 20s).oldest), 1500);
    has_ruled = world.process(1)->node().status().counters["overdue_ticks"] > 0;
  }
  EXPECT_TRUE(has_ruled);
}

TEST(KnownBug, ANationThatSuddenlyLosesMostOfItsCoresIsSilentForSeconds) {
  const ANationLeftAThirdOfItsCores left(1);
  const Duration longest = left.nation.between(11s, 20s).longest_silence;
  // It must at least get no worse.
  EXPECT_LE(to_ms(longest_wait_for_a_tick(left.nation.world, kStart + 11s, kStart + 20s,
                                          Emptied::kCounts)),
            6000);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(to_ms(longest), 1500), "longest");
}

}  // namespace
}  // namespace wam::simulation
