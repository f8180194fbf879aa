#include "engine/estimation/lasting_error.h"

#include <gtest/gtest.h>
#include <cmath>

namespace wam::engine {
namespace {

// The variance along one axis of a filter that has averaged such fixes of 10 m down to nothing.
double left_m2(double lasting_share, double chi_square) {
  Fix fix{.position_ecef_m = Eigen::Vector3d::Zero()};
  fix.covariance_m2 = 100 * Eigen::Matrix2d::Identity();
  fix.lasting_share = lasting_share;
  fix.chi_square = chi_square;
  fix.spare = 4;
  LastingError lasting;
  for (int i = 0; i < 100; ++i) {
    lasting.on_full_fix(fix, 0);
  }
  return lasting.whole_m2(Eigen::Matrix2d::Zero())(0, 0);
}

TEST(LastingError, AveragingLeavesTheClocksShareOfTheVariance) {
  EXPECT_NEAR(left_m2(0.2, 4), 20, 0.1);
  EXPECT_NEAR(left_m2(0.75, 4), 75, 0.1);
}

TEST(LastingError, ResidualsThatStayTooLargeAddToIt) { EXPECT_NEAR(left_m2(0.2, 8), 120, 0.1); }

// The fix in doubt gives no report, so the next one is the first that could.
TEST(LastingError, OneFixInDoubtDoesNotSilenceAModeAcTrackThatItAgreesWith) {
  constexpr double kReportedWithinM = 45;
  Fix fix{.position_ecef_m = Eigen::Vector3d::Zero()};
  fix.covariance_m2 = 100 * Eigen::Matrix2d::Identity();
  LastingError lasting;
  lasting.on_full_fix(fix, 0);
  Fix doubted = fix;
  doubted.risk = {.lasting_m2 = fix.lasting_share * fix.covariance_m2,
                  .of_place = Doubt{.off_m = 400}};
  lasting.on_full_fix(doubted, 10);
  lasting.on_full_fix(fix, 10);
  EXPECT_LT(std::sqrt(lasting.covariance_m2()(0, 0)), kReportedWithinM);
}

TEST(LastingError, ASoundFixClearsATrackOnlyAsFarAsTheTwoAgree) {
  const auto sigma_after_m = [](double apart_m) {
    Fix fix{
        .position_ecef_m = Eigen::Vector3d::Zero(),
        .covariance_m2 = 100 * Eigen::Matrix2d::Identity(),
        .risk = Risk{.lasting_m2 = 25 * Eigen::Matrix2d::Identity(), .of_place = Doubt{{}, 300}}};
    LastingError lasting;
    lasting.on_full_fix(fix, 0);
    fix.risk->of_place.reset();
    lasting.on_full_fix(fix, apart_m);
    return major_sigma_m(lasting.covariance_m2());
  };
  EXPECT_LT(sigma_after_m(5), 40);
  EXPECT_GT(sigma_after_m(200), 200);
}

}  // namespace
}  // namespace wam::engine
