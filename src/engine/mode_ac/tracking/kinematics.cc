#include "engine/mode_ac/tracking/kinematics.h"

#include <Eigen/LU>
#include <algorithm>

#include "engine/estimation/track_filter.h"
#include "geo/maths.h"

namespace wam::engine {

using maths::square;

Eigen::Matrix<double, 3, 8> Kinematics::to_position(double seconds) {
  Eigen::Matrix<double, 3, 8> projection = Eigen::Matrix<double, 3, 8>::Zero();
  projection.leftCols<3>().diagonal().setOnes();
  projection.middleCols<3>(3).diagonal().setConstant(seconds);
  projection.rightCols<2>().diagonal().setConstant(0.5 * seconds * seconds);
  return projection;
}

void Kinematics::advance(double seconds) {
  const auto step = [t = seconds](auto&& of) {
    of.template topRows<3>() += t * of.template middleRows<3>(3);
    of.template topRows<2>() += 0.5 * t * t * of.template bottomRows<2>();
    of.template middleRows<2>(3) += t * of.template bottomRows<2>();
  };
  mean = mean_after(seconds);
  step(covariance);
  step(covariance.transpose());
}

void Kinematics::allow_turn(double seconds, double variance) {
  const double t = seconds;
  const double t2 = t * t;
  const Eigen::Matrix3d noise{
      {t2 * t2 / 20, t2 * t / 8, t2 / 6}, {t2 * t / 8, t2 / 3, t / 2}, {t2 / 6, t / 2, 1}};
  for (Eigen::Index row = 0; row < 3; ++row) {
    for (Eigen::Index column = 0; column < 3; ++column) {
      covariance(3 * row, 3 * column) += variance * noise(row, column);
      covariance(3 * row + 1, 3 * column + 1) += variance * noise(row, column);
    }
  }
}

void Kinematics::allow_swerve(double seconds, const Eigen::Vector3d& variances) {
  covariance.diagonal().head<3>() += variances * (seconds * seconds / 3);
  covariance.diagonal<3>().head<3>() += variances * (seconds / 2);
  covariance.diagonal<-3>().head<3>() += variances * (seconds / 2);
  covariance.diagonal().segment<3>(3) += variances;
}

Kinematics Kinematics::given(const Eigen::Vector3d& shift_m,
                             const Eigen::Matrix3d& covariance_m2) const {
  const Eigen::Matrix3d before = covariance.topLeftCorner<3, 3>();
  const Eigen::Matrix<double, 8, 3> gain =
      covariance.leftCols<3>().lazyProduct(before.inverse().eval());
  const Eigen::Matrix<double, 8, 3> loss = gain.lazyProduct((before - covariance_m2).eval());
  Kinematics after{mean + gain * shift_m};
  for (Eigen::Index j = 0; j < 8; ++j) {
    for (Eigen::Index i = j; i < 8; ++i) {
      after.covariance(i, j) = after.covariance(j, i) =
          covariance(i, j) - loss.row(i).dot(gain.row(j));
    }
  }
  return after;
}

// An altitude that is far off is believed, since the timing says less of height than it seems to.
void Kinematics::measure_up(Height up) {
  const double miss_m = up.value_m - mean.z();
  if (square(miss_m) > 9 * (covariance(2, 2) + square(up.sigma_m))) {
    covariance(2, 2) += square(miss_m);
  }
  const Vector pull = covariance.col(2);
  const double weight = 1 / (pull.z() + square(up.sigma_m));
  mean += pull * (weight * miss_m);
  covariance -= pull.lazyProduct(weight * pull.transpose());
}

void Kinematics::absorb(const Kinematics& other, double share) {
  const Vector apart = other.mean - mean;
  covariance += share * (other.covariance - covariance +
                         ((1 - share) * apart).lazyProduct(apart.transpose()));
  mean += share * apart;
}

double Kinematics::divergence(const Kinematics& other) const {
  double sum = 0;
  for (const Eigen::Index at : {0, 3, 6}) {
    const Eigen::Matrix2d own = covariance.block<2, 2>(at, at);
    const Eigen::Matrix2d theirs = other.covariance.block<2, 2>(at, at);
    const Eigen::Vector2d apart = mean.segment<2>(at) - other.mean.segment<2>(at);
    const Eigen::Matrix2d outer = apart * apart.transpose();
    sum +=
        (own.inverse() * (theirs + outer)).trace() + (theirs.inverse() * (own + outer)).trace() - 4;
  }
  return sum;
}

// By the series of the sine and the cosine, up to a quarter of a circle.
Kinematics::Vector Kinematics::mean_after(double seconds) const {
  constexpr double kSlowMPerS = 10;  // Below this, a heading means little.
  const double t = seconds;
  const Eigen::Vector2d velocity = mean.segment<2>(3);
  const Eigen::Vector2d along = mean.tail<2>();
  const Eigen::Vector2d across{-along.y(), along.x()};
  const double angle = std::clamp(
      -t * velocity.dot(across) / (velocity.squaredNorm() + square(kSlowMPerS)), -1.5, 1.5);
  const double angle2 = square(angle);
  Vector after = mean;
  after.head<3>() += t * mean.segment<3>(3);
  after.head<2>() += t * t * ((0.5 - angle2 / 24) * along + angle * (20 - angle2) / 120 * across);
  after.segment<2>(3) += t * ((1 - angle2 / 6) * along + angle * (12 - angle2) / 24 * across);
  after.tail<2>() = (1 - angle2 * (12 - angle2) / 24) * along + angle * (1 - angle2 / 6) * across;
  return after;
}

Forecast Kinematics::predict(const Ecef& origin, double seconds) const {
  const auto ahead = [t = seconds](const auto& of) {
    Eigen::Matrix<double, 3, std::decay_t<decltype(of)>::ColsAtCompileTime> position =
        of.template topRows<3>() + t * of.template middleRows<3>(3);
    position.template topRows<2>() += 0.5 * t * t * of.template bottomRows<2>();
    return position;
  };
  const Vector after = mean_after(seconds);
  const Eigen::Matrix3d from_local = rough_axes(origin).transpose();
  return {origin + from_local * after.head<3>(), from_local * after.segment<3>(3),
          ahead(ahead(covariance).transpose()), seconds};
}

}  // namespace wam::engine
