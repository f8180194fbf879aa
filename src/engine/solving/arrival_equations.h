// The arrival times of one reply, linearised about a position. The send time is linear in them, so
// it is eliminated by centring, which leaves a 3 by 3 system in east, north and up.
//
// Stations are worked on four at a time, in floats. Places and times are taken from those of the
// first station, so that rounding costs a few centimetres, and centred before they are multiplied,
// so that poor geometry keeps its digits.
#pragma once

#include <Eigen/Core>
#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "engine/solving/quad.h"
#include "engine/solving/solver.h"
#include "geo/geodesy.h"

namespace wam::engine {

class ArrivalEquations {
 public:
  struct Normal {
    Eigen::Matrix3d information;
    Eigen::Vector3d gradient;
    Eigen::Vector3d mean_direction;
    double sent_m = 0;  // The send time that fits best, as a distance that light covers.
    double chi_square = 0;
    double weight = 0;
    double nearest_m = 0;
  };

  // The same system with the reciprocal of each range in place of its residual.
  struct Curvature {
    Eigen::Vector3d gradient;
    double mean_per_m = 0;
    double chi_square = 0;
  };

  // At least one, and at most kMostArrivals.
  explicit ArrivalEquations(std::span<const Timing> group);

  // `axes` and `height_m` are those of `position`.
  const Normal& linearise(const Ecef& position, const Eigen::Matrix3d& axes, double height_m);
  [[nodiscard]] const Normal& normal() const { return normal_; }
  [[nodiscard]] const Ecef& position() const { return position_; }
  [[nodiscard]] Curvature curvature() const;  // As last linearised.

  // The arrival that fits worst after `step_m` to a solution with that covariance, by its squared
  // residual in its own standard deviations. Empty if that is below `least_score`.
  [[nodiscard]] std::optional<std::size_t> worst_after(const Eigen::Vector3d& step_m,
                                                       const Eigen::Matrix3d& covariance_m2,
                                                       double least_score) const;

  // The arrival that is farthest from the median residual, if it is kilometres off.
  [[nodiscard]] std::optional<std::size_t> wildest() const;

  void leave_out(std::size_t arrival);
  [[nodiscard]] std::uint32_t used() const { return used_; }
  [[nodiscard]] int used_count() const { return used_count_; }
  [[nodiscard]] double lasting_share() const;

 private:
  struct Block {
    std::array<Quad, 3> station_m;
    Quad station_height_m;
    Quad time_m;
    Quad layered_air;
    Quad uniform_air;
    Quad weight;  // Zero for an arrival that is left out, and for padding.
    Quad lasting_share;
    Quad per_range;
    // As last linearised, less their weighted means.
    std::array<Quad, 3> direction;
    Quad residual_m;
  };

  [[nodiscard]] std::span<Block> blocks() { return {blocks_.data(), block_count_}; }
  [[nodiscard]] std::span<const Block> blocks() const { return {blocks_.data(), block_count_}; }
  Quad measure(const Eigen::Matrix3f& axes, float height_m);
  void sum_centred(Quad means);

  Ecef origin_;
  double origin_ns_;
  std::uint32_t used_;
  int used_count_;
  std::size_t block_count_;
  Ecef position_;
  Normal normal_;
  std::array<Block, kMostArrivals / kQuadWidth> blocks_;
};

// Below this share of its variance left in its residual, a measurement cannot be tested.
constexpr float kLeastRedundancy = 1e-3F;

}  // namespace wam::engine
