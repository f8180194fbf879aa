// Learns how much the air slows replies, from what their solves leave unexplained.
//
// Delay in proportion to range passes mostly for height: with the refractivity wholly wrong,
// heights are more than 100 m off. But range and height do not act alike on near and far stations,
// so each reply with stations to spare tells a little. It is a least-squares fit of Air's two
// numbers, with each reply's position and send time eliminated. One fit serves the whole network.
//
// The clocks come from beacons through the same air, so a new fit moves them. Were that left out of
// the slopes, a small network's fit would chase its own effect, and run away within hours.
#pragma once

#include <Eigen/Core>
#include <optional>
#include <span>
#include <tuple>

#include "engine/solving/solver.h"
#include "geo/time.h"

namespace wam::engine {

class AirStudy {
 public:
  // `fix` is the solution of `group`, whose timings carry air(). `clock_paths_m` has the length of
  // air that each timing's clock rests on: the beacons' replies are slowed too.
  // Returns how far its timed height would rise for each unit of departure(), if it was of use.
  std::optional<Eigen::Vector2d> add(std::span<const Timing> group,
                                     std::span<const float> clock_paths_m, const Fix& fix);

  // Fits anew, after `elapsed`.
  void update(Duration elapsed);

  [[nodiscard]] Air air() const { return air_; }
  // Of its two parts from the reference atmosphere, in units of the refractivity at sea level.
  [[nodiscard]] Eigen::Vector2d departure() const;
  // Of something that changes by `slope` for each unit of departure().
  [[nodiscard]] double variance_of(const Eigen::Vector2d& slope) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.air_, self.studied_s_, self.information_, self.moments_);
  }

 private:
  Air air_;
  double studied_s_ = 0;
  // Normal equations for the departure from the reference atmosphere.
  Eigen::Matrix2d information_ = Eigen::Matrix2d::Zero();
  Eigen::Vector2d moments_ = Eigen::Vector2d::Zero();
};

}  // namespace wam::engine
