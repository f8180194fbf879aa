#include "engine/mode_s/motion_fit.h"

#include <Eigen/Cholesky>
#include <algorithm>
#include <cmath>
#include <numeric>

#include "engine/solving/propagation.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;
// East and north of position, of velocity and of acceleration.
using State = Eigen::Matrix<double, 6, 1>;
using Information = Eigen::Matrix<double, 6, 6>;

// One standard deviation of each, along each axis.
constexpr double kAnySpeedMPerS = 180;
constexpr double kUsualAccelerationMPerS2 = 2;
constexpr double kTrackSpeedErrorMPerS = 10;
// The density of random jerk: that of steady flight, and a little for the start of a turn.
constexpr double kJerkM2PerS5 = 0.4;
// No residual test takes echoes out of so few receptions, so each is allowed this much more.
constexpr double kEchoAllowanceM = 8;

constexpr int kMostIterations = 16;
constexpr std::size_t kMostSeeds = 4;
constexpr double kLongestStepM = 20'000;
constexpr double kSettledStepM = 30;
constexpr double kSamePlaceM = 1000;

struct Normal {
  Information information = Information::Zero();
  State gradient = State::Zero();
  double chi_square = 0;

  void add(const State& row, double residual, double variance) {
    information += row * (row.transpose() / variance);
    gradient += row * (residual / variance);
    chi_square += square(residual) / variance;
  }
};

struct Candidate {
  Motion motion;
  double chi_square = 0;
};

// How a distance along `direction`, `seconds` from the last glimpse, depends on the state.
State row_of(const Eigen::Vector2d& direction, double seconds) {
  State row;
  row << direction, seconds * direction, 0.5 * square(seconds) * direction;
  return row;
}

double jerk_variance_m2(double seconds) {
  return kJerkM2PerS5 * std::abs(seconds) * square(square(seconds)) / 20;
}

// One descent. The position is kept as the origin of a local frame, so its part of the state is 0.
class Descent {
 public:
  Descent(const MotionClues& clues, Ecef seed)
      : clues_(clues), time_(clues.glimpses.back().time), origin_(std::move(seed)) {}

  std::optional<Candidate> run() {
    for (int iteration = 0; iteration < kMostIterations; ++iteration) {
      const Normal normal = linearise();
      const Eigen::LLT<Information> factors(normal.information);
      const State step = factors.solve(normal.gradient);
      const double length_m = step.head<2>().norm();
      if (factors.info() != Eigen::Success || !std::isfinite(length_m)) {
        return std::nullopt;
      }
      const State taken = step * (kLongestStepM / std::max(length_m, kLongestStepM));
      origin_ += axes_.topRows<2>().transpose() * taken.head<2>();
      state_.tail<4>() += taken.tail<4>();
      if (length_m < kSettledStepM) {
        const Information covariance = factors.solve(Information::Identity());
        return Candidate{{time_,
                          {origin_, covariance.topLeftCorner<2, 2>()},
                          axes_.topRows<2>().transpose() * state_.segment<2>(2),
                          major_sigma_m(covariance.block<2, 2>(2, 2))},
                         normal.chi_square - step.dot(normal.gradient)};
      }
    }
    return std::nullopt;
  }

 private:
  [[nodiscard]] Height height_at(WallTime time) const {
    return clues_.heights.hint(time, clues_.regional_offset).value_or(Height{});
  }

  [[nodiscard]] Eigen::Vector2d level_m(double seconds) const {
    return seconds * (state_.segment<2>(2) + 0.5 * seconds * state_.tail<2>());
  }

  Normal linearise() {
    const Vertical vertical = vertical_at(origin_);
    axes_ = east_north_up(vertical);
    height_m_ = height_at(time_).value_m;
    origin_ += (height_m_ - vertical.height_m) * vertical.up;
    Normal normal;
    for (int i = 2; i < 6; ++i) {
      normal.add(State::Unit(i), -state_[i],
                 square(i < 4 ? kAnySpeedMPerS : kUsualAccelerationMPerS2));
    }
    for (const Glimpse& glimpse : clues_.glimpses) {
      add_glimpse(glimpse, normal);
    }
    if (clues_.track != nullptr) {
      add_track(*clues_.track, normal);
    }
    return normal;
  }

