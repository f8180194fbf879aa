// Which targets of the two centres are shown as one aircraft.
#include <gtest/gtest-spi.h>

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

// journal/bugs/codeless-target-lost-at-a-change-of-centre.md
TEST(KnownBug, ATargetWithCodesAtOnlyOneCentreIsRenamedAtAChangeOfCentre) {
  TestSky lone(1, 0);
  lone.aircraft = {{false, 0, 04410, 6000, -5000, 0, 80}};
  lone.faults[1].lacks_codes_of = {0};
  lone.run_for(10s);
  lone.faults[0].is_dead = true;
  lone.run_for(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(renamings(lone), 0), "renamings");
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
