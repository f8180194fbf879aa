#include "engine/calibration/sources/fault_effects.h"

#include <gtest/gtest.h>
#include <Eigen/LU>
#include <random>

#include "base/serial.h"
#include "engine/wide.h"

namespace wam::engine {
namespace {

using Eigen::MatrixXd;
using Eigen::VectorXd;

constexpr int kClocks = 14;
constexpr int kStates = JointFilter::offset_of(kClocks);
constexpr int kColumns = 37;

// The same faults, followed side by side and by the textbook's matrices.
struct Both {
  JointFilter filter{kClocks};
  FaultEffects effects;
  MatrixXd covariance = MatrixXd::Zero(kStates, kStates);
  MatrixXd dense = MatrixXd::Zero(kStates, kColumns);
  VectorXd information = VectorXd::Zero(kColumns);
  VectorXd pull = VectorXd::Zero(kColumns);
  std::mt19937_64 random{1};

  Both() {
    effects.rearrange(std::vector<std::optional<std::size_t>>(kClocks));
    covariance.diagonal().head<JointFilter::kWeatherTerms>() = usual_height_variances_m2();
    for (int clock = 0; clock < kClocks; ++clock) {
      filter.loosen(clock, {100, 20});
      covariance.diagonal().segment<2>(JointFilter::offset_of(clock)) << 100, 20;
    }
    for (int column = 0; column < kColumns; ++column) {
      static_cast<void>(effects.add());
    }
    for (int round = 0; round < 24; ++round) {
      advance(0.3);
      measure(1 + round % (kMostRows - 1));
    }
  }

  void advance(double seconds) {
    MatrixXd step = MatrixXd::Identity(kStates, kStates);
    for (int clock = 0; clock < kClocks; ++clock) {
      step(JointFilter::offset_of(clock), JointFilter::rate_of(clock)) = seconds;
    }
    filter.advance(seconds, std::vector<JointFilter::Spread>(kClocks));
    effects.advance(seconds);
    covariance = step * covariance * step.transpose();
    dense = step * dense;
  }

  // Each row is of one clock against another.
  void measure(int rows) {
    constexpr double kKept = 0.9;
    constexpr double kWeight = 0.5;
    std::uniform_real_distribution<double> draw(1, 3);
    Equations equations{.residuals = Rows<1>(rows),
                        .variances = Rows<1>::Constant(rows, 50),
                        .own = Rows<Eigen::Dynamic>(rows, 0)};
    MatrixXd slopes = MatrixXd::Zero(rows, kStates);
    MatrixXd direct = MatrixXd::Zero(rows, kColumns);
    std::vector<FaultEffects::Direct> directs;
    for (int row = 0; row < rows; ++row) {
      for (const double factor : {1, -1}) {
        const int state = JointFilter::offset_of(random() % kClocks);
        equations.terms.push_back({row, state, factor});
        slopes(row, state) += factor;
        directs.push_back(
            {static_cast<FaultEffects::Column>(random() % kColumns), row, draw(random)});
        direct(row, directs.back().column) += directs.back().slope;
      }
      equations.residuals[row] = draw(random);
    }
    const FilterUpdate update = filter.update(equations, filter.compare(equations));
    effects.learn(equations, update, directs, update.mixes.transpose() * equations.residuals, kKept,
                  kWeight);

    const MatrixXd weights =
        (slopes * covariance * slopes.transpose() + 50 * MatrixXd::Identity(rows, rows)).inverse();
    const MatrixXd gain = covariance * slopes.transpose() * weights;
    const MatrixXd felt = direct + slopes * dense;
    information = kKept * information + kWeight * (felt.transpose() * weights * felt).diagonal();
    pull = kKept * pull + kWeight * felt.transpose() * weights * VectorXd(equations.residuals);
    dense -= gain * felt;
    covariance -= gain * slopes * covariance;
  }

  void expect_alike(FaultEffects::Column column, int dense_column) const {
    constexpr int kFirst = JointFilter::offset_of(0);
    EXPECT_GT(information[dense_column], 0);
    EXPECT_NEAR(effects.information(column), information[dense_column], 1e-5);
    EXPECT_NEAR(effects.pull(column), pull[dense_column], 1e-5);
    for (int state = kFirst; state < kStates; ++state) {
      const int base = kFirst + (state - kFirst) % 2;
      EXPECT_NEAR(effects.effect(state, column) - effects.effect(base, column),
                  dense(state, dense_column) - dense(base, dense_column), 1e-5);
    }
  }
};

TEST(FaultEffects, AgreeWithDenseMatricesInDoublePrecision) {
  Both both;
  both.advance(0.2);
  for (int column = 0; column < kColumns; ++column) {
    both.expect_alike(column, column);
  }
}

TEST(FaultEffects, ColumnsThatAreKeptKeepAllAndANewOneHasNothing) {
  Both both;
  const std::array<FaultEffects::Column, 4> before{36, 2, 17, 0};
  std::array columns = before;
  both.effects.keep(std::array{columns.data(), &columns[1], &columns[2], &columns[3]});

  ASSERT_EQ(both.effects.count(), columns.size());
  for (std::size_t i = 0; i < columns.size(); ++i) {
    both.expect_alike(columns.at(i), static_cast<int>(before.at(i)));
  }
  const FaultEffects::Column added = both.effects.add();
  EXPECT_EQ(both.effects.information(added), 0);
  EXPECT_EQ(both.effects.effect(JointFilter::offset_of(3), added), 0);
}

TEST(FaultEffects, AndTheFilterHaveTheSameBitsWithRegistersOfAnyWidth) {
  const auto bytes_with = [](int width) {
    const int usual = std::exchange(widest_register_bytes, width);
    const Both both;
    widest_register_bytes = usual;
    return serial::encode(std::tie(both.filter, both.effects));
  };
  EXPECT_EQ(bytes_with(16), bytes_with(32));
  EXPECT_EQ(bytes_with(16), bytes_with(64));
}

}  // namespace
}  // namespace wam::engine
