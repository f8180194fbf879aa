// Which targets of the two centres are shown as one aircraft.
#include <gtest/gtest-spi.h>
#include <cstdlib>

#include "feed/joining/test_joining.h"

namespace wam::feed::joining {
namespace {

using Line = TestSky::Line;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

TEST_F(Joining, AnAircraftThatOneCentreKnowsOnlyByModeAcIsOneTarget) {
  const std::size_t airliner = add(true, -5000);
  sky.faults[0].cut = {1, 2, 3, 4, 5};
  sky.faults[0].hears_no_mode_s = {airliner};
  sky.run_for(20s);
  EXPECT_THAT(centres_shown(sky, 3s, airliner), ElementsAre(2));
  EXPECT_EQ(sky.ends.size(), 1U);
}

TEST_F(Joining, AnAircraftThatGotANewNameInAStallDoesNotGoBackToItsOld) {
  const std::size_t turning = add(false, 5000);
  sky.faults[1].doubts = {turning};
  sky.run_for(8s);
  sky.faults[0] = {.is_paused = true, .doubts = {turning}};
  sky.run_for(4s);
  sky.aircraft[turning].east_m += 3000;  // So that nothing shows it to be the same.
  sky.faults[1] = {};
  sky.run_for(3s);
  sky.faults[0] = {};
  sky.run_for(30s);
  EXPECT_THAT(centres_shown(sky, 40s, turning), ElementsAre(1));
  EXPECT_EQ(renamings(sky), 1);
}

TEST(JoiningAlone, NeighboursThatBothCentresWithheldKeepTheirNames) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    TestSky sky(seed, 9);
    // They cross at 15 s.
    sky.aircraft.push_back({false, 0, 07000, 2000, -150, -35'000, 100, 0.1});
    sky.aircraft.push_back({false, 0, 07000, 2000, 150, -35'000, 100, -0.1});
    sky.run_for(12s);
    sky.faults[0].doubts = sky.faults[1].doubts = {9, 10};
    sky.run_for(4s);
    sky.faults = {};
    sky.run_for(8s);
    EXPECT_EQ(renamings(sky), 0);
    expect_promises(sky);
  }
}

// The first centre has only the upper. The second finds the lower first, and its codes later.
TEST_F(Joining, AnIdStaysWithItsAircraftOfAStack) {
  for (const std::uint16_t lower_squawk : {01234, 07000}) {
    TestSky stack(1, 0);
    stack.aircraft = {{false, 0, 07000, 19'000, -5000, 0, 80},
                      {false, 0, lower_squawk, 18'000, -5020, 0, 80}};
    stack.faults = {TestSky::Faults{.cut = {1, 2}, .doubts = {1}}, {.doubts = {0, 1}}};
    stack.run_for(8s);
    stack.faults[1] = {.doubts = {0}, .lacks_codes_of = {1}};
    stack.run_for(2s);
    stack.faults[1] = {};
    stack.run_for(10s);
    stack.faults[0].is_dead = true;
    stack.run_for(5s);
    expect_promises(stack);
    EXPECT_EQ(renamings(stack), 0);
    EXPECT_EQ(missed_slots(stack, 1, 12s), 0);
    for (const Line& line : stack.lines) {
      EXPECT_EQ(line.report.target == stack.lines.front().report.target, line.aircraft == 0);
    }
  }
}

TEST_F(Joining, FirstReportsWithNoCodesDoNotPairTwoOfAStack) {
  TestSky stack(1, 0);
  stack.aircraft = {{false, 0, 06020, 19'000, -5000, 0, 80},
                    {false, 0, 04220, 18'000, -5020, 0, 80}};
  stack.faults = {TestSky::Faults{.cut = {1, 2}, .doubts = {0, 1}, .lacks_codes_of = {0, 1}},
                  {.doubts = {0, 1}, .lacks_codes_of = {0, 1}}};
  stack.run_for(5s);
  stack.faults[0].doubts = {1};
  stack.faults[1].doubts = {0};
  stack.run_for(1s);
  stack.faults[1].doubts = {};
  stack.run_for(5s);
  stack.faults[0].is_dead = true;
  stack.run_for(15s);
  std::map<engine::Target, std::size_t> bearers;
  for (const Line& line : stack.lines) {
    EXPECT_EQ(bearers.try_emplace(line.report.target, line.aircraft).first->second, line.aircraft);
  }
  EXPECT_GE(bearers.size(), 2U);
}

TEST_F(Joining, ALoneAircraftWithNoCodesKeepsItsIdThroughAChangeOfCentre) {
  TestSky lone(1, 0);
  lone.aircraft = {{false, 0, 04410, 6000, -5000, 0, 80}};
  lone.faults[0].lacks_codes_of = lone.faults[1].lacks_codes_of = {0};
  lone.run_for(10s);
  lone.faults[0].is_dead = true;
  lone.run_for(20s);
  EXPECT_EQ(renamings(lone), 0);
  EXPECT_EQ(missed_slots(lone, 1, 2s), 0);
}

TEST_F(Joining, ATargetWithCodesAtOnlyOneCentreKeepsItsIdThroughAChangeOfCentre) {
  // A height pairs it at once, and without one its flight does.
  for (const auto& [height_sigma_m, lost_at] : {std::pair(0.0, 10s), std::pair(30.0, 2s)}) {
    TestSky lone(1, 0);
    lone.aircraft = {{false, 0, 04410, 6000, -5000, 0, 80, 0, 0, height_sigma_m}};
    lone.faults[1].lacks_codes_of = {0};
    lone.run_for(lost_at);
    lone.faults[0].is_dead = true;
    lone.run_for(20s);
    EXPECT_EQ(renamings(lone), 0);
    EXPECT_EQ(missed_slots(lone, 1, 1s), 0);
  }
}

// Sixty Mode A/C aircraft. Twenty are lone, and the rest fly in twos: 1,000 ft above each other, or
// 200 to 400 m abreast. Each centre finds each one's codes at a time of its own, or never.
// At first it shows just one of a pair: for up to 3 s, or 30 s if heights or places tell them
// apart.
struct CodelessSky {
  static constexpr std::size_t kLone = 20;

  explicit CodelessSky(std::uint64_t seed) : sky(seed, 40) {
    for (std::size_t i = 0; i < 40; ++i) {
      TestSky::Aircraft& it = sky.aircraft[i];
      it.has_mode_s = false;
      it.turn_per_s = i < kLone ? it.turn_per_s : 0;
      it.height_sigma_m = sky.uniform(0, 1) < 0.25 ? 0 : sky.uniform(15, i < kLone ? 90 : 45);
      if (i >= kLone) {
        add_mate(i);
      }
    }
    for (auto& times : codes_from) {
      for (std::size_t i = 0; i < sky.aircraft.size(); ++i) {
        times.push_back(sky.uniform(0, 1) < 0.2 ? 1e9 : sky.uniform(0, 12));
      }
    }
  }

  void add_mate(std::size_t of) {
    TestSky::Aircraft mate = sky.aircraft[of];
    const bool is_stacked = of % 2 == 0;
    mate.squawk = *mate.squawk + (of % 4 < 2 ? 0 : 0100);
    mate.altitude_ft += is_stacked ? 1000 : 0;
    mate.east_m += is_stacked ? 20 : sky.uniform(200, 400);
    const double longest_s = is_stacked && mate.height_sigma_m == 0 ? 3 : 30;
    for (auto& times : shown_from) {
      times[sky.uniform(0, 1) < 0.5 ? of : sky.aircraft.size()] = sky.uniform(0, longest_s);
    }
    sky.aircraft.push_back(mate);
  }

  void run_until(double end_s) {
    for (; to_seconds(sky.now) < end_s; sky.run_for(100ms)) {
      for (const CentreIndex centre : {0, 1}) {
        TestSky::Faults& faults = sky.faults[centre];
        faults.doubts = faults.lacks_codes_of = {};
        for (std::size_t i = 0; i < sky.aircraft.size(); ++i) {
          if (to_seconds(sky.now) < shown_from[centre][i]) {
            faults.doubts.insert(i);
          }
          if (to_seconds(sky.now) < codes_from[centre][i]) {
            faults.lacks_codes_of.insert(i);
          }
        }
      }
    }
  }

  TestSky sky;
  std::array<std::vector<double>, 2> codes_from;
  std::array<std::array<double, 60>, 2> shown_from{};
};

struct Naming {
  bool has_passed = false;  // An id, from one aircraft to another.
  std::size_t lone_renamed = 0;
};

Naming naming_as_a_centre_dies(std::uint64_t seed) {
  CodelessSky world(seed);
  world.sky.faults[0].cut = {1, 11};
  world.run_until(world.sky.uniform(6, 20));
  world.sky.faults[0].is_dead = true;
  world.run_until(40);
  Naming naming;
  std::map<engine::Target, std::size_t> bearers;
  std::set<std::pair<std::size_t, engine::Target>> lone_names;
  for (const Line& line : world.sky.lines) {
    if (bearers.try_emplace(line.report.target, line.aircraft).first->second != line.aircraft) {
      naming.has_passed = true;
    }
    if (line.aircraft < CodelessSky::kLone) {
      lone_names.emplace(line.aircraft, line.report.target);
    }
  }
  naming.lone_renamed = lone_names.size() - CodelessSky::kLone;
  return naming;
}

// WAM_JOINING_SEEDS gives more.
TEST_F(Joining, LoneTargetsKeepTheirIdsAndNeighboursNeverSwapWhateverCodesTheCentresLack) {
  const char* const more = std::getenv("WAM_JOINING_SEEDS");
  const std::uint64_t seeds = more != nullptr ? std::stoull(more) : 60;
  std::size_t lone_renamed = 0;
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    const Naming naming = naming_as_a_centre_dies(seed);
    ASSERT_FALSE(naming.has_passed) << "seed " << seed;
    lone_renamed += naming.lone_renamed;
  }
  EXPECT_LE(lone_renamed, seeds * CodelessSky::kLone / 50);
}

// journal/bugs/codeless-target-lost-at-a-change-of-centre.md
TEST(KnownBug, AChangeOfCentreCanPassAnIdToANeighbour) {
  const bool has_passed = naming_as_a_centre_dies(1244).has_passed;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_passed), "has_passed");
}

TEST(KnownBug, AChangeOfCentreCanRenameATargetWithNoCodes) {
  const std::size_t renamed = naming_as_a_centre_dies(4).lone_renamed;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(renamed, 0U), "renamed");
}

TEST_F(Joining, TwoAircraftOnOneAddressKeepTheirNames) {
  const std::size_t first = add(true, 9000);
  const std::size_t second = add(true, 14'000);
  sky.faults[0].doubts = {second};
  sky.faults[1].doubts = {first};
  sky.run_for(3s);
  sky.faults = {};
  sky.run_for(5s);
  sky.faults[0].is_dead = true;
  sky.run_for(5s);
  EXPECT_THAT(centres_shown(sky, 9s, first), ElementsAre(2));
  EXPECT_EQ(renamings(sky), 0);
}

TEST_F(Joining, ATrackEndsOnlyOnceNeitherCentreFollowsIt) {
  const std::size_t leaving = add(false, 5000);
  sky.run_for(5s);
  sky.faults[1].doubts = {leaving};
  sky.run_for(70s);
  EXPECT_THAT(sky.ends, IsEmpty());
  sky.faults[0].doubts = {leaving};
  sky.run_for(62s);
  EXPECT_EQ(sky.ends.size(), 1U);
}

TEST_F(Joining, WhatAFeedKnewLongAgoHidesNothing) {
  sky.faults[0].skew = sky.faults[1].skew = 1h;
  sky.run_for(5s);
  sky.joiner.reset();
  sky.run_for(70s);
  sky.faults = {};
  sky.lines.clear();
  sky.rebuild(0);
  sky.rebuild(1);
  sky.start_feed();
  sky.run_for(8s);
  EXPECT_EQ(missed_slots(sky, 0, 76s), 0);
}

TEST_F(Joining, AnEmergencyBesideAnotherCentresTargetIsShown) {
  const std::size_t plain = add(false, -5000);
  const std::size_t troubled = add(false, -5600);
  sky.aircraft[plain].squawk.reset();
  sky.aircraft[troubled].squawk = 07700;
  sky.faults[0].cut = {1};
  sky.faults[0].doubts = {troubled};
  sky.faults[1].doubts = {plain, troubled};
  sky.run_for(5s);
  sky.faults[1].doubts = {plain};
  sky.run_for(5s);
  EXPECT_THAT(centres_shown(sky, 0s, troubled), ElementsAre(2));
}

}  // namespace
}  // namespace wam::feed::joining