  // Each reception is compared with the weighted mean of those before it, which leaves the
  // comparisons independent.
  void add_glimpse(const Glimpse& glimpse, Normal& normal) const {
    const double seconds = to_seconds(glimpse.time - time_);
    const Height height = height_at(glimpse.time);
    const Eigen::Vector2d level = level_m(seconds);
    const Ecef position = origin_ + axes_.transpose() * Eigen::Vector3d{level.x(), level.y(),
                                                                        height.value_m - height_m_};
    Eigen::Vector3d mean_direction = Eigen::Vector3d::Zero();
    double mean_residual_m = 0;
    double weight = 0;
    for (const Timing& timing : glimpse.timings) {
      const Eigen::Vector3d away_m = axes_ * (position - timing.station_ecef_m);
      const double range_m = std::max(away_m.norm(), 1.0);
      const Eigen::Vector3d direction = away_m / range_m - mean_direction;
      const double residual_m =
          timing.time_ns * kLightMetresPerNs - mean_residual_m -
          radio_path_m(range_m, timing.station_height_m, height.value_m, timing.air);
      const double variance_m2 =
          timing.variance_ns2 * square(kLightMetresPerNs) + square(kEchoAllowanceM);
      if (weight > 0) {
        normal.add(row_of(direction.head<2>(), seconds), residual_m,
                   variance_m2 + 1 / weight + square(direction.z() * height.sigma_m) +
                       direction.head<2>().squaredNorm() * jerk_variance_m2(seconds));
      }
      weight += 1 / variance_m2;
      mean_direction += direction / (variance_m2 * weight);
      mean_residual_m += residual_m / (variance_m2 * weight);
    }
  }

  void add_track(const TrackFilter& track, Normal& normal) const {
    const double seconds = to_seconds(track.time() - time_);
    const TrackEstimate last = track.estimate();
    const Eigen::Vector2d miss_m =
        axes_.topRows<2>() * (last.position_ecef_m - origin_) - level_m(seconds);
    const std::optional<Eigen::Vector2d> velocity = track.velocity_m_per_s();
    for (int axis = 0; axis < 2; ++axis) {
      normal.add(row_of(Eigen::Vector2d::Unit(axis), seconds), miss_m[axis],
                 last.covariance_m2.trace() + jerk_variance_m2(seconds));
      if (velocity) {
        const State row = State::Unit(2 + axis) + seconds * State::Unit(4 + axis);
        normal.add(
            row, (*velocity)[axis] - row.dot(state_),
            square(kTrackSpeedErrorMPerS) + kJerkM2PerS5 * std::abs(seconds) * square(seconds) / 3);
      }
    }
  }

  const MotionClues& clues_;
  WallTime time_;
  Ecef origin_;
  Eigen::Matrix3d axes_ = Eigen::Matrix3d::Identity();
  double height_m_ = 0;
  State state_ = State::Zero();
};

// The centre of the first few stations, and a point part of the way from each towards it. Two
// hyperbolas may cross twice, so it is empty unless there are three that are independent.
std::vector<Ecef> seeds_of(std::span<const Glimpse> glimpses) {
  std::vector<Ecef> seeds;
  std::size_t hyperbolas = 0;
  for (const Glimpse& glimpse : glimpses) {
    const std::size_t known = seeds.size();
    for (const Timing& timing : glimpse.timings) {
      if (std::ranges::count(seeds, timing.station_ecef_m) == 0) {
        seeds.push_back(timing.station_ecef_m);
      }
    }
    hyperbolas += std::min(seeds.size() - known, glimpse.timings.size() - 1);
  }
  if (hyperbolas < 3) {
    return {};
  }
  seeds.resize(std::min(seeds.size(), kMostSeeds));
  const Ecef centre = std::accumulate(seeds.begin(), seeds.end(), Ecef(Ecef::Zero())) /
                      static_cast<double>(seeds.size());
  for (Ecef& seed : seeds) {
    seed += 0.2 * (centre - seed);
  }
  seeds.push_back(centre);
  return seeds;
}

// Measurements beyond the two that the position takes. The priors take care of the rest.
int spare_of(const MotionClues& clues) {
  int spare = clues.track != nullptr ? 0 : -2;
  for (const Glimpse& glimpse : clues.glimpses) {
    spare += static_cast<int>(glimpse.timings.size()) - 1;
  }
  return spare;
}

}  // namespace

std::optional<Motion> fit_motion(const MotionClues& clues) {
  const int spare = spare_of(clues);
  if (spare < 1 || !clues.heights.hint(clues.glimpses.back().time, clues.regional_offset)) {
    return std::nullopt;
  }
  std::vector<Candidate> found;
  for (const Ecef& seed : clues.seed ? std::vector{*clues.seed} : seeds_of(clues.glimpses)) {
    if (const auto candidate = Descent(clues, seed).run()) {
      found.push_back(*candidate);
    }
  }
  const auto best = std::ranges::min_element(found, {}, &Candidate::chi_square);
  if (best == found.end() || best->chi_square > kDecisiveChiSquare + 2 * spare) {
    return std::nullopt;
  }
  const bool rivalled = std::ranges::any_of(found, [&](const Candidate& other) {
    return other.chi_square < best->chi_square + kDecisiveChiSquare &&
           (other.motion.place.position_ecef_m - best->motion.place.position_ecef_m).norm() >
               kSamePlaceM;
  });
  return rivalled ? std::nullopt : std::optional(best->motion);
}

}  // namespace wam::engine
