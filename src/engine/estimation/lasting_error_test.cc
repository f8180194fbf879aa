#include "engine/estimation/lasting_error.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <cmath>

namespace wam::engine {
namespace {

// The variance along one axis of a filter that has averaged such fixes of 10 m down to nothing.
double left_m2(double lasting_share, double chi_square) {
  Fix fix;
  fix.covariance_m2 = 100 * Eigen::Matrix2d::Identity();
  fix.lasting_share = lasting_share;
  fix.chi_square = chi_square;
  fix.spare = 4;
  LastingError lasting;
  for (int i = 0; i < 100; ++i) {
    lasting.on_fix(fix);
  }
  return lasting.whole_m2(Eigen::Matrix2d::Zero())(0, 0);
}

TEST(LastingError, AveragingLeavesTheClocksShareOfTheVariance) {
  EXPECT_NEAR(left_m2(0.2, 4), 20, 0.1);
  EXPECT_NEAR(left_m2(0.75, 4), 75, 0.1);
}

TEST(LastingError, ResidualsThatStayTooLargeAddToIt) { EXPECT_NEAR(left_m2(0.2, 8), 120, 0.1); }

TEST(KnownBug, OneFixInDoubtSilencesAModeAcTrackThatItAgreesWith) {
  constexpr double kReportedWithinM = 45;
  Fix fix;
  fix.covariance_m2 = 100 * Eigen::Matrix2d::Identity();
  LastingError lasting;
  const auto sigma_m = [&] { return std::sqrt(lasting.covariance_m2()(0, 0)); };
  lasting.on_fix(fix);
  ASSERT_LT(sigma_m(), kReportedWithinM);
  fix.risk.emplace().lasting_m2 = fix.lasting_share * fix.covariance_m2;
  fix.risk->of_place = Doubt{.off_m = 400};
  lasting.on_fix(fix);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(sigma_m(), kReportedWithinM), "sigma_m");
}

}  // namespace
}  // namespace wam::engine
