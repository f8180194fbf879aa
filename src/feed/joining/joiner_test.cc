// How one centre fills in for the other, and takes over from it.
#include "feed/joining/joiner.h"

#include <gtest/gtest-spi.h>

#include "feed/joining/test_joining.h"

namespace wam::feed::joining {
namespace {

using Line = TestSky::Line;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

TEST_F(Joining, WithNoFaultThePictureIsTheFirstCentresOwn) {
  sky.run_for(20s);
  EXPECT_THAT(centres_shown(sky, 0s), ElementsAre(1));
  EXPECT_EQ(missed_slots(sky, 0, 1s), 0);
  for (const Line& line : sky.lines) {
    ASSERT_EQ(line.report.target, line.origin.target);
    ASSERT_EQ(line.report.track, line.origin.track);
  }
  EXPECT_EQ(sky.status.verdict.value().fitness, engine::Fitness::kFit);
}

TEST_F(Joining, ALostCentreCostsNoSlotAndNoName) {
  sky.run_for(12s);
  sky.faults[0].is_dead = true;
  sky.run_for(10s);
  EXPECT_EQ(sky.status.verdict.value().fitness, engine::Fitness::kDegraded);
  EXPECT_THAT(sky.status.verdict->find(engine::Cause::kNodeDown)->ids, ElementsAre(1));
  sky.rebuild(0);
  sky.faults[0] = {};
  sky.run_for(15s);
  EXPECT_THAT(centres_shown(sky, 13s), ElementsAre(2));
  sky.run_for(15s);
  EXPECT_THAT(centres_shown(sky, 45s), ElementsAre(1));
  EXPECT_EQ(missed_slots(sky, 1, 1s), 0);
  EXPECT_EQ(renamings(sky), 0);
  EXPECT_LT(oldest(sky), 600ms);
}

// As missed_slots(), but the other centre's report of the same slot will do.
std::ptrdiff_t empty_slots(const TestSky& sky, CentreIndex centre, Duration from) {
  return std::ranges::count_if(sky.published[centre], [&](const Line& own) {
    return own.sent > from && own.sent < sky.now - 1s &&
           std::ranges::none_of(sky.lines, [&](const Line& line) {
             return line.aircraft == own.aircraft &&
                    (line.sent == own.sent || line.next_due == own.next_due);
           });
  });
}

// A centre whose receptions all come late dates them late.
TEST(JoiningAlone, ALostCentreCostsNoSlotThoughItGotItsReceptionsLater) {
  TestSky sky(3, 240);
  sky.faults[0] = {.skew = 300ms, .delay = 300ms};
  sky.run_for(12400ms);
  sky.faults[0].is_dead = true;
  sky.run_for(6s);
  EXPECT_EQ(empty_slots(sky, 1, 8s), 0);
  EXPECT_EQ(renamings(sky), 0);
  EXPECT_LT(oldest(sky), 750ms);
  expect_promises(sky);
}

TEST(JoiningAlone, AChangeOfCentreServesNoSlotTwice) {
  for (const Duration skew : {-300ms, 300ms}) {
    TestSky sky(3, 240);
    sky.faults[1] = {.skew = skew, .shed_share = 0.3};  // So that they report different replies.
    sky.run_for(12400ms);
    sky.faults[0].is_dead = true;
    sky.run_for(6s);
    std::set<std::pair<std::size_t, WallTime>> slots;
    for (const Line& line : sky.lines) {
      EXPECT_TRUE(slots.emplace(line.aircraft, line.next_due).second || line.origin.centre == 1);
    }
  }
}

TEST_F(Joining, ACentreThatIsCutFromItsStationsIsFilledAtOnce) {
  sky.run_for(12s);
  sky.faults[0].cut = kWest;
  sky.faults[0].cut.insert(kEast.begin(), kEast.end());
  sky.run_for(15s);
  EXPECT_EQ(missed_slots(sky, 1, 1s), 0);
  EXPECT_EQ(sky.joiner->preferred(), 1U);
  EXPECT_EQ(renamings(sky), 0);
  EXPECT_LT(oldest(sky), 600ms);
}

TEST_F(Joining, TwoHalvesMakeOnePicture) {
  const std::size_t crossing = add(false, -1500);
  sky.aircraft[crossing].heading = 1.5;
  sky.faults[0].cut = kWest;
  sky.faults[1].cut = kEast;
  sky.run_for(30s);
  EXPECT_LE(missed_slots(sky, 0, 6s) + missed_slots(sky, 1, 6s), 6);  // Of those that cross.
  EXPECT_THAT(centres_shown(sky, 0s, crossing), ElementsAre(1, 2));
  EXPECT_EQ(renamings(sky), 0);
  EXPECT_EQ(sky.changes, 0);
  EXPECT_EQ(sky.status.verdict.value().fitness, engine::Fitness::kDegraded);
  EXPECT_THAT(sky.status.condition.value().silent_stations, IsEmpty());
}

// As one that flies out of coverage.
TEST_F(Joining, AnAircraftThatOneHalfReportsOnlyInItsFirstSecondIsShown) {
  const std::size_t leaving = add(true, -5000);
  for (TestSky::Faults& faults : sky.faults) {
    faults.cut = kWest;
    faults.cut.insert(kEast.begin(), kEast.end());
  }
  sky.run_for(5200ms);
  sky.faults[0].cut = kWest;
  sky.faults[1].cut = kEast;
  sky.run_for(1s);
  sky.faults[1].doubts = {leaving};
  sky.run_for(2s);
  EXPECT_THAT(centres_shown(sky, 5s, leaving), ElementsAre(2));
  EXPECT_EQ(missed_slots(sky, 1, 5s), 0);
}

TEST_F(Joining, WhatTheFirstWithheldWithTheSameStationsIsNotFilled) {
  const std::size_t east = add(true, 5000);
  const std::size_t west = add(false, -5000);
  sky.faults[0].cut = {1};
  sky.run_for(8s);
  sky.faults[0].doubts = {east};
  sky.faults[0].distrusted = {2, 3, 4, 5, 6, 7, 8};
  sky.run_for(15s);
  EXPECT_THAT(centres_shown(sky, 8s, east), IsEmpty());
  EXPECT_THAT(centres_shown(sky, 9s, west), IsEmpty());
}

TEST_F(Joining, StationsThatBothLackedAreNoReasonToFill) {
  sky.faults[0].cut = sky.faults[1].cut = {1, 11};
  sky.faults[0].doubts = {1, 2, 3};
  sky.run_for(8s);
  sky.faults[0].cut = sky.faults[1].cut = {};
  sky.run_for(8s);
  EXPECT_THAT(centres_shown(sky, 0s), ElementsAre(1));
}

TEST_F(Joining, StationsThatOnlyTheFirstDescribesWronglyAreFilledFor) {
  const std::size_t west = add(true, -5000);
  Network wrong = sky.network;
  for (std::size_t i = 0; i < 8; ++i) {
    wrong.stations[i].position.lat_deg += 0.01;
    sky.faults[0].distrusted.insert(wrong.stations[i].id);
  }
  sky.joiner->on_welcome(0, {.network = wrong});
  sky.run_for(10s);
  EXPECT_THAT(centres_shown(sky, 0s, west), ElementsAre(2));
  EXPECT_EQ(missed_slots(sky, 1, 2s), 0);
}

TEST_F(Joining, ACentreThatKeepsStallingDoesNotMakeItFlap) {
  for (int round = 0; round < 12; ++round) {
    sky.run_for(25s);
    sky.faults[0].is_paused = true;
    sky.run_for(600ms);
    sky.faults[0].is_paused = false;
  }
  EXPECT_EQ(sky.changes, 3);
  EXPECT_EQ(missed_slots(sky, 1, 1s), 0);
}

TEST_F(Joining, ACentreThatIsLateFillsNothingPastTheDeadline) {
  sky.faults[0].cut = kWest;
  sky.faults[0].cut.erase(1);  // It stays fit.
  sky.run_for(8s);
  sky.faults[1].is_paused = true;
  sky.run_for(3s);
  sky.faults[1].is_paused = false;
  sky.run_for(3s);
  EXPECT_THAT(centres_shown(sky, 11s), ElementsAre(1, 2));
  EXPECT_LT(oldest(sky), 1500ms);
}

// journal/bugs/late-at-a-change-of-centre.md
TEST(KnownBug, WhatWaitedForAChangeOfCentreIsShownPastTheDeadline) {
  TestSky sky(1, 15);
  sky.run_for(8s);
  sky.faults[0].is_dead = true;
  sky.run_for(200ms);
  sky.faults[1].is_paused = true;
  sky.run_for(1400ms);
  sky.faults[1].is_paused = false;
  sky.run_for(5s);
  EXPECT_THAT(centres_shown(sky, 8300ms), ElementsAre(2));
  EXPECT_EQ(missed_slots(sky, 1, 8300ms), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(oldest(sky), 1500ms), "oldest");
}

TEST_F(Joining, AFeedThatRestartsOntoACentreThatIsAheadRepeatsNothing) {
  sky.faults[1].skew = 300ms;
  sky.run_for(5020ms);
  sky.faults[1].is_paused = true;
  sky.run_for(180ms);
  sky.faults[0].is_dead = true;
  sky.faults[1].is_paused = false;
  sky.start_feed();
  sky.run_for(5s);
  EXPECT_THAT(centres_shown(sky, 7s), ElementsAre(2));
  EXPECT_EQ(renamings(sky), 0);
}

TEST_F(Joining, ARestartedFeedPrefersTheSameCentre) {
  sky.faults[0].contradicts_adsb = true;
  sky.run_for(5250ms);
  sky.start_feed();
  sky.run_for(5s);
  EXPECT_THAT(centres_shown(sky, 3s), ElementsAre(2));
  EXPECT_EQ(renamings(sky), 0);
}

TEST(JoinedAdsb, ComesFromThePreferredCentreAndOutlivesIt) {
  std::vector<Address> from;
  Joiner joiner(
      [&](const Joined& joined) {
        for (const engine::AdsbReport& report : joined.publication.adsb) {
          from.push_back(report.address);
        }
      },
      SteadyTime{} + 1h);
  for (const CentreIndex centre : {0, 1}) {
    joiner.on_welcome(centre, {});
  }
  for (Duration now = 1h; now < 1h + 4s; now += engine::kTickLength) {
    for (CentreIndex centre = now < 1h + 2s ? 0 : 1; centre < 2; ++centre) {
      const engine::AdsbReport report{.address = static_cast<Address>(centre),
                                      .time = WallTime{} + now};
      joiner.on_publication(centre, {.tick = {.time = report.time}, .adsb = {report}},
                            SteadyTime{} + now);
    }
    joiner.review(SteadyTime{} + now);
  }
  EXPECT_TRUE(std::ranges::is_sorted(from));
  EXPECT_GT(std::ranges::count(from, 0U), 40);
  EXPECT_GE(std::ranges::count(from, 1U), 2s / engine::kTickLength);
}

}  // namespace
}  // namespace wam::feed::joining
