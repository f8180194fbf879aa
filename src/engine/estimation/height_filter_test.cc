#include "engine/estimation/height_filter.h"

#include <gtest/gtest.h>

namespace wam::engine {
namespace {

constexpr WallTime kStart{1'800'000'000'000'000'000};
constexpr Height kUnknownOffset{0, 300};

Fix timed(double height_m, double sigma_m) {
  return {.height = {height_m, sigma_m}, .timed_height = Height{height_m, sigma_m}};
}

TEST(HeightFilter, BringsAClimbForward) {
  HeightFilter filter;
  for (int s = 0; s <= 10; ++s) {
    filter.on_altitude(kStart + s * 1s, 5025 + 50 * s);
  }
  EXPECT_EQ(filter.pressure_alt_ft(kStart + 12s), 5625);
  EXPECT_NEAR(filter.climb_m_per_s().value(), 50 * kMetresPerFoot, 0.5);
  EXPECT_FALSE(filter.pressure_alt_ft(kStart + 33s));
}

TEST(HeightFilter, RefusesAnAltitudeThatNoAircraftCouldReach) {
  HeightFilter filter;
  filter.on_altitude(kStart, 9000);
  EXPECT_FALSE(filter.on_altitude(kStart + 1s, 13'000));
  EXPECT_EQ(filter.pressure_alt_ft(kStart + 1s), 9000);
}

TEST(HeightFilter, FixesThatStrayUpwardsDoNotLiftAnAircraftThatMayBeOnTheGround) {
  HeightFilter filter;
  for (int s = 0; s < 60; ++s) {
    filter.on_altitude(kStart + s * 1s, 300);
    filter.on_fix(kStart + s * 1s, timed(400, 60), kUnknownOffset);
  }
  EXPECT_GT(filter.height(kStart + 59s, kUnknownOffset).value().sigma_m, 250);
}

TEST(HeightFilter, AnOffsetLearnedAloftIsTrustedLessAfterADescent) {
  HeightFilter filter;
  for (int s = 0; s < 20; ++s) {
    filter.on_altitude(kStart + s * 1s, 20'000);
    filter.on_fix(kStart + s * 1s, timed(20'000 * kMetresPerFoot + 400, 30), kUnknownOffset);
  }
  const Height aloft = filter.height(kStart + 19s, kUnknownOffset).value();
  EXPECT_NEAR(aloft.value_m, 20'000 * kMetresPerFoot + 400, 5);
  EXPECT_LT(aloft.sigma_m, 25);

  for (int s = 20; s <= 380; ++s) {
    filter.on_altitude(kStart + s * 1s, 20'000 - 50 * (s - 20));
  }
  EXPECT_GT(filter.height(kStart + 380s, kUnknownOffset).value().sigma_m, 150);
}

TEST(HeightFilter, AnOffsetFromAMapThatHasBeenForgottenIsNotTrusted) {
  constexpr double kHeightM = 20'000 * kMetresPerFoot + 400;
  HeightFilter filter;
  for (int s = 0; s < 20; ++s) {
    filter.on_altitude(kStart + s * 1s, 20'000);
    filter.on_fix(kStart + s * 1s, timed(kHeightM, 30), Height{400, 30});
  }
  const Height height = filter.height(kStart + 19s, kUnknownOffset).value();
  EXPECT_NEAR(height.value_m, kHeightM, 2 * height.sigma_m);
}

TEST(HeightFilter, ManyPoorFixesDoNotAddUpToAGoodHeight) {
  HeightFilter filter;
  for (int i = 0; i < 2000; ++i) {
    filter.on_altitude(kStart + i * 100ms, 1000);
    filter.on_fix(kStart + i * 100ms, timed(700, 400), kUnknownOffset);
  }
  EXPECT_GT(filter.height(kStart + 200s, kUnknownOffset).value().sigma_m, 100);
}

TEST(HeightFilter, MixedGroupsCannotHoldAnAircraftFarFromItsAltitude) {
  HeightFilter filter;
  for (int s = 0; s < 20; ++s) {
    filter.on_altitude(kStart + s * 1s, 10'000);
    filter.on_fix(kStart + s * 1s, timed(4000, 30), kUnknownOffset, 1);
  }
  const Height guide = filter.guide(kStart + 19s, kUnknownOffset).value();
  EXPECT_NEAR(guide.value_m, 10'000 * kMetresPerFoot, 2 * guide.sigma_m);
}

TEST(HeightFilter, WithoutAnAltitudeTimingAloneGivesTheHeight) {
  HeightFilter filter;
  for (int s = 0; s < 10; ++s) {
    filter.on_fix(kStart + s * 1s, timed(8000, 25), kUnknownOffset);
  }
  EXPECT_NEAR(filter.height(kStart + 9s, kUnknownOffset).value().value_m, 8000, 1);
  EXPECT_FALSE(filter.hint(kStart + 9s, kUnknownOffset));
  EXPECT_GT(filter.guide(kStart + 9s, kUnknownOffset).value().sigma_m, 100);
  EXPECT_FALSE(filter.pressure_alt_ft(kStart + 9s));
}

}  // namespace
}  // namespace wam::engine
