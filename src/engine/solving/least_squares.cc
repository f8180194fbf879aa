#include "engine/solving/least_squares.h"

#include <Eigen/LU>
#include <algorithm>
#include <cmath>

#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

constexpr int kMostIterations = 24;

// Stands in when no height is given. It says only that aircraft fly in the lower atmosphere, and
// keeps the system regular where the aircraft is level with the stations.
constexpr Height kAnyHeight{kTypicalHeightM, 6000};

// A step of d at range r leaves a second-order error of d^2 / 2r. This allows 0.2 m.
constexpr double kLinearStepM2PerM = 0.4;
// A step that lowers chi-square by less than this is lost in the noise, however long it is.
constexpr double kNegligibleGain = 0.02;
// Within this, the old axes misjudge the height of a further step by under 0.2 m.
constexpr double kSameAxesM = 1000;
constexpr double kLongestStepM = 100'000;
constexpr double kLongestClimbM = 2500;
constexpr double kShortestClimbM = 20;

// Beyond this, range is too curved a function of height for a linear estimate to mean anything.
constexpr double kWorstTimedHeightSigmaM = 1000;

// Where the search stands.
struct LocalFrame {
  Ecef position;
  Ecef axes_from;
  Eigen::Matrix3d axes;
  double height_m = 0;

  explicit LocalFrame(const Ecef& at) { level_at(at); }

  void level_at(const Ecef& at) {
    const Vertical vertical = vertical_at(at);
    position = axes_from = at;
    axes = east_north_up(vertical);
    height_m = vertical.height_m;
  }

  void move(Eigen::Vector3d step_m) {
    if (step_m.squaredNorm() > square(kLongestStepM)) {
      step_m *= kLongestStepM / step_m.norm();
    }
    height_m += step_m.z();
    // The ground falls away beneath a level step.
    step_m.z() -= step_m.head<2>().squaredNorm() * (0.5 / kMeanEarthRadiusM);
    position += axes.transpose() * step_m;
    if ((position - axes_from).squaredNorm() > square(kSameAxesM)) {
      level_at(position);
    }
  }
};

// One step of Gauss-Newton, in east, north and up. The first two are eliminated first, which shows
// what the timing alone says of the third.
struct Step {
  Eigen::Vector3d move_m;
  Eigen::Matrix3d covariance_m2;
  double chi_square = 0;  // Before it.
  double gain = 0;        // In chi-square.
  double timed_weight = 0;
  double timed_gradient = 0;

  Step(const ArrivalEquations::Normal& normal, double height_residual_m, double height_weight) {
    const Eigen::Matrix2d level_m2 = normal.information.topLeftCorner<2, 2>().inverse();
    const Eigen::Vector2d coupling = level_m2 * normal.information.topRightCorner<2, 1>();
    const Eigen::Vector2d level_m = level_m2 * normal.gradient.head<2>();
    timed_weight = std::max(
        0.0, normal.information(2, 2) - coupling.dot(normal.information.topRightCorner<2, 1>()));
    timed_gradient = normal.gradient.z() - coupling.dot(normal.gradient.head<2>());

    const double up_m2 = 1 / (timed_weight + height_weight);
    const double up_gradient = timed_gradient + height_weight * height_residual_m;
    const double up_m = up_gradient * up_m2;
    const Eigen::Vector2d across_m2 = -up_m2 * coupling;
    move_m = {level_m.x() - up_m * coupling.x(), level_m.y() - up_m * coupling.y(), up_m};
    covariance_m2.topLeftCorner<2, 2>() = level_m2 - across_m2 * coupling.transpose();
    covariance_m2(0, 2) = covariance_m2(2, 0) = across_m2.x();
    covariance_m2(1, 2) = covariance_m2(2, 1) = across_m2.y();
    covariance_m2(2, 2) = up_m2;
    chi_square = normal.chi_square + height_weight * square(height_residual_m);
    gain = level_m.dot(normal.gradient.head<2>()) + up_m * up_gradient;
  }

  [[nodiscard]] bool is_sound() const {
    return std::isfinite(gain) && covariance_m2(0, 0) > 0 && covariance_m2(1, 1) > 0;
  }

  [[nodiscard]] std::optional<Height> timed_height(double from_m) const {
    if (timed_weight * square(kWorstTimedHeightSigmaM) <= 1) {
      return std::nullopt;
    }
    const double variance_m2 = 1 / timed_weight;
    return Height{from_m + timed_gradient * variance_m2, std::sqrt(variance_m2)};
  }
};

// Level with the stations, height has no first-order effect and its steps swing to and fro. They
// are then shortened, and the best horizontal step for the shorter climb is taken.
struct ClimbLimit {
  double longest_m = kLongestClimbM;
  double last_m = 0;

  void shorten(Step& step) {
    longest_m *= step.move_m.z() * last_m < 0 ? 0.4 : 1;
    last_m = std::clamp(step.move_m.z(), -longest_m, longest_m);
    step.move_m +=
        step.covariance_m2.col(2) * ((last_m - step.move_m.z()) / step.covariance_m2(2, 2));
  }
};

}  // namespace

