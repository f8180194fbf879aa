// An aircraft's motion with its uncertainty, in the local frame of a place near it, and the linear
// algebra on that. A plain value that serial.h can encode.
#pragma once

#include <Eigen/Core>

#include "engine/mode_ac/degarbling/quest.h"
#include "engine/solving/solver.h"

namespace wam::engine {

struct Kinematics {
  // East, north and up of the position, the same of the velocity, and the level acceleration.
  using Vector = Eigen::Matrix<double, 8, 1>;
  using Square = Eigen::Matrix<double, 8, 8>;

  Vector mean = Vector::Zero();
  Square covariance = Square::Zero();

  // From a mean to its position so many seconds later.
  [[nodiscard]] static Eigen::Matrix<double, 3, 8> to_position(double seconds);

  void advance(double seconds);  // Adds no noise.
  // For a change of the level acceleration or of the climb, with that variance, at any moment of
  // the last so many seconds.
  void allow_turn(double seconds, double variance);
  void allow_climb(double seconds, double variance);

  // Given that its position is now known to be `shift_m` off, with that covariance.
  [[nodiscard]] Kinematics given(const Eigen::Vector3d& shift_m,
                                 const Eigen::Matrix3d& covariance_m2) const;
  void measure_up(Height up);

  // Takes the mean and the covariance of a mixture in which `other` has that share.
  void absorb(const Kinematics& other, double share);
  // Jeffreys' divergence of the level positions, velocities and accelerations, each taken alone.
  [[nodiscard]] double divergence(const Kinematics& other) const;

  // Sets the place, velocity and covariance of a quest whose middle is `seconds` later.
  void aim(Quest& quest, const Ecef& origin, double seconds) const;
};

}  // namespace wam::engine
