// Which centre is shown, and what status says of the picture.
#include <gtest/gtest-spi.h>
#include <spdlog/spdlog.h>

#include "feed/joining/test_rules.h"

namespace wam::feed::joining {
namespace {

using engine::Fitness;
using ::testing::IsEmpty;

class ChoiceOfCentre : public ::testing::Test {
 protected:
  ChoiceOfCentre() { spdlog::set_level(spdlog::level::err); }
  ~ChoiceOfCentre() override { spdlog::set_level(spdlog::level::info); }
  void TearDown() override { EXPECT_THAT(lines_with(sky, is_wrong), IsEmpty()); }

  void spoof() {
    sky.has_adsb = true;
    sky.adsb_east_m = 2000;
  }

  void blind(CentreIndex centre) { sky.faults[centre].cut = TestSky::stations(1, 20); }

  void stall(CentreIndex centre) {
    sky.faults[centre].is_paused = true;
    sky.run_for(600ms);
    sky.faults[centre].is_paused = false;
  }

  // The feed sees no edit.
  void found_the_first_off_by(double north_m) {
    sky.move_sites(0, north_m);
    sky.start_feed({});
  }

  [[nodiscard]] Fitness fitness() const { return sky.statuses.back().fitness; }

  TestSky sky{1, 45};
};

TEST_F(ChoiceOfCentre, ASlipIsNotShownThoughTheOtherCentreIsFar) {
  sky.faults[1].late = 300ms;
  sky.run_for(8s);
  sky.move_sites(0, 500);
  sky.run_for(30s);
  EXPECT_THAT(unshown(sky, 1, 1s), IsEmpty());
  EXPECT_EQ(sky.changes, 1);
}

TEST_F(ChoiceOfCentre, AHarmlessEditDoesNotWaitForACentreThatIsSecondsLate) {
  sky.faults[1].late = 2500ms;
  sky.run_for(8s);
  sky.move_sites(0, 10);
  sky.run_for(10s);
  EXPECT_THAT(unshown(sky, 0, 9s), IsEmpty());
  EXPECT_EQ(sky.changes, 0);
}

// En route they never report the same reply, so nothing measures the skew.
TEST_F(ChoiceOfCentre, AStandbyWhoseTimeIsSecondsOffDisputesNothing) {
  sky.aircraft = {{true, 1, 01001, 9000, 60'000, 0, 250}, {true, 2, 01002, 9000, -60'000, 0, 250}};
  sky.faults[1].skew = 4s;
  sky.run_for(40s);
  EXPECT_THAT(unshown(sky, 0, 1s), IsEmpty());
}

TEST_F(ChoiceOfCentre, ABlindCentreIsLeftThoughTheOtherContradictsSpoofedAdsb) {
  spoof();
  sky.run_for(8s);
  blind(0);
  sky.run_for(15s);
  EXPECT_THAT(unshown(sky, 1, 1s), IsEmpty());
  sky.start_feed({});
  sky.run_for(10s);
  EXPECT_THAT(unshown(sky, 1, 25s), IsEmpty());
}

TEST_F(ChoiceOfCentre, AStallDoesNotHandThePictureToABlindCentre) {
  spoof();
  blind(1);
  sky.run_for(8s);
  stall(0);
  sky.run_for(10s);
  EXPECT_THAT(unshown(sky, 0, 1s), IsEmpty());
}

TEST_F(ChoiceOfCentre, ASurvivorWithAHarmlessEditServesUnderSpoofing) {
  sky.run_for(5s);
  sky.move_sites(1, 1);
  sky.faults[1].contradicts_adsb = true;
  sky.run_for(25s);
  sky.faults[0].is_dead = true;
  sky.run_for(10s);
  EXPECT_THAT(unshown(sky, 1, 1s), IsEmpty());
}

TEST_F(ChoiceOfCentre, TwoAircraftAreEnoughToKeepAWrongCentreOut) {
  sky.aircraft = {sky.aircraft[1], sky.aircraft[2]};
  sky.run_for(8s);
  sky.move_sites(0, 500);
  sky.run_for(15s);
  stall(1);
  sky.run_for(30s);
  EXPECT_THAT(unshown(sky, 1, 1s), IsEmpty());
  sky.faults[1].is_dead = true;
  sky.run_for(15s);
  EXPECT_EQ(fitness(), Fitness::kUnfit);
}

TEST_F(ChoiceOfCentre, AWrongCentreStaysOutWhereTheOtherGoesBlindAndMakesUpForNothing) {
  sky.run_for(8s);
  sky.move_sites(1, 500);
  sky.run_for(8s);
  sky.faults[0].cut = TestSky::stations(1, 10);
  sky.run_for(20s);
  blind(0);
  sky.run_for(10s);
  EXPECT_EQ(fitness(), Fitness::kUnfit);
}

TEST_F(ChoiceOfCentre, NoEditOfEitherCentreExcusesASlipThatStays) {
  spoof();
  sky.run_for(8s);
  sky.move_sites(0, 500);
  sky.run_for(8s);
  sky.move_sites(1, 1);
  sky.run_for(8s);
  EXPECT_THAT(unshown(sky, 1, 1s), IsEmpty());
  sky.faults[1].is_dead = true;
  sky.move_sites(0, 501);
  sky.run_for(8s);
}

TEST_F(ChoiceOfCentre, ASlipIsBlamedThoughTheOtherCentreHasMovedASilentStation) {
  sky.faults[0].cut = sky.faults[1].cut = {8};
  sky.run_for(8s);
  sky.move_stations(1, {8}, 30);
  sky.run_for(8s);
  sky.move_sites(0, 500);
  sky.run_for(10s);
  EXPECT_THAT(unshown(sky, 1, 8s), IsEmpty());
}

TEST_F(ChoiceOfCentre, ASlipIsBlamedThoughAStationFailedDuringAnEarlierDispute) {
  sky.run_for(8s);
  sky.move_sites(0, 500);
  sky.run_for(8s);
  sky.faults[0].cut = sky.faults[1].cut = {8};
  sky.run_for(3s);
  sky.move_sites(0, 1);
  sky.run_for(25s);
  sky.move_sites(1, 500);
  sky.run_for(10s);
  EXPECT_THAT(unshown(sky, 0, 45s), IsEmpty());
}

TEST_F(ChoiceOfCentre, ASmallEditDoesNotTakeTheBlameForASlipThatIsUntried) {
  sky.faults[0].cut = sky.faults[1].cut = TestSky::stations(1, 10);
  sky.run_for(5s);
  sky.move_stations(0, TestSky::stations(1, 10), 500);
  sky.run_for(5s);
  sky.move_stations(1, {13}, 1);
  sky.run_for(5s);
  sky.faults = {TestSky::Faults{.north_m = 500, .errs_in_east = false}, {}};
  sky.run_for(10s);
  EXPECT_EQ(sky.status.verdict.value().fitness_among({1, 2, 3, 4, 5}), Fitness::kUnfit);
}

// journal/bugs/both-centres-edited-unseen.md
TEST(KnownBug, NeitherCentreIsShownIfBothWereEditedUnseenAndOneSlipped) {
  TestSky sky(1, 15);
  sky.run_for(8s);
  sky.stop_feed();
  sky.move_sites(0, 100);
  sky.move_sites(1, 600);
  sky.run_for(2s);
  sky.start_feed();
  sky.run_for(12s);
  EXPECT_THAT(lines_with(sky, is_wrong), IsEmpty());
  EXPECT_EQ(sky.statuses.back().fitness, Fitness::kUnfit);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(unshown(sky, 0, 15s), IsEmpty()), "unshown");
}

TEST_F(ChoiceOfCentre, ASmallEditOfEachCentreDoesNotEndADispute) {
  sky.run_for(8s);
  sky.move_sites(0, 500);
  sky.run_for(8s);
  blind(1);
  sky.run_for(10s);
  for (const CentreIndex centre : {0, 1, 1, 0}) {
    sky.move_stations(centre, {3}, 1);
    sky.run_for(3s);
  }
  EXPECT_EQ(fitness(), Fitness::kUnfit);
}

TEST_F(ChoiceOfCentre, ADisputeDoesNotSpreadToAnAreaWhereTheOtherGoesBlind) {
  for (std::size_t i = 0; i < sky.aircraft.size(); ++i) {
    sky.aircraft[i].east_m = (i < 9 ? -1 : 1) * (12'000 + std::abs(sky.aircraft[i].east_m));
  }
  sky.run_for(5s);
  sky.move_stations(1, TestSky::stations(1, 10), 500);
  sky.faults[1] = {.north_m = 500, .errs_in_east = false};
  sky.run_for(8s);
  sky.faults[0].cut = TestSky::stations(11, 20);
  sky.run_for(25s);
  const auto is_east = [](const auto& own) { return own.aircraft >= 9 && own.sent > 18s; };
  EXPECT_THAT(unshown(sky, 1, is_east), IsEmpty());
}

class SlipsOfBoth : public ChoiceOfCentre, public ::testing::WithParamInterface<bool> {};

TEST_P(SlipsOfBoth, NeitherIsShownAndTheAreaThatOneHasRightIs) {
  sky.has_adsb = GetParam();
  sky.run_for(8s);
  sky.move_stations(0, TestSky::stations(1, 10), 500);
  sky.faults[0] = {.north_m = 500, .errs_in_east = false};
  sky.run_for(8s);
  sky.move_sites(1, 1000);
  sky.run_for(8s);
  const auto is_due = [](const auto& own) { return !is_wrong(own) && own.sent > 18s; };
  EXPECT_THAT(unshown(sky, 0, is_due), IsEmpty());
  sky.start_feed();
  sky.run_for(5s);
  sky.move_sites(1, 0);
  sky.run_for(12s);
  EXPECT_THAT(unshown(sky, 1, 31s), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutAdsb, SlipsOfBoth, ::testing::Bool());

TEST_F(ChoiceOfCentre, AdsbChoosesInEachAreaBetweenSurveysThatWereAlwaysWrong) {
  sky.has_adsb = true;
  sky.move_stations(0, TestSky::stations(1, 10), 500);
  sky.move_stations(1, TestSky::stations(11, 20), 500);
  sky.faults = {TestSky::Faults{.north_m = 500, .errs_in_east = false},
                {.north_m = 500, .errs_in_west = false}};
  sky.start_feed({});
  sky.run_for(15s);
  for (const CentreIndex centre : {0, 1}) {
    EXPECT_THAT(
        unshown(sky, centre, [](const auto& own) { return !is_wrong(own) && own.sent > 2s; }),
        IsEmpty());
  }
}

TEST_F(ChoiceOfCentre, ASlipOfADegreeIsKeptOutToo) {
  sky.run_for(8s);
  sky.move_sites(0, 111'000);
  sky.run_for(8s);
  sky.faults[1].is_dead = true;
  sky.run_for(8s);
  EXPECT_EQ(fitness(), Fitness::kUnfit);
}

TEST_F(ChoiceOfCentre, ACentreThatWasWrongWithTheSameSitesStaysOutUntilAdsbBearsItOut) {
  sky.has_adsb = true;
  sky.faults[0].north_m = 500;
  sky.run_for(8s);
  sky.faults[1].is_dead = true;
  sky.run_for(5s);
  sky.start_feed();
  sky.run_for(5s);
  sky.faults[0].north_m = 0;
  sky.run_for(12s);
  EXPECT_THAT(unshown(sky, 0, 22s), IsEmpty());
  EXPECT_EQ(fitness(), Fitness::kDegraded);
}

TEST(ChoiceOfCentreAlone, TheTargetsOfAWrongSurvivorHideNoneOfTheCentreThatReturns) {
  TestSky sky(1, 45);
  sky.run_for(5s);
  sky.faults[1].is_dead = true;
  sky.move_sites(0, 400);
  sky.run_for(17s);
  sky.faults[1].is_dead = false;
  sky.run_for(15s);
  EXPECT_THAT(unshown(sky, 1, 23s), IsEmpty());
}

TEST_F(ChoiceOfCentre, ACentreThatReturnsHidesNothingOfTheTimeThatItWasAway) {
  sky.faults = {TestSky::Faults{.late = 600ms}, {.is_dead = true}};
  sky.run_for(10'500ms);
  sky.faults[1].is_dead = false;
  sky.faults[1].doubts = {0, 3, 6, 9};  // It has yet to find them.
  sky.run_for(3s);
  EXPECT_THAT(unshown(sky, 0, [](const auto& own) { return own.sent > 2s && own.sent < 10'450ms; }),
              IsEmpty());
}

TEST_F(ChoiceOfCentre, APictureThatIsWithheldIsUnfit) {
  found_the_first_off_by(200);
  sky.run_for(10s);
  EXPECT_THAT(sky.lines, IsEmpty());
  EXPECT_EQ(fitness(), Fitness::kUnfit);
}

TEST_F(ChoiceOfCentre, AnAreaThatIsWithheldIsUnfitAndTheRestIsShown) {
  for (std::size_t i = 0; i < sky.aircraft.size(); ++i) {
    sky.aircraft[i].east_m = (i < 9 ? -1 : 1) * (5000 + std::abs(sky.aircraft[i].east_m));
  }
  sky.faults[0].errs_in_east = false;
  found_the_first_off_by(500);
  sky.run_for(10s);
  const auto is_east = [](const auto& own) { return own.aircraft >= 9 && own.sent > 1s; };
  EXPECT_THAT(unshown(sky, 1, is_east), IsEmpty());
  EXPECT_EQ(sky.status.verdict.value().fitness_among({1, 2, 3, 4, 5}), Fitness::kUnfit);
  EXPECT_EQ(sky.status.verdict.value().fitness_among({11, 12, 13, 14, 15}), Fitness::kDegraded);
}

TEST_F(ChoiceOfCentre, AnAreaWhoseOnlyAircraftIsWithheldIsUnfit) {
  for (std::size_t i = 0; i < sky.aircraft.size(); ++i) {
    sky.aircraft[i].east_m = (i == 1 ? -1 : 1) * (5000 + std::abs(sky.aircraft[i].east_m));
  }
  sky.faults[0].errs_in_east = false;
  found_the_first_off_by(500);
  sky.run_for(15s);
  EXPECT_EQ(sky.status.verdict.value().fitness_among({1, 2, 3, 4, 5}), Fitness::kUnfit);
  EXPECT_NE(sky.status.verdict.value().fitness_among({11, 12, 13, 14, 15}), Fitness::kUnfit);
}

TEST_F(ChoiceOfCentre, AdsbChoosesBetweenSurveysThatBothCallItSound) {
  sky.has_adsb = true;
  found_the_first_off_by(200);
  sky.run_for(10s);
  EXPECT_THAT(unshown(sky, 1, 1s), IsEmpty());
  EXPECT_EQ(fitness(), Fitness::kDegraded);
}

}  // namespace
}  // namespace wam::feed::joining
