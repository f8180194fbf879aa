#include "engine/calibration/sources/joint_filter.h"

#include <gtest/gtest.h>
#include <Eigen/LU>
#include <random>

namespace wam::engine {
namespace {

using Eigen::MatrixXd;

TEST(JointFilter, AgreesWithADenseKalmanFilter) {
  constexpr int kClocks = 11;
  constexpr int kRows = 6;
  constexpr int kSize = JointFilter::offset_of(kClocks);
  constexpr double kStepS = 0.3;
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> draw(1, 10);
  JointFilter filter(kClocks);
  MatrixXd dense = MatrixXd::Zero(kSize, kSize);
  dense.diagonal().head<JointFilter::kWeatherTerms>() = usual_height_variances_m2();
  MatrixXd step = MatrixXd::Identity(kSize, kSize);
  MatrixXd refer = step;
  for (int clock = 0; clock < kClocks; ++clock) {
    const int at = JointFilter::offset_of(clock);
    filter.loosen(clock, {100, 20});
    dense.diagonal().segment<2>(at) << 100, 20;
    step(at, at + 1) = kStepS;
    refer.block<2, 2>(at, JointFilter::offset_of(3)) -= Eigen::Matrix2d::Identity();
  }
  for (int round = 0; round < 8; ++round) {
    filter.advance(kStepS, std::vector<JointFilter::Spread>(kClocks));
    filter.refer_to(3);
    dense = refer * step * dense * (refer * step).transpose();
    dense.diagonal().head<JointFilter::kWeatherTerms>() +=
        usual_height_variances_m2() * kStepS / 20'000;

    Equations equations{.residuals = Rows<1>(kRows),
                        .variances = Rows<1>::Ones(kRows),
                        .own = Rows<Eigen::Dynamic>(kRows, 0)};
    MatrixXd slopes = MatrixXd::Zero(kRows, kSize);
    for (int term = 0; term < 3 * kRows; ++term) {
      const auto [row, state, factor] = equations.terms.emplace_back(
          Equations::Term{term % kRows, static_cast<int>(random() % kSize), draw(random)});
      slopes(row, state) += factor;
      equations.residuals[row] = draw(random);
    }
    const MatrixXd gain =
        dense * slopes.transpose() *
        (slopes * dense * slopes.transpose() + MatrixXd::Identity(kRows, kRows)).inverse();
    dense -= gain * slopes * dense;
    const Eigen::VectorXd errors = filter.update(equations, filter.compare(equations)).errors;
    ASSERT_LT((errors.head(kSize) - gain * equations.residuals).norm(), 1e-6) << round;
  }
}

}  // namespace
}  // namespace wam::engine
