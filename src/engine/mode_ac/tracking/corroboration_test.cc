#include "engine/mode_ac/tracking/corroboration.h"

#include <gtest/gtest.h>

namespace wam::engine {
namespace {

constexpr WallTime kStart{1'800'000'000'000'000'000};
constexpr Code kSquawk = 03474;

TEST(CorroborationTest, OneRadarsPassesDoNotBearACodeOutButASecondRadarDoes) {
  Corroboration codes;
  WallTime time = kStart;
  for (int pass = 0; pass < 10; ++pass) {
    time = time + 4700ms;
    codes.note({.code = kSquawk, .intact = 3}, time, false, {kSquawk});
    codes.note({.code = kSquawk, .intact = 3}, time + 8ms, false, {kSquawk});
  }
  EXPECT_FALSE(codes.bears_out(kSquawk, kStart));
  codes.note({.code = kSquawk, .intact = 0}, time + 1s, false, {kSquawk});
  EXPECT_FALSE(codes.bears_out(kSquawk, kStart));
  codes.note({.code = kSquawk, .intact = 1}, time + 2s, false, {kSquawk});
  EXPECT_TRUE(codes.bears_out(kSquawk, kStart));
}

TEST(CorroborationTest, PulsesThatReceptionsOnlyHaveInCommonDoNotRenewASquawk) {
  Corroboration codes;
  codes.note({.code = 07600, .intact = 6}, kStart + 1s, true, {07600});
  codes.note({.code = 07600, .intact = 0, .variants = 5}, kStart + 20s, false, {07600});
  EXPECT_TRUE(codes.bears_out(07600, kStart));
  EXPECT_FALSE(codes.bears_out(07600, kStart + 12s));
}

TEST(CorroborationTest, ACodeThatWasReadWithAPulseLessNeedsACleanReplyAndTime) {
  Corroboration codes;
  codes.note({.code = kSquawk, .intact = 2}, kStart, false, {kSquawk});
  codes.note({.code = kSquawk, .intact = 2}, kStart + 1s, false, {kSquawk});
  ASSERT_TRUE(codes.bears_out(kSquawk, kStart));
  codes.note({.code = 03074, .intact = 1}, kStart + 2s, false, {kSquawk});
  EXPECT_FALSE(codes.bears_out(kSquawk, kStart));
  codes.note({.code = kSquawk, .intact = 6}, kStart + 3s, true, {kSquawk});
  EXPECT_FALSE(codes.bears_out(kSquawk, kStart));
  codes.note({.code = kSquawk, .intact = 2}, kStart + 23s, false, {kSquawk});
  EXPECT_TRUE(codes.bears_out(kSquawk, kStart));
}

TEST(CorroborationTest, ACommonSquawkThatStrayReceptionsBringGivesWayToTheCodeThatMostRead) {
  constexpr Code kCommon = 07000;
  Corroboration codes;
  codes.note({.code = kCommon, .intact = 5}, kStart, true, {kCommon});
  codes.note({.code = 07246, .intact = 5}, kStart + 1s, true, {kCommon});
  EXPECT_FALSE(codes.has_rival(kCommon, kStart + 1s));
  for (Duration since = 2s; since <= 12s; since += 1s) {
    codes.note({.code = 07246, .intact = 5}, kStart + since, true, {kCommon});
  }
  codes.note({.code = kCommon, .intact = 1}, kStart + 12s, false, {kCommon});
  EXPECT_TRUE(codes.has_rival(kCommon, kStart + 12s));
}

Corroboration after_ten_clean_replies(Code code, const OwnCodes& own) {
  Corroboration codes;
  for (Duration since = 0s; since < 10s; since += 1s) {
    codes.note({.code = code, .intact = 12}, kStart + since, true, own);
  }
  return codes;
}

TEST(CorroborationTest, FragmentsWithMorePulsesShowAWingmanOnlyIfTheyKeepComing) {
  constexpr OwnCodes kOwn{07000};
  const CodeReading fragment{.code = 07700, .intact = 5, .is_fragment = true};
  Corroboration codes = after_ten_clean_replies(07000, kOwn);
  codes.note(fragment, kStart + 10s, true, kOwn);
  codes.note(fragment, kStart + 11s, true, kOwn);
  EXPECT_FALSE(codes.has_rival(07000, kStart + 11s));
  EXPECT_EQ(codes.emergency(kStart + 11s, kOwn), std::nullopt);
  for (Duration since = 12s; since <= 15s; since += 1s) {
    codes.note(fragment, kStart + since, true, kOwn);
  }
  EXPECT_TRUE(codes.has_rival(07000, kStart + 15s));
  EXPECT_EQ(codes.emergency(kStart + 15s, kOwn), 07700);
}

TEST(CorroborationTest, AFragmentOfItsOwnAltitudeIsNoStrangersSquawk) {
  const OwnCodes own{kSquawk, gillham_code(8000)};
  for (const bool is_fragment : {false, true}) {
    Corroboration codes = after_ten_clean_replies(own.altitude.value(), own);
    codes.note({.code = kSquawk, .intact = 12}, kStart + 10s, true, own);
    codes.note(Aside{static_cast<Code>(own.altitude.value() | 01101), 5, true, is_fragment},
               kStart + 10s, own);
    EXPECT_EQ(codes.has_rival(kSquawk, kStart + 10s), !is_fragment);
  }
}

TEST(CorroborationTest, BesideAWingmanAnEmergencyStandsOnlyInThePassThatReadIt) {
  const OwnCodes own{07700, gillham_code(7000)};
  Corroboration codes;
  codes.note({.code = 07700, .intact = 5}, kStart, true, own);
  EXPECT_FALSE(codes.has_rival(07700, kStart + 1s));
  codes.note(Aside{kSquawk, 5, true}, kStart + 1s, own);
  EXPECT_TRUE(codes.has_rival(07700, kStart + 1s));
  codes.note({.code = 07700, .intact = 5}, kStart + 2s, true, own);
  EXPECT_FALSE(codes.has_rival(07700, kStart + 2008ms));
}

// Garbling only adds pulses, so these cannot be the squawk, however few stations read each.
TEST(CorroborationTest, AThirdCodeInATracksOwnRepliesIsARival) {
  const OwnCodes own{07000, gillham_code(7000)};
  Corroboration codes;
  codes.note({.code = 07000, .intact = 5}, kStart, true, own);
  for (Duration since = 1s; since <= 3s; since += 1s) {
    EXPECT_FALSE(codes.has_rival(07000, kStart + since));
    codes.note({.code = 01034, .intact = 1}, kStart + since, false, own);
  }
  EXPECT_TRUE(codes.has_rival(07000, kStart + 4s));
}

TEST(CorroborationTest, ACleanReplyOfItsOwnWithAPartOfTheAltitudeIsARivalAtAnyLevel) {
  Corroboration codes;
  codes.note({.code = gillham_code(8000).value(), .intact = 8}, kStart, true,
             {kSquawk, gillham_code(9500)});
  EXPECT_TRUE(codes.has_rival_level({}, kStart + 1s));
}

TEST(CorroborationTest, ASumThatEveryStationReadsUnderTwoRadarsShowsAWingman) {
  const OwnCodes own{06146, gillham_code(4000)};
  Corroboration codes;
  codes.note({.code = 06146, .intact = 6}, kStart, true, own);
  for (const Duration since : {1s, 6s, 7s}) {
    EXPECT_FALSE(codes.has_rival(06146, kStart + since));
    codes.note({.code = 06147, .intact = 6}, kStart + since, true, own);
  }
  EXPECT_TRUE(codes.has_rival(06146, kStart + 8s));
}

TEST(CorroborationTest, APartOfTheAltitudeIsARivalOnlyWithinALevel) {
  const OwnCodes own{kSquawk, gillham_code(8000)};
  Corroboration codes;
  ASSERT_TRUE(is_part_of(own.altitude.value(), gillham_code(7000).value()));
  codes.note(Aside{gillham_code(7000).value(), 6}, kStart, own);
  EXPECT_FALSE(codes.has_rival_level(own, kStart + 1s));
  codes.note(Aside{gillham_code(9000).value(), 6}, kStart, {kSquawk, gillham_code(9500)});
  EXPECT_TRUE(codes.has_rival_level(own, kStart + 1s));
}

TEST(CorroborationTest, TheSquawkOutlastsAnyNumberOfOtherCodes) {
  Corroboration codes;
  codes.note({.code = kSquawk, .intact = 6}, kStart, true, {});
  for (Code other = 04001; other < 04024; ++other) {
    codes.note({.code = other, .intact = 1}, kStart + (other - 04000) * 1s, false, {kSquawk});
    EXPECT_FALSE(codes.bears_out(other, kStart));
  }
  EXPECT_TRUE(codes.bears_out(kSquawk, kStart));
}

TEST(CorroborationTest, AStepInAltitudeIsInDoubtOnlyBesideAWingman) {
  for (const bool has_wingman : {false, true}) {
    Corroboration codes;
    OwnCodes own{kSquawk, gillham_code(25'300)};
    codes.note({.code = own.altitude.value(), .intact = 8}, kStart, true, own);
    if (has_wingman) {
      codes.note(Aside{kSquawk + 1, 8, true}, kStart + 11s, own);
    }
    EXPECT_FALSE(codes.has_rival_level(own, kStart + 11s));
    own.altitude = gillham_code(25'400);
    codes.note({.code = own.altitude.value(), .intact = 8}, kStart + 12s, true, own);
    EXPECT_EQ(codes.has_rival_level(own, kStart + 12s), has_wingman);
  }
}

TEST(CorroborationTest, AnAltitudeIsInDoubtOnceAllStationsReadItsSumWithANearOne) {
  Corroboration codes;
  const OwnCodes own{kSquawk, gillham_code(21'100)};
  const auto sum = static_cast<Code>(own.altitude.value() | gillham_code(20'900).value());
  codes.note({.code = sum, .intact = 3, .variants = 4}, kStart, false, own);
  EXPECT_FALSE(codes.has_rival_level(own, kStart));
  codes.note({.code = sum, .intact = 8}, kStart + 1s, true, own);
  EXPECT_TRUE(codes.has_rival_level(own, kStart + 2s));
}

// 2,400 and 2,600 ft read as 0170 together.
TEST(CorroborationTest, TheSumOfTwoNearAltitudesIsNotTakenForASquawk) {
  for (const std::int32_t feet : {2400, 9000}) {
    Corroboration codes;
    codes.note({.code = 00170, .intact = 8}, kStart, true, {00170, gillham_code(feet)});
    EXPECT_EQ(codes.has_rival(00170, kStart + 1s), feet == 2400);
  }
  Corroboration codes;
  for (const Duration since : {0s, 1s}) {
    codes.note({.code = 00170, .intact = 8}, kStart + since, true, {00170});
    EXPECT_EQ(codes.has_rival(00170, kStart + since), since > 0s);
  }
}

TEST(CorroborationTest, APartOfTheSquawkOutlivesTheTrackThatHeardIt) {
  Corroboration given;
  given.note({.code = 05054, .intact = 12}, kStart, true, {05054});
  Corroboration overheard;
  overheard.note(Aside{05054, 12}, kStart, {05055});
  for (const Corroboration& merged : {given, overheard}) {
    Corroboration codes;
    codes.note({.code = 05055, .intact = 9}, kStart + 2s, true, {05055});
    codes.take_parts(merged, kStart + 2s, {05055});
    EXPECT_TRUE(codes.has_rival(05055, kStart + 3s));
    EXPECT_FALSE(codes.has_rival(05055, kStart + 21s));
  }
}

TEST(CorroborationTest, TracksThatMergeAtDifferentLevelsLeaveTheAltitudeInDoubt) {
  const OwnCodes own{kSquawk, gillham_code(1300)};
  for (const std::int32_t feet : {300, 1100}) {
    Corroboration codes;
    codes.note_merged_level(gillham_code(feet).value(), kStart, own);
    EXPECT_EQ(codes.has_rival_level(own, kStart + 10s), feet == 300);
  }
}

// An aircraft at 6,000 ft squawks 4640, which reads as 5,700 ft.
TEST(CorroborationTest, WithNoSquawkAnIllegibleReplyAtANearLevelLeavesTheAltitudeInDoubt) {
  for (const OwnCodes& own : {OwnCodes{{}, 04640}, OwnCodes{kSquawk, 04640}}) {
    Corroboration codes;
    codes.note({.code = 04660, .intact = 0, .variants = 7}, kStart, false, own);
    EXPECT_FALSE(codes.has_rival_level(own, kStart + 1s));
    codes.note({.code = gillham_code(6000).value(), .intact = 0, .variants = 7}, kStart + 1s, false,
               own);
    EXPECT_EQ(codes.has_rival_level(own, kStart + 6s), !own.squawk);
  }
}

// 3626 reads as 80,000 ft.
TEST(CorroborationTest, APartOfTheSquawkCountsBeforeTheAltitudeIsKnownIfItCannotBeThat) {
  for (const TimingSays timing : {TimingSays::kNothing, TimingSays::kNoAltitude}) {
    Corroboration codes;
    codes.note({.code = 03627, .intact = 8}, kStart, true, {03627});
    codes.note({.code = 03626, .intact = 5, .timing = timing}, kStart + 1s, true, {03627});
    codes.note({.code = 03627, .intact = 8}, kStart + 2s, true, {03627});
    EXPECT_EQ(codes.bears_out(03627, kStart), timing == TimingSays::kNothing);
  }
}

// A formation at 9,600 ft squawks 6630 and 6631, and the first reads as 8,100 ft.
TEST(CorroborationTest, AnAltitudeThatIsAPartOfTheSquawkIsInDoubtOnceAnotherFitsToo) {
  for (const Code squawk : std::array<Code, 2>{06631, 01234}) {
    const OwnCodes own{squawk, 06630};
    Corroboration codes;
    codes.note({.code = gillham_code(9600).value(), .intact = 12}, kStart, true, own);
    EXPECT_EQ(codes.has_rival_level(own, kStart + 5s), squawk == 06631);
  }
}

}  // namespace
}  // namespace wam::engine