bool LeastSquares::descend(const Ecef& seed, Minimum& minimum) {
  const Height height = height_.value_or(kAnyHeight);
  const double height_weight = 1 / square(height.sigma_m);
  LocalFrame frame(seed);
  ClimbLimit limit;
  for (int iteration = 0; iteration < kMostIterations; ++iteration) {
    const Eigen::Matrix3d& axes = frame.axes;
    const auto& normal = arrivals_.linearise(frame.position, axes, frame.height_m);
    Step step(normal, height.value_m - frame.height_m, height_weight);
    if (!step.is_sound()) {
      return false;
    }
    Eigen::Vector3d& move_m = step.move_m;
    const bool linear = move_m.squaredNorm() < kLinearStepM2PerM * normal.nearest_m;
    if (linear || step.gain < kNegligibleGain || limit.longest_m < kShortestClimbM) {
      if (!linear) {
        move_m.setZero();
      }
      minimum.position = frame.position + axes.transpose() * move_m;
      minimum.axes = axes;
      minimum.height_m = frame.height_m + move_m.z();
      minimum.sent_m = normal.sent_m - normal.mean_direction.dot(move_m);
      minimum.chi_square = std::max(0.0, step.chi_square - (linear ? step.gain : 0));
      minimum.covariance_m2 = step.covariance_m2;
      minimum.timed_height = step.timed_height(frame.height_m);
      return true;
    }
    if (!height_) {
      limit.shorten(step);
    }
    frame.move(move_m);
  }
  return false;
}

void LeastSquares::linearise_near(const Minimum& minimum) {
  if ((minimum.position - arrivals_.position()).squaredNorm() >
      kLinearStepM2PerM * arrivals_.normal().nearest_m) {
    arrivals_.linearise(minimum.position, minimum.axes, minimum.height_m);
  }
}

// Bancroft's method, about a root that is known. A station at range r, from which that root lies in
// direction u, has the same arrival time from a place q away, sent b later, if
//   u.q + b + c / r = 0, where c = (|q|^2 - b^2) / 2.
// So a regression of 1 / r on u gives q / c and b / c, and with those c. It finds the mirror image
// in a line or a plane of stations, and the second root of any four.
std::optional<OtherRoot> LeastSquares::other_root(const Minimum& minimum) {
  constexpr double kRounding = 1e-4;  // Of sums in floats, where the geometry is poor.
  constexpr double kRangeSlackM = 1000;

  linearise_near(minimum);
  const ArrivalEquations::Normal& normal = arrivals_.normal();
  const ArrivalEquations::Curvature curvature = arrivals_.curvature();
  // To stay at its height it drops with the ground, by about c over the earth's radius.
  const double height_weight = 1 / square(height_.value_or(kAnyHeight).sigma_m);
  Eigen::Vector3d gradient = curvature.gradient;
  gradient.z() += height_weight * (1 / kMeanEarthRadiusM);
  const Eigen::Vector3d slope = Step(normal, 0, height_weight).covariance_m2 * gradient;
  const double intercept = curvature.mean_per_m - slope.dot(normal.mean_direction);
  const double c_m2 = 2 / (slope.squaredNorm() - square(intercept));
  const double later_m = -c_m2 * intercept;
  if (!std::isfinite(later_m) || later_m > normal.nearest_m + kRangeSlackM) {
    return std::nullopt;
  }
  const double unexplained = (1 - kRounding) * curvature.chi_square +
                             height_weight * square(1 / kMeanEarthRadiusM) - slope.dot(gradient);
  // From farther off, the same error in the squares is a smaller one in the ranges.
  const double farther = 1 + std::max(0.0, -0.5 * later_m) / normal.nearest_m;
  return OtherRoot{arrivals_.position() - c_m2 * (minimum.axes.transpose() * slope),
                   std::max(0.0, unexplained) * square(c_m2 / farther)};
}

std::optional<std::size_t> LeastSquares::wildest_at(const Ecef& position) {
  const LocalFrame frame(position);
  arrivals_.linearise(position, frame.axes, frame.height_m);
  return arrivals_.wildest();
}

std::optional<std::size_t> LeastSquares::suspect_at(const Minimum& minimum,
                                                    const std::optional<Prior>& prior,
                                                    double least_score) {
  double chi_square = minimum.chi_square;
  Eigen::Vector2d miss_m;
  Eigen::Matrix2d sharpness;
  if (prior) {
    miss_m = minimum.axes.topRows<2>() * (prior->position_ecef_m - minimum.position);
    sharpness = (minimum.covariance_m2.topLeftCorner<2, 2>() +
                 square(prior->sigma_m) * Eigen::Matrix2d::Identity())
                    .inverse();
    chi_square += miss_m.dot(sharpness * miss_m);
  }
  if (chi_square <= least_score) {  // No one measurement can score more than all together.
    return std::nullopt;
  }
  Eigen::Matrix3d covariance_m2 = minimum.covariance_m2;
  Eigen::Vector3d pull_m = Eigen::Vector3d::Zero();
  if (prior) {
    const Eigen::Matrix<double, 3, 2> gain = covariance_m2.leftCols<2>() * sharpness;
    pull_m = gain * miss_m;
    covariance_m2 -= gain * minimum.covariance_m2.topRows<2>();
  }
  if (height_) {
    const double variance_m2 = square(height_->sigma_m);
    const double left_m2 =
        std::max(variance_m2 - covariance_m2(2, 2), kLeastRedundancy * variance_m2);
    least_score =
        std::max(least_score, square(height_->value_m - minimum.height_m - pull_m.z()) / left_m2);
  }
  linearise_near(minimum);
  return arrivals_.worst_after(minimum.axes * (minimum.position - arrivals_.position()) + pull_m,
                               covariance_m2, least_score);
}

}  // namespace wam::engine
