#include "engine/mode_ac/tracking/code_filter.h"

#include <gtest/gtest.h>

namespace wam::engine {
namespace {

constexpr double kSure = 0.998;

Code at_ft(std::int32_t feet) { return gillham_code(feet).value(); }

class CodeFilterTest : public testing::Test {
 protected:
  void passes(int count, std::initializer_list<Code> codes, float garbling_chance = 1e-3F) {
    for (int pass = 0; pass < count; ++pass) {
      time = time + 700ms;
      for (const Code code : codes) {
        time = time + 4ms;
        filter.update({.code = code, .intact = 6, .garbling_chance = garbling_chance}, time);
      }
    }
  }
  void timing_says(double feet, double sigma_m) {
    filter.set_timed_altitude({feet * kMetresPerFoot, sigma_m});
  }
  static std::optional<Code> sure(const std::optional<CodeFilter::Estimate>& estimate) {
    return estimate && estimate->probability > kSure ? std::optional(estimate->heard.code)
                                                     : std::nullopt;
  }
  [[nodiscard]] std::optional<Code> squawk() const { return sure(filter.squawk()); }
  [[nodiscard]] std::optional<Code> altitude() const { return sure(filter.altitude()); }

  CodeFilter filter;
  WallTime time{1'800'000'000'000'000'000};
};

TEST_F(CodeFilterTest, ACodeThatIsNoAltitudeIsTheSquawkAndTheOtherTheAltitude) {
  passes(3, {02451, at_ft(9500)});
  EXPECT_EQ(squawk(), 02451);
  EXPECT_EQ(altitude(), at_ft(9500));
}

// 4,200 ft is 1,200 ft with two more pulses.
TEST_F(CodeFilterTest, OneCleanReadingOfAPartOfTheAltitudeOverturnsIt) {
  passes(10, {02451, at_ft(4200)});
  ASSERT_EQ(altitude(), at_ft(4200));
  passes(1, {at_ft(1200)});
  EXPECT_EQ(filter.likeliest_altitude(), at_ft(1200));
}

TEST_F(CodeFilterTest, TwoSteadyCodesThatBothFitStayInDoubtUntilOneSteps) {
  timing_says(5500, 400);
  passes(20, {at_ft(5200), at_ft(6000)});
  EXPECT_EQ(squawk(), std::nullopt);
  EXPECT_EQ(altitude(), std::nullopt);
  passes(2, {at_ft(5200), at_ft(6100)});
  passes(2, {at_ft(5200), at_ft(6200)});
  EXPECT_EQ(squawk(), at_ft(5200));
  EXPECT_EQ(altitude(), at_ft(6200));
}

TEST_F(CodeFilterTest, TheTimingTellsWhichOfTwoSteadyCodesIsTheAltitude) {
  timing_says(6000, 100);
  passes(3, {at_ft(35000), at_ft(6000)});
  EXPECT_EQ(squawk(), at_ft(35000));
  EXPECT_EQ(altitude(), at_ft(6000));
}

TEST_F(CodeFilterTest, AnAltitudeThatLacksAPulseIsNotTheSquawk) {
  constexpr Code kC2 = 020;
  for (const std::int32_t from_ft : {4800, 5000}) {
    filter = {};
    for (std::int32_t feet = from_ft; feet < 5700; feet += 100) {
      for (int pass = 0; pass < 8; ++pass) {
        passes(1, {04321, static_cast<Code>(at_ft(feet) & ~kC2)});
        EXPECT_EQ(squawk().value_or(04321), 04321) << from_ft << " " << feet;
      }
    }
    EXPECT_EQ(squawk(), 04321);
  }
}

TEST_F(CodeFilterTest, ANewSquawkThatThePulsesOfTheOldOneHoldIsShown) {
  for (const auto& [from, to, within] : {std::tuple<Code, Code, int>{07700, 07600, 6},
                                         {07701, 07700, 6},
                                         {07013, 07000, 6},
                                         {01235, 01200, 6}}) {
    filter = {};
    passes(20, {from});
    ASSERT_EQ(squawk(), from);
    passes(within, {to});
    EXPECT_EQ(squawk(), to);
  }
}

TEST_F(CodeFilterTest, ALoneAltitudeNeverBecomesTheSquawkAsWell) {
  timing_says(5000, 100);
  passes(200, {at_ft(5000)});
  EXPECT_EQ(squawk(), std::nullopt);
}

TEST_F(CodeFilterTest, ASiteMonitorsFalseAltitudeIsNeitherItsSquawkNorItsAltitude) {
  timing_says(300, 100);
  passes(20, {07777, at_ft(60000)});
  EXPECT_EQ(squawk(), 07777);
  EXPECT_EQ(altitude(), std::nullopt);
}

TEST_F(CodeFilterTest, OnlyAClimbTellsWhichOfTwoFalseAltitudesIsTheSquawk) {
  timing_says(38'000, 60);
  passes(10, {at_ft(27'400), at_ft(44'000)});
  EXPECT_TRUE(filter.may_be_swapped());
  for (std::int32_t feet = 44'100; feet <= 44'300; feet += 100) {
    passes(3, {at_ft(27'400), at_ft(feet)});
  }
  EXPECT_FALSE(filter.may_be_swapped());
  EXPECT_EQ(squawk(), at_ft(27'400));
}

TEST_F(CodeFilterTest, ASquawkMayBeTheAltitudeIfOnlyItFitsTheTiming) {
  timing_says(60000, 300);
  for (std::int32_t feet = 60000; feet <= 60500; feet += 100) {
    passes(5, {at_ft(8000), at_ft(feet)});
  }
  EXPECT_FALSE(filter.may_be_swapped());
  timing_says(8000, 100);
  ASSERT_EQ(filter.likeliest_squawk(), at_ft(8000));
  EXPECT_TRUE(filter.may_be_swapped());
}

// 4,900 ft is 5,000 ft with one more pulse, so it is easier to explain if that is the squawk.
// A far aircraft at 34,000 ft, whose track began at the height that its squawk reads as.
TEST_F(CodeFilterTest, AVagueTimedHeightDoesNotTellWhichOfTwoCodesIsTheAltitude) {
  timing_says(10'900, 1270);
  passes(10, {at_ft(7000), at_ft(34'000)});
  EXPECT_TRUE(filter.may_be_swapped());
  timing_says(33'000, 400);
  EXPECT_FALSE(filter.may_be_swapped());
}

TEST_F(CodeFilterTest, GarbledRepliesDoNotTellWhichOfTwoCodesIsTheAltitude) {
  timing_says(5200, 400);
  for (int round = 0; round < 4; ++round) {
    passes(3, {at_ft(5500), at_ft(5000)}, 0.1F);
    passes(1, {at_ft(5500), at_ft(4900)}, 0.1F);
    EXPECT_TRUE(filter.may_be_swapped());
  }
  for (std::int32_t feet = 5600; feet <= 5800; feet += 100) {
    passes(3, {at_ft(feet), at_ft(5000)});
  }
  EXPECT_FALSE(filter.may_be_swapped());
  EXPECT_EQ(squawk(), at_ft(5000));
}

TEST_F(CodeFilterTest, BareFramingPulsesAreNoSquawk) {
  passes(3, {0, 04321});
  EXPECT_EQ(squawk(), 04321);
  EXPECT_EQ(altitude(), std::nullopt);
}

TEST_F(CodeFilterTest, ANewSquawkIsBelievedWithinAFewPasses) {
  passes(10, {07000, at_ft(3000)});
  passes(4, {02451, at_ft(3000)});
  EXPECT_EQ(squawk(), 02451);
}

// In a holding stack, a track takes the Mode C replies of the aircraft above it.
TEST_F(CodeFilterTest, ANewSquawkThatReadsAsANearbyAltitudeStaysInDoubt) {
  timing_says(5500, 400);
  passes(10, {07000, at_ft(5000)});
  passes(6, {at_ft(6100), at_ft(5000)});
  EXPECT_TRUE(filter.may_be_swapped());
}

TEST_F(CodeFilterTest, ASquawkThatKeepsGainingTheSamePulseIsNotTakenForANewOne) {
  passes(10, {01200, at_ft(2000)}, 0.1F);
  for (int round = 0; round < 10; ++round) {
    passes(3, {07200, at_ft(2000)}, 0.1F);
    EXPECT_EQ(filter.squawk().value().heard.code, 01200);
    passes(1, {01200, at_ft(2000)}, 0.1F);
  }
}

TEST_F(CodeFilterTest, ACodeThatANeighbourMayHaveMadeIsNotBelievedForBeingRepeated) {
  for (int pass = 0; pass < 20; ++pass) {
    passes(1, {at_ft(2000)}, 0.1F);
    filter.update({.code = 07376,
                   .intact = 8,
                   .garbling_chance = 0.1F,
                   .overlaps = {{06132, Mode::kA, 0.9F}}},
                  time);
    EXPECT_EQ(squawk(), std::nullopt);
  }
  passes(4, {05344, at_ft(2000)});
  EXPECT_EQ(squawk(), 05344);
}

TEST_F(CodeFilterTest, ASquawkThatLosesPulsesWasGarbledAllAlong) {
  passes(20, {07376, at_ft(2000)});
  passes(1, {05344, at_ft(2000)});
  EXPECT_EQ(squawk(), std::nullopt);
}

TEST_F(CodeFilterTest, ADoubtedSquawkIsSureAgainOnceItIsHeardAgain) {
  passes(10, {02451, at_ft(2000)});
  filter.doubt_squawk(0.05);
  EXPECT_EQ(squawk(), std::nullopt);
  passes(1, {02451, at_ft(2000)});
  EXPECT_EQ(squawk(), 02451);
}

TEST_F(CodeFilterTest, OneMirrorImageDoesNotUndoWhatTheTimingHasRuledOut) {
  timing_says(2500, 100);
  for (const TimingSays says : {TimingSays::kNoAltitude, TimingSays::kNoAltitude,
                                TimingSays::kNoAltitude, TimingSays::kMirror}) {
    passes(1, {at_ft(2500)});
    filter.update({.code = at_ft(10'400), .intact = 6, .timing = says}, time);
  }
  EXPECT_EQ(altitude(), at_ft(2500));
}

TEST_F(CodeFilterTest, ATimedHeightUnderTheSeaDoesNotTellWhichCodeIsTheAltitude) {
  timing_says(-1200, 100);
  passes(10, {at_ft(5000), at_ft(-700)});
  ASSERT_EQ(filter.likeliest_altitude(), at_ft(-700));
  EXPECT_TRUE(filter.may_be_swapped());
}

TEST_F(CodeFilterTest, StepsThatNoTwoStationsReadDoNotTellEither) {
  timing_says(6500, 200);
  passes(5, {at_ft(6000), at_ft(6400)});
  for (const std::int32_t feet : {6500, 6500, 6500, 6600, 6600, 6600}) {
    passes(1, {at_ft(6000)});
    filter.update({.code = at_ft(feet), .variants = 6, .garbling_chance = 0.03F}, time);
  }
  ASSERT_EQ(filter.likeliest_altitude(), at_ft(6600));
  EXPECT_TRUE(filter.may_be_swapped());
}

TEST_F(CodeFilterTest, AClimbThatIsThoughtOfOneAltitudeIsNotHeldAgainstTheOther) {
  timing_says(8500, 150);
  passes(3, {at_ft(8000), at_ft(8600)});
  ASSERT_EQ(filter.likeliest_altitude(), at_ft(8600));
  filter.set_climb(200);
  passes(1, {at_ft(8000), at_ft(8600)});
  // It is 8,600 ft that has failed to climb.
  EXPECT_EQ(filter.likeliest_altitude(), at_ft(8000));
}

TEST_F(CodeFilterTest, AnAltitudeMayClimbThroughTheSquawksCode) {
  timing_says(4000, 150);
  for (std::int32_t feet = 3000; feet <= 5000; feet += 100) {
    passes(3, {at_ft(4000), at_ft(feet)});
  }
  EXPECT_EQ(squawk(), at_ft(4000));
  EXPECT_EQ(altitude(), at_ft(5000));
}

}  // namespace
}  // namespace wam::engine
