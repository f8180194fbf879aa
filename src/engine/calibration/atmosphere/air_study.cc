#include "engine/calibration/atmosphere/air_study.h"

#include <Eigen/LU>
#include <algorithm>

#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// The uniform part is fitted in units of the refractivity at the ground, like the layered part.
constexpr double kUnit = refractivity(0.0);

// Weather moves the layered part by a fifth. Anything from a vacuum to air that does not thin must
// be within reach too.
constexpr double kLayeredSigma = 0.5;
constexpr double kUniformSigma = 0.5;
constexpr double kMostDeparture = 1.5;
// Of both together: 440 N-units, as in the dampest tropical air.
constexpr double kMostAtGround = 0.4;
// The prior's scale halves in this time, and ends at this. At 0.1 the ellipse of eight stations
// held 84% after six hours.
constexpr double kNarrowingS = 120;
constexpr double kSettledSigma = 0.05;

// Early replies were solved with biases that were not yet learned, so memory grows with age.
constexpr double kMemoryShare = 0.3;
constexpr double kShortestMemoryS = 1;
constexpr double kLongestMemoryS = 300;

constexpr int kFewestSpare = 2;
constexpr double kWorstMisfit = 4;
// The height is held only loosely, because the map of heights depends on the answer.
constexpr double kHeightSigmaM = 300;

Eigen::Vector2d departure_of(const Air& air) { return {air.layered - 1, air.uniform / kUnit}; }

Eigen::Matrix2d prior_information() {
  return Eigen::Vector2d{1 / square(kLayeredSigma), 1 / square(kUniformSigma)}.asDiagonal();
}

// A small network can hardly tell the air from its own lasting errors, which push the fit the same
// way for hours. So as time passes the prior narrows to what weather does. It has Cauchy's tails,
// and so lets be an air that has proved quite unlike the reference.
Eigen::Matrix2d settled_prior(const Eigen::Vector2d& departure, double studied_s) {
  const double sigma = std::max(kSettledSigma, kLayeredSigma / (1 + studied_s / kNarrowingS));
  return Eigen::Matrix2d::Identity() * 2 / (2 * square(sigma) + departure.squaredNorm());
}

// Neither part of the air can be negative. Where one would be, the other is fitted without it.
Eigen::Vector2d best_fit(const Eigen::Matrix2d& information, const Eigen::Vector2d& moments) {
  const Eigen::Vector2d vacuum = departure_of({0, 0});
  Eigen::Vector2d fit = information.inverse() * moments;
  const int held = fit.y() < vacuum.y() ? 1 : 0;
  if (const int other = 1 - held; fit[held] < vacuum[held]) {
    fit[held] = vacuum[held];
    fit[other] =
        (moments[other] - information(other, held) * fit[held]) / information(other, other);
  }
  fit = fit.cwiseMax(vacuum).cwiseMin(kMostDeparture);
  return fit.sum() > kMostAtGround ? Eigen::Vector2d(fit * (kMostAtGround / fit.sum())) : fit;
}

}  // namespace

std::optional<Eigen::Vector2d> AirStudy::add(std::span<const Timing> group,
                                             std::span<const float> clock_paths_m, const Fix& fix) {
  if (fix.spare < kFewestSpare || fix.chi_square > kWorstMisfit * fix.spare) {
    return std::nullopt;
  }
  // Position and send time; the two numbers of the air; the residual.
  using Row = Eigen::Matrix<double, 7, 1>;
  Eigen::Matrix<double, 7, 7> sums = Eigen::Matrix<double, 7, 7>::Zero();
  const Vertical vertical = vertical_at(fix.position_ecef_m);
  sums.topLeftCorner<3, 3>() = vertical.up * vertical.up.transpose() / square(kHeightSigmaM);
  for (std::size_t i = 0; i < group.size(); ++i) {
    if ((fix.used >> i & 1U) == 0) {
      continue;
    }
    const Timing& timing = group[i];
    const Eigen::Vector3d away = fix.position_ecef_m - timing.station_ecef_m;
    const double distance_m = std::max(away.norm(), 1.0);
    const double layered_m =
        distance_m *
        mean_refractivity(square(distance_m), timing.station_height_m, vertical.height_m);
    const Eigen::Vector2d in_clock_m =
        clock_paths_m[i] * Eigen::Vector2d{refractivity(timing.station_height_m), kUnit};
    Row row;
    row << away / distance_m, 1, Eigen::Vector2d{layered_m, distance_m * kUnit} - in_clock_m,
        (timing.time_ns - fix.sent_ns) * kLightMetresPerNs - distance_m - layered_m -
            in_clock_m.dot(departure());
    sums += row / (timing.variance_ns2 * square(kLightMetresPerNs)) * row.transpose();
  }
  const Eigen::Matrix4d covariance = sums.topLeftCorner<4, 4>().inverse();
  const Eigen::Matrix<double, 4, 3> absorbed = covariance * sums.block<4, 3>(0, 4);
  const Eigen::Matrix<double, 2, 3> left =
      sums.block<2, 3>(4, 4) - sums.block<2, 4>(4, 0) * absorbed;
  // The share of any change in height that its loose hold keeps from showing.
  const double held =
      vertical.up.dot(covariance.topLeftCorner<3, 3>() * vertical.up) / square(kHeightSigmaM);
  if (!left.allFinite() || left(0, 0) <= 0 || left(1, 1) <= 0 || held >= 1) {
    return std::nullopt;
  }
  const double weight = 1 / std::max(1.0, fix.chi_square / fix.spare);
  information_ += weight * left.leftCols<2>();
  moments_ += weight * left.col(2);
  return absorbed.topLeftCorner<3, 2>().transpose() * vertical.up / (held - 1);
}

Eigen::Vector2d AirStudy::departure() const { return departure_of(air_); }

double AirStudy::variance_of(const Eigen::Vector2d& slope) const {
  return slope.dot((information_ + prior_information()).inverse() * slope);
}

void AirStudy::update(Duration elapsed) {
  if (information_(0, 0) <= 0) {
    return;
  }
  const Eigen::Vector2d departure =
      best_fit(information_ + settled_prior(departure_of(air_), studied_s_), moments_);
  air_ = {static_cast<float>(1 + departure.x()), static_cast<float>(kUnit * departure.y())};
  studied_s_ += to_seconds(elapsed);
  const double memory_s = std::clamp(kMemoryShare * studied_s_, kShortestMemoryS, kLongestMemoryS);
  const double kept = maths::exp(-to_seconds(elapsed) / memory_s);
  information_ *= kept;
  moments_ *= kept;
}

}  // namespace wam::engine
