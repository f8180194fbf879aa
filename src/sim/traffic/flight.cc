#include "sim/traffic/flight.h"

#include <algorithm>
#include <utility>

namespace wam::sim {
namespace {

constexpr double kRollTimeS = 2;  // From wings level to the steepest turn.
constexpr double kSteeringTimeS = 4;
constexpr double kThrustMPerS2 = 1;
constexpr double kPitchMPerS2 = 1.5;

double approach(double value, double wanted, double most_change) {
  return value + std::clamp(wanted - value, -most_change, most_change);
}

}  // namespace

Flight::Flight(Route route, double flown) : route_(std::move(route)) {
  const auto& points = route_.waypoints;
  const auto leg_m = [&](std::size_t to) {
    return (points[to].point - points[to - 1].point).norm();
  };
  double left_m = 0;
  for (std::size_t to = 1; to < points.size(); ++to) {
    left_m += flown * leg_m(to);
  }
  for (; next_ + 1 < points.size() && left_m >= leg_m(next_); ++next_) {
    left_m -= leg_m(next_);
  }
  const Waypoint& a = points[next_ - 1];
  const Waypoint& b = points[next_];
  const double length_m = std::max(leg_m(next_), 1.0);
  const double along = left_m / length_m;
  heading_ = angle_of(b.point - a.point);
  speed_m_per_s_ = std::lerp(a.speed_m_per_s, b.speed_m_per_s, along);
  to_ = {a.point + (b.point - a.point) * along, heading(heading_) * speed_m_per_s_,
         std::lerp(a.pressure_alt_m, b.pressure_alt_m, along),
         std::clamp((b.pressure_alt_m - a.pressure_alt_m) * speed_m_per_s_ / length_m,
                    -route_.climb_m_per_s, route_.climb_m_per_s)};
  from_ = to_;
}

// A waypoint counts as reached within a turn's radius, or once it is abeam of the leg.
bool Flight::reached_waypoint() const {
  const Point& target = route_.waypoints[next_].point;
  const Point ahead = target - to_.point;
  const bool last = next_ + 1 == route_.waypoints.size();
  return ahead.dot(target - route_.waypoints[next_ - 1].point) <= 0 ||
         (!last && ahead.norm() < speed_m_per_s_ / route_.turn_rad_per_s);
}

void Flight::advance(double step_s) {
  flown_s_ += std::exchange(step_s_, step_s);
  from_ = to_;
  const Waypoint& target = route_.waypoints[std::min(next_, route_.waypoints.size() - 1)];
  const Point ahead = target.point - from_.point;
  const double off_course = std::remainder(angle_of(ahead) - heading_, 2 * kPi);
  const double limit = route_.turn_rad_per_s;
  turn_rad_per_s_ =
      approach(turn_rad_per_s_, std::clamp(off_course / kSteeringTimeS, -limit, limit),
               limit * step_s / kRollTimeS);
  heading_ += turn_rad_per_s_ * step_s;

  const double to_go_s = std::max(ahead.norm() / speed_m_per_s_, kSteeringTimeS);
  speed_m_per_s_ += step_s * std::clamp((target.speed_m_per_s - speed_m_per_s_) / to_go_s,
                                        -kThrustMPerS2, kThrustMPerS2);
  const double wanted_climb = std::clamp((target.pressure_alt_m - from_.pressure_alt_m) / to_go_s,
                                         -route_.climb_m_per_s, route_.climb_m_per_s);
  to_.velocity = heading(heading_) * speed_m_per_s_;
  to_.climb_m_per_s = approach(from_.climb_m_per_s, wanted_climb, kPitchMPerS2 * step_s);
  to_.point += (from_.velocity + to_.velocity) * step_s / 2;
  to_.pressure_alt_m += (from_.climb_m_per_s + to_.climb_m_per_s) * step_s / 2;
  if (!finished() && reached_waypoint()) {
    ++next_;
  }
}

Motion Flight::at(double into_step_s) const {
  const double share = into_step_s / step_s_;
  const Point velocity = from_.velocity + (to_.velocity - from_.velocity) * share;
  const double climb_m_per_s = std::lerp(from_.climb_m_per_s, to_.climb_m_per_s, share);
  Motion motion{from_.point + (from_.velocity + velocity) * into_step_s / 2, velocity,
                from_.pressure_alt_m + (from_.climb_m_per_s + climb_m_per_s) * into_step_s / 2,
                climb_m_per_s};
  if (const Circling& circling = route_.circling; circling.radius_m > 0) {
    const Point arm =
        heading(circling.phase + circling.rad_per_s * (flown_s_ + into_step_s)) * circling.radius_m;
    motion.point += arm;
    motion.velocity += left_of(arm) * circling.rad_per_s;
  }
  return motion;
}

}  // namespace wam::sim
