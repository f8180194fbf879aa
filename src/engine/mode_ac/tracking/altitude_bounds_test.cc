#include "engine/mode_ac/tracking/altitude_bounds.h"

#include <gtest/gtest.h>

namespace wam::engine {
namespace {

constexpr WallTime kStart{1'800'000'000'000'000'000};
constexpr double kUsualFtPerS = 60;

CodeReading read_by(std::uint8_t stations, std::int32_t feet) {
  return {.code = gillham_code(feet).value(), .intact = stations};
}

TEST(AltitudeBounds, AClimbThatIsSteeperThanUsualMayGoOn) {
  AltitudeBounds bounds;
  for (int second = 0; second <= 3; ++second) {
    bounds.hear(read_by(6, 9500 + 200 * second), kStart + second * 1s, kUsualFtPerS);
  }
  EXPECT_EQ(bounds.safe_ft(10'100, kStart + 3s, kUsualFtPerS), 10'100);
  EXPECT_FALSE(bounds.safe_ft(10'100, kStart + 4200ms, kUsualFtPerS));
}

TEST(AltitudeBounds, TwoReceptionsDoNotBearOutALeap) {
  AltitudeBounds bounds;
  bounds.hear(read_by(12, 4000), kStart, kUsualFtPerS);
  bounds.hear(read_by(2, 2300), kStart + 500ms, kUsualFtPerS);
  EXPECT_FALSE(bounds.safe_ft(2300, kStart + 500ms, kUsualFtPerS));
  bounds.hear(read_by(2, 2300), kStart + 1s, kUsualFtPerS);
  EXPECT_EQ(bounds.safe_ft(2300, kStart + 1s, kUsualFtPerS), 2300);
}

// All but the last hold 8,500 ft. That one is a stranger's, and leaves 8,700 ft in common.
TEST(AltitudeBounds, OneStrangersReceptionDoesNotHideADescent) {
  std::vector<Leftover> receptions;
  for (const Code code : std::array<Code, 5>{06666, 07270, 06761, 06363, 06750}) {
    receptions.push_back({.code = code});
  }
  const CodeReading reading = read_code(receptions, 400);
  ASSERT_EQ(reading.code, gillham_code(8700));
  for (const auto& [pass, ft_per_s] : {std::pair{2500ms, 50}, {5000ms, 25}}) {
    AltitudeBounds bounds;
    bounds.hear(read_by(3, 8700), kStart, ft_per_s);
    ASSERT_EQ(bounds.safe_ft(8700, kStart + 2s, ft_per_s), 8700);
    bounds.hear(reading, kStart + pass, ft_per_s);
    EXPECT_FALSE(bounds.safe_ft(8700, kStart + pass + 2s, ft_per_s)) << ft_per_s;
  }
}

// 8,100 ft is 8,000 ft with one more pulse, and a descent from there would soon be 200 ft below it.
TEST(AltitudeBounds, AStepThatOnlyGainsAPulseIsInDoubtWhileMostReceptionsAreGarbled) {
  CodeReading garbled = read_by(2, 8100);
  garbled.variants = 6;
  for (const auto& [pass, ft_per_s] : {std::pair{2500ms, 50}, {5000ms, 25}}) {
    SCOPED_TRACE(ft_per_s);
    AltitudeBounds bounds;
    bounds.hear(read_by(6, 8000), kStart, ft_per_s);
    bounds.hear(garbled, kStart + pass * 2 / 5, ft_per_s);
    bounds.hear(garbled, kStart + pass, ft_per_s);
    EXPECT_FALSE(bounds.safe_ft(8100, kStart + pass + 2500ms, ft_per_s));
    bounds.hear(read_by(6, 8100), kStart + 2 * pass, ft_per_s);
    EXPECT_EQ(bounds.safe_ft(8100, kStart + 2 * pass + 2500ms, ft_per_s), 8100);
  }
}

// From 5,300 ft down, each level reads as its mirror image above while one pulse is added.
TEST(AltitudeBounds, ADescentThatReadsAsAClimbIsNeverStated) {
  AltitudeBounds bounds;
  bounds.hear(read_by(6, 5300), kStart, kUsualFtPerS);
  for (int step = 1; step <= 5; ++step) {
    const auto read = static_cast<Code>(gillham_code(5300 - 100 * step).value() | 00400);
    const std::int32_t read_ft = gillham_altitude_ft(read).value();
    ASSERT_EQ(read_ft, 5200 + 100 * step);
    const WallTime time = kStart + step * 4s;
    bounds.hear({.code = read, .variants = 6}, time, kUsualFtPerS);
    EXPECT_NEAR(bounds.safe_ft(read_ft, time, kUsualFtPerS).value_or(5300 - 100 * step),
                5300 - 100 * step, 200);
  }
}

// From level flight, a pull of 2 g gains 150 ft in 3.06 s.
TEST(AltitudeBounds, ALevelIsCarriedUntilAnUnseenPullCouldHaveLeftIt) {
  AltitudeBounds bounds;
  bounds.hear(read_by(6, 8100), kStart, 25);
  EXPECT_EQ(bounds.safe_ft(8100, kStart + 3s, 25), 8100);
  for (const Duration age : {3100ms, 4000ms, 5000ms}) {
    EXPECT_FALSE(bounds.safe_ft(8100, kStart + age, 25)) << to_ms(age);
  }
}

// 23,300 and 23,500 ft read as 23,400 ft together.
TEST(AltitudeBounds, ACleanReadingMayHaveANeighboursPulse) {
  CodeReading sum = read_by(6, 23'400);
  AltitudeBounds bounds;
  bounds.hear(sum, kStart, kUsualFtPerS);
  ASSERT_TRUE(bounds.safe_ft(23'400, kStart + 2s, kUsualFtPerS));
  sum.overlaps.push_back({gillham_code(23'500).value(), Mode::kC, 0.2F});
  bounds.hear(sum, kStart, kUsualFtPerS);
  EXPECT_FALSE(bounds.safe_ft(23'400, kStart + 2s, kUsualFtPerS));
}

// Every pair of levels 200 to 400 ft apart, either of which the track may have had.
TEST(AltitudeBounds, NoSumWithAWingmansLevelIsStatedOver100FeetOffHoweverLongItLasts) {
  for (std::int32_t feet = 0; feet <= 50'000; feet += 100) {
    for (const std::int32_t apart_ft : {-400, -300, -200, 200, 300, 400}) {
      const std::optional<std::int32_t> sum_ft = gillham_altitude_ft(
          static_cast<Code>(gillham_code(feet).value() | gillham_code(feet + apart_ft).value()));
      AltitudeBounds bounds;
      bounds.hear(read_by(8, feet), kStart, kUsualFtPerS);
      for (Duration since = 4s; sum_ft && since < 60s; since += 4s) {
        bounds.hear(read_by(8, *sum_ft), kStart + since, kUsualFtPerS);
        ASSERT_NEAR(bounds.safe_ft(*sum_ft, kStart + since, kUsualFtPerS).value_or(feet), feet, 100)
            << apart_ft;
      }
    }
  }
}

TEST(AltitudeBounds, ADescentIsStatedAgainAtItsNextLevelAndAtEveryCruisingLevel) {
  for (std::int32_t feet = 0; feet <= 50'000; feet += 500) {
    for (std::int32_t step_ft = -400; step_ft <= 400; step_ft += 100) {
      AltitudeBounds bounds;
      for (int pass = -2; pass <= 0; ++pass) {
        bounds.hear(read_by(8, feet + pass * step_ft), kStart + pass * 4s, kUsualFtPerS);
      }
      ASSERT_EQ(bounds.safe_ft(feet, kStart, kUsualFtPerS), feet) << step_ft;
    }
  }
}

}  // namespace
}  // namespace wam::engine
