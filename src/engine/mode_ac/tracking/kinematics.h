// An aircraft's motion with its uncertainty, in the local frame of a place near it, and the linear
// algebra on that. A plain value that serial.h can encode.
#pragma once

#include <Eigen/Core>

#include "engine/mode_ac/degarbling/search_gate.h"
#include "engine/solving/solver.h"

namespace wam::engine {

// Where an aircraft is expected, so many seconds from what was last known of it.
struct Forecast {
  Ecef position = Ecef::Zero();
  Eigen::Vector3d velocity_m_per_s = Eigen::Vector3d::Zero();  // In ECEF.
  Eigen::Matrix3d covariance_m2 = Eigen::Matrix3d::Zero();     // East, north and up.
  double seconds = 0;

  [[nodiscard]] double level_m2() const { return covariance_m2(0, 0) + covariance_m2(1, 1); }
  void aim(SearchGate& gate) const {
    gate.position = position;
    gate.velocity_m_per_s = velocity_m_per_s;
    gate.covariance_m2 = covariance_m2;
  }
};

struct Kinematics {
  // East, north and up of the position, the same of the velocity, and the level acceleration.
  using Vector = Eigen::Matrix<double, 8, 1>;
  using Square = Eigen::Matrix<double, 8, 8>;

  Vector mean = Vector::Zero();
  Square covariance = Square::Zero();

  // From a mean to its position so many seconds later.
  [[nodiscard]] static Eigen::Matrix<double, 3, 8> to_position(double seconds);

  void advance(double seconds);  // Adds no noise.
  // For a change of the level acceleration or of the velocity, with that variance, at any moment of
  // the last so many seconds.
  void allow_turn(double seconds, double variance);
  void allow_swerve(double seconds, const Eigen::Vector3d& variances);

  // Given that its position is now known to be `shift_m` off, with that covariance.
  [[nodiscard]] Kinematics given(const Eigen::Vector3d& shift_m,
                                 const Eigen::Matrix3d& covariance_m2) const;
  void measure_up(Height up);

  // Takes the mean and the covariance of a mixture in which `other` has that share.
  void absorb(const Kinematics& other, double share);
  // Jeffreys' divergence of the level positions, velocities and accelerations, each taken alone.
  [[nodiscard]] double divergence(const Kinematics& other) const;

  // The acceleration turns with the velocity, so that a steady turn leaves no lag.
  [[nodiscard]] Vector mean_after(double seconds) const;
  [[nodiscard]] Forecast predict(const Ecef& origin, double seconds) const;  // Adds no noise.
};

}  // namespace wam::engine
