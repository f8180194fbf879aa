#include "sim/traffic/routes.h"

#include <algorithm>
#include <cmath>

namespace wam::sim {
namespace {

constexpr double kGlideSlope = 0.0524;  // 3 degrees.
constexpr double kFinalM = 18'000;
constexpr double kLowestM = 60;  // Flights begin and end this far above the runway.
constexpr double kAirwayLegM = 110'000;
constexpr double kInsideMap = 0.96;

double to_level_m(double pressure_alt_m) { return std::ceil(pressure_alt_m / kLevelM) * kLevelM; }

Point scatter(double sigma_m, Random& random) {
  return {random.normal(sigma_m), random.normal(sigma_m)};
}

// Two laps of a racetrack with one-minute legs.
void add_hold(Route& route, const Waypoint& fix, const Point& inbound) {
  const Point back = -inbound * 60 * fix.speed_m_per_s;
  const Point across = -left_of(inbound) * 2 * fix.speed_m_per_s / route.turn_rad_per_s;
  for (int lap = 0; lap < 2; ++lap) {
    for (const Point& corner : {across, Point(across + back), back, Point(0, 0)}) {
      route.waypoints.push_back({fix.point + corner, fix.pressure_alt_m, fix.speed_m_per_s});
    }
  }
}

std::size_t corridor_of(std::size_t slot, const World& world) {
  const std::size_t count = world.corridors.size();
  const double taper = world.scenario.corridor_taper;
  if (taper == 1) {
    return slot * count / world.scenario.corridor_aircraft;
  }
  // The first k corridors have (1 - taper^k) / (1 - taper^count) of the slots.
  const double share = (static_cast<double>(slot) + 0.5) / world.scenario.corridor_aircraft;
  return static_cast<std::size_t>(std::log(1 - share * (1 - std::pow(taper, count))) /
                                  std::log(taper));
}

}  // namespace

FlightKind draw_flight_kind(bool mode_ac_only, Random& random) {
  // Running totals, in the order of FlightKind; the rest turn fast.
  constexpr std::array kModeS{0.60, 0.73, 0.77, 0.89, 0.98};
  constexpr std::array kModeAc{0.25, 0.35, 0.38, 0.47, 0.95};
  const auto& totals = mode_ac_only ? kModeAc : kModeS;
  return static_cast<FlightKind>(std::ranges::upper_bound(totals, random.unit()) - totals.begin());
}

RoutePlanner::RoutePlanner(const World& world) : world_(world) {
  Random random(world.seed, Stream::kRoutes);
  const Point half = world.map.half_size() * kInsideMap;
  const int count = 6 + world.scenario.aircraft / 50;
  for (int i = 0; i < count; ++i) {
    Point from = world.map.anywhere(random) * kInsideMap;
    Point to = world.map.anywhere(random) * kInsideMap;
    const auto axis = static_cast<Eigen::Index>(random.below(2));
    from[axis] = -half[axis];
    to[axis] = half[axis];
    const int legs = 2 + static_cast<int>((to - from).norm() / kAirwayLegM);
    auto& fixes = airways_.emplace_back();
    for (int leg = 0; leg <= legs; ++leg) {
      const Point fix = from + (to - from) * leg / legs + scatter(half.y() / 20, random);
      fixes.emplace_back(fix.cwiseMax(-half).cwiseMin(half));
    }
  }
}

Route RoutePlanner::plan(FlightKind kind, std::size_t slot, Random& random) const {
  switch (kind) {
    case FlightKind::kAirway:
      return airway(random);
    case FlightKind::kArrival:
    case FlightKind::kHold:
      return arrival(kind == FlightKind::kHold, random);
    case FlightKind::kDeparture:
      return departure(random);
    case FlightKind::kCorridor:
      return corridor(slot, random);
    default:
      return roam(kind == FlightKind::kFastTurning, random);
  }
}

const Airfield& RoutePlanner::airfield(Random& random) const {
  while (true) {
    const Airfield& drawn = random.pick(world_.airfields);
    if (random.chance(drawn.weight)) {
      return drawn;
    }
  }
}

Waypoint RoutePlanner::above_ground(const Point& point, double clearance_m, double speed) const {
  return {point, world_.weather.pressure_alt_m(point, world_.map.ground_m(point) + clearance_m),
          speed};
}

// `angle` is from the runway's direction.
Point RoutePlanner::terminal_fix(const Airfield& airfield, double angle, double range_m) const {
  const Point fix = airfield.place.point + heading(angle_of(airfield.runway) + angle) * range_m;
  return world_.map.clamp(fix / kInsideMap) * kInsideMap;
}

// Opposite directions fly alternate levels.
Route RoutePlanner::airway(Random& random) const {
  std::vector<Point> fixes = random.pick(airways_);
  const bool reversed = random.chance(0.5);
  if (reversed) {
    std::ranges::reverse(fixes);
  }
  const bool jet = random.chance(0.85);
  const auto pair_of_levels = static_cast<double>(jet ? 14 + random.below(7) : 6 + random.below(7));
  double level_m = (2 * pair_of_levels + (reversed ? 1 : 0)) * kLevelM;
  const double speed = jet ? random.uniform(205, 265) : random.uniform(115, 165);
  const Point offset = scatter(900, random);
  Route route{.turn_rad_per_s = 1.3 * kRadiansPerDegree};
  for (const Point& fix : fixes) {
    const Point point = fix + offset;
    if (!route.waypoints.empty() && random.chance(0.15)) {
      const Point from = route.waypoints.back().point;
      level_m = std::clamp(level_m + 2 * kLevelM * random.sign(), 10 * kLevelM, 43 * kLevelM);
      route.waypoints.push_back({from + (point - from) * 0.2, level_m, speed});
    }
    route.waypoints.push_back({point, level_m, speed});
  }
  return route;
}

Route RoutePlanner::arrival(bool holds, Random& random) const {
  const Airfield& field = airfield(random);
  const double side = random.sign();
  const double gate = side * (random.chance(0.5) ? 1.2 : 2.5);
  const double pace = random.uniform(0.85, 1.1);
  const Point entry = terminal_fix(field, gate + random.normal(0.15), 120'000);
  const Point fix = terminal_fix(field, gate, 45'000) + scatter(1500, random);
  Waypoint stack = above_ground(fix, random.uniform(2100, holds ? 4800 : 3300), 120 * pace);
  stack.pressure_alt_m = to_level_m(stack.pressure_alt_m);

  Route route;
  const double descent_m = (entry - fix).norm() * kGlideSlope;
  route.waypoints = {{entry, stack.pressure_alt_m + descent_m, 190 * pace}, stack};
  if (holds) {
    add_hold(route, stack, (field.place.point - fix).normalized());
  }
  const Point threshold = field.place.point + left_of(field.runway) * 700 * side;
  const Point final = threshold - field.runway * kFinalM;
  const Point base =
      final + left_of(field.runway) * 8000 * side - field.runway * random.uniform(2000, 10'000);
  route.waypoints.push_back(above_ground(base, 1300, 100 * pace));
  route.waypoints.push_back(above_ground(final, kFinalM * kGlideSlope, 85 * pace));
  route.waypoints.push_back(above_ground(threshold, kLowestM, 70 * pace));
  return route;
}

Route RoutePlanner::holding_pattern(Random& random) const {
  const Airfield& field = airfield(random);
  const double angle = random.angle();
  Waypoint fix =
      above_ground(terminal_fix(field, angle, random.uniform(15'000, 40'000)), 2100, 115);
  fix.pressure_alt_m = to_level_m(fix.pressure_alt_m);
  Route route{{fix}};
  for (int pair_of_laps = 0; pair_of_laps < 3; ++pair_of_laps) {
    add_hold(route, fix, (field.place.point - fix.point).normalized());
  }
  return route;
}

Route RoutePlanner::departure(Random& random) const {
  const Airfield& field = airfield(random);
  const double gate = 0.9 * (static_cast<double>(random.below(5)) - 2) + random.normal(0.1);
  const double pace = random.uniform(0.85, 1.1);
  const Point lift_off = field.place.point + field.runway * 2500;
  const double straight_m = random.uniform(5000, 10'000);
  Route route;
  route.waypoints = {
      above_ground(lift_off, kLowestM, 80 * pace),
      above_ground(lift_off + field.runway * straight_m, straight_m * 0.11, 110 * pace),
      above_ground(terminal_fix(field, gate, 45'000), random.uniform(3000, 4200), 160 * pace),
      above_ground(terminal_fix(field, gate, 140'000), random.uniform(7500, 9800), 220 * pace)};
  return route;
}

// Light aircraft wander at a steady level. Fast ones pull about 4 g and change height all the time.
Route RoutePlanner::roam(bool fast, Random& random) const {
  Point point = world_.map.on_land(random) * 0.9;
  if (!fast && random.chance(0.4)) {
    point = airfield(random).place.point;
    point += scatter(12'000, random);
  }
  const double speed = fast ? random.uniform(170, 280) : random.uniform(30, 75);
  const double turn_deg_per_s = fast ? random.uniform(6, 10) : random.uniform(3, 6);
  Route route{.turn_rad_per_s = turn_deg_per_s * kRadiansPerDegree,
              .climb_m_per_s = fast ? 50.0 : 4.0};
  const double clearance_m = fast ? random.uniform(2500, 8000) : random.uniform(300, 1800);
  double course = random.angle();
  for (int leg = 0; leg < (fast ? 20 : 7); ++leg) {
    Waypoint next =
        above_ground(point, clearance_m + (fast ? random.uniform(-900, 900) : 0), speed);
    next.pressure_alt_m = to_level_m(2 * next.pressure_alt_m) / 2;
    route.waypoints.push_back(next);
    course += fast ? random.uniform(-2.4, 2.4) : random.normal(0.8);
    const double leg_m = random.uniform(6000, 14'000);
    const Point ahead = (point + heading(course) * leg_m) / kInsideMap;
    if (world_.map.clamp(ahead) != ahead) {
      course = angle_of(-point);
    }
    point += heading(course) * leg_m;
  }
  return route;
}

// Four in ten fly one level. All drift sideways and differ in speed, so they cross and overtake.
Route RoutePlanner::corridor(std::size_t slot, Random& random) const {
  const Corridor& lane = world_.corridors.at(corridor_of(slot, world_));
  const Point along = lane.exit - lane.entry;
  const auto at = [&](double share) -> Point {
    return lane.entry + along * share +
           left_of(along.normalized()) * lane.half_width_m * random.uniform(-0.9, 0.9);
  };
  const auto levels_up = static_cast<double>(random.chance(0.4) ? 2 : random.below(8));
  const double level_m =
      to_level_m(above_ground(lane.exit, 1200, 0).pressure_alt_m) + levels_up * kLevelM;
  const double speed = random.uniform(75, 125);
  Route route;
  route.waypoints = {{at(0), level_m, speed},
                     {at(0.35), level_m, speed},
                     {at(0.7), level_m, speed * 0.9},
                     above_ground(at(1), 450 + 150 * levels_up, speed * 0.75)};
  return route;
}

}  // namespace wam::sim
