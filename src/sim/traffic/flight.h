// An aircraft's motion: it banks, climbs and changes speed, within its limits, to follow a route.
#pragma once

#include <vector>

#include "sim/world/map.h"

namespace wam::sim {

struct Waypoint {
  Point point;
  double pressure_alt_m = 0;
  double speed_m_per_s = 0;
};

// A circle that is flown around the point that follows the route.
struct Circling {
  double radius_m = 0;
  double rad_per_s = 0;
  double phase = 0;
};

struct Route {
  std::vector<Waypoint> waypoints;  // At least two.
  double turn_rad_per_s = 3 * kRadiansPerDegree;
  double climb_m_per_s = 15;
  Circling circling;
};

struct Motion {
  Point point = Point::Zero();
  Point velocity = Point::Zero();
  double pressure_alt_m = 0;
  double climb_m_per_s = 0;
};

class Flight {
 public:
  // Starts with the share `flown` of the route's length behind it.
  Flight(Route route, double flown);

  // Moves on to the next `step_s` seconds, over which acceleration is constant.
  void advance(double step_s);
  [[nodiscard]] Motion at(double into_step_s) const;
  [[nodiscard]] bool finished() const { return next_ == route_.waypoints.size(); }

 private:
  [[nodiscard]] bool reached_waypoint() const;

  Route route_;
  std::size_t next_ = 1;
  Motion from_;
  Motion to_;
  double step_s_ = 1;
  double flown_s_ = -1;  // Before this step.
  double heading_ = 0;
  double turn_rad_per_s_ = 0;
  double speed_m_per_s_ = 0;
};

}  // namespace wam::sim
