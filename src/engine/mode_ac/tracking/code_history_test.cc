#include "engine/mode_ac/tracking/code_history.h"

#include <gtest/gtest.h>

namespace wam::engine {
namespace {

Code at(std::int32_t altitude_ft) { return gillham_code(altitude_ft).value(); }

class CodeHistoryTest : public testing::Test {
 protected:
  // The timing allows any height, as it does for a low aircraft far from the stations.
  void hear(std::initializer_list<Code> codes, int times = 1) {
    for (int i = 0; i < times; ++i) {
      for (const Code code : codes) {
        now = now + 200ms;
        history.on_plot({.time = now,
                         .code = code,
                         .may_be_altitude = gillham_altitude_ft(code).has_value(),
                         .trust = Trust::kCertain},
                        false);
      }
    }
  }

  CodeHistory history;
  WallTime now{1'800'000'000'000'000'000};
};

TEST_F(CodeHistoryTest, BesideACodeThatIsNoAltitudeTheOtherIsOne) {
  hear({07000, at(3000)}, 2);
  EXPECT_EQ(history.squawk(now), 07000);
  EXPECT_EQ(history.altitude_ft(), 3000);
}

TEST_F(CodeHistoryTest, OfTwoPossibleAltitudesNeitherIsStatedUntilOneClimbs) {
  hear({at(1500), at(3000)}, 5);
  EXPECT_EQ(history.squawk(now), std::nullopt);
  EXPECT_EQ(history.altitude_ft(), std::nullopt);
  hear({at(1500), at(3100), at(1500), at(3200)});
  EXPECT_EQ(history.squawk(now), at(1500));
  EXPECT_EQ(history.altitude_ft(), 3200);
}

TEST_F(CodeHistoryTest, OneCodeAloneIsNeitherWhileTheHeightIsUnknown) {
  hear({at(3000)}, 10);
  EXPECT_EQ(history.squawk(now), std::nullopt);
  EXPECT_EQ(history.altitude_ft(), std::nullopt);
}

TEST_F(CodeHistoryTest, ANeighbourThatKeepsAddingPulsesDoesNotChangeTheSquawk) {
  hear({05641, at(3000)}, 3);
  hear({05641, at(3000), 07743}, 8);
  EXPECT_EQ(history.squawk(now), 05641);
}

TEST_F(CodeHistoryTest, AnEmergencyCodeIsBelievedThoughItOnlyAddsPulses) {
  hear({07000, at(3000)}, 5);
  hear({07700, at(3000)}, 5);
  EXPECT_EQ(history.squawk(now), 07700);
}

TEST_F(CodeHistoryTest, ASquawkIsWithdrawnWhenOnlyAltitudesComeForLong) {
  hear({07000, at(3000)}, 5);
  hear({at(3000)}, 25);
  EXPECT_EQ(history.squawk(now), std::nullopt);
}

TEST_F(CodeHistoryTest, SalvagedPlotsDoNotTurnTheAltitudeIntoTheSquawk) {
  for (int i = 0; i < 20; ++i) {
    now = now + 200ms;
    history.on_plot({.time = now, .code = at(4000), .trust = Trust::kCertain, .sought = true},
                    false);
  }
  EXPECT_EQ(history.squawk(now), std::nullopt);
}

TEST_F(CodeHistoryTest, ALeapThatOnlyAddsPulsesMustBeHeardAgain) {
  ASSERT_TRUE(holds(at(3400), at(3200)));
  hear({07000, at(3200)}, 3);
  EXPECT_EQ(history.altitude_grounds(), CodeHistory::Grounds::kCodes);
  hear({07000, at(3400)});
  EXPECT_EQ(history.altitude_grounds(), CodeHistory::Grounds::kTooWeak);
  hear({07000, at(3400)});
  EXPECT_EQ(history.altitude_grounds(), CodeHistory::Grounds::kCodes);
}

TEST_F(CodeHistoryTest, ALoneSteadyCodeRestsOnTheTiming) {
  for (int i = 0; i < 5; ++i) {
    now = now + 200ms;
    history.on_plot({.time = now, .code = at(5200), .may_be_altitude = true}, true);
  }
  EXPECT_EQ(history.altitude_ft(), 5200);
  EXPECT_EQ(history.altitude_grounds(), CodeHistory::Grounds::kTimingAlone);
}

TEST_F(CodeHistoryTest, OfTwoSquawksThatTakeTurnsNeitherIsStated) {
  hear({07000, at(3000), 00743}, 4);
  EXPECT_EQ(history.unrivalled_squawk(now), std::nullopt);
}

TEST_F(CodeHistoryTest, OfTwoSteadyCodesThatBothFitTheFirstIsNotKeptAsTheAltitude) {
  for (int i = 0; i < 5; ++i) {
    now = now + 200ms;
    history.on_plot({.time = now, .code = at(1100), .may_be_altitude = true}, true);
  }
  hear({at(1100), at(4000)}, 5);
  EXPECT_EQ(history.altitude_ft(), std::nullopt);
  EXPECT_EQ(history.unrivalled_squawk(now), std::nullopt);
}

TEST_F(CodeHistoryTest, AnAltitudeThatDescendsThroughTheSquawksCodeIsNotLeftThere) {
  for (std::int32_t altitude_ft = 13'300; altitude_ft >= 12'300; altitude_ft -= 100) {
    hear({at(12'900), at(altitude_ft)}, 7);
  }
  EXPECT_EQ(history.altitude_ft(), 12'300);
}

TEST_F(CodeHistoryTest, ASquawkJustBelowTheAltitudeIsNotTakenForItsSteps) {
  hear({at(1000), at(1100), at(1200)});
  for (int i = 0; i < 6; ++i) {
    hear({at(1400), at(1200)});
  }
  EXPECT_EQ(history.altitude_ft(), std::nullopt);
  hear({at(1500), at(1200), at(1600), at(1200)});
  EXPECT_EQ(history.altitude_ft(), 1600);
}

TEST_F(CodeHistoryTest, ThePulsesThatGarbledReceptionsShareCarryOnAKnownAltitude) {
  EXPECT_FALSE(history.on_garbled_reply(now, at(3200)));
  hear({07000, at(3200)}, 3);
  EXPECT_FALSE(history.on_garbled_reply(now + 4s, at(3400)));  // It only adds pulses.
  EXPECT_FALSE(history.on_garbled_reply(now + 1s, at(2000)));
  EXPECT_TRUE(history.on_garbled_reply(now + 1s, at(3100)));
  EXPECT_EQ(history.altitude_ft(), 3100);
}

TEST_F(CodeHistoryTest, ANeighboursSquawkIsPassingOnceItsOwnIsReadAgain) {
  hear({02576, at(3000)}, 5);
  hear({02353});
  EXPECT_FALSE(history.is_passing(02353, {.code = 02576, .sought = true}));
  EXPECT_TRUE(history.is_passing(02353, {.code = 02576}));
  hear({02353}, 2);
  EXPECT_FALSE(history.is_passing(02353, {.code = 02576}));
}

TEST_F(CodeHistoryTest, AChangedSquawkIsStatedOnceHeardTwice) {
  hear({07000, at(3000)}, 5);
  hear({00743, at(3000)}, 2);
  EXPECT_EQ(history.unrivalled_squawk(now), 00743);
}

}  // namespace
}  // namespace wam::engine
