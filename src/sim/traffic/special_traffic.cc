#include "sim/traffic/special_traffic.h"

#include <algorithm>
#include <array>

namespace wam::sim {
namespace {

constexpr double kAntennaM = 4;  // Above the ground, on a parked aircraft.
constexpr double kCreepMPerS = 0.2;
constexpr Code kCircuitCode = 07010;
constexpr Code kSiteMonitorCode = 07777;

// How many fly together. The seed decides it for each kind.
int party_size(std::uint64_t seed, Special kind) {
  Random random(seed, Stream::kParty, static_cast<std::uint64_t>(kind));
  switch (kind) {
    case Special::kStacked:
      return 4 + static_cast<int>(random.below(5));
    case Special::kGlider:
      return 30;
    case Special::kInFormation:
      return 2 + static_cast<int>(random.below(3));
    case Special::kInCircuit:
      return 3 + static_cast<int>(random.below(4));
    case Special::kStranger:
      return 2;
    default:
      return 1;
  }
}

void shift(Route& route, const Point& by, double up_m) {
  for (Waypoint& waypoint : route.waypoints) {
    waypoint.point += by;
    waypoint.pressure_alt_m += up_m;
  }
}

// Plans for one member of a party. Every member makes the same draws from `home_`, which lasts for
// the whole run, and from `outing_`, which is new for each generation.
class PartyPlanner {
 public:
  PartyPlanner(const World& world, const RoutePlanner& routes, Special kind, int index,
               std::uint32_t generation, Random& own)
      : world_(world),
        routes_(routes),
        kind_(kind),
        party_(index / party_size(world.seed, kind)),
        member_(index % party_size(world.seed, kind)),
        own_(own),
        home_(world.seed, Stream::kParty, (party_ + 1ULL) << 8 | static_cast<unsigned>(kind)),
        outing_(home_(), Stream::kParty, generation),
        role_{.special = kind, .by_sight = true},
        flown_(generation == 0 ? outing_.uniform(0, 0.7) : 0),
        first_(generation == 0) {}

  Sortie plan() {
    Route route = plan_route();
    return {role_, Flight(std::move(route), flown_)};
  }

 private:
  Route plan_route() {
    role_.mode_ac_only = own_.chance(0.4);
    switch (kind_) {
      case Special::kStacked:
        return stack();
      case Special::kGlider:
        return thermal();
      case Special::kInFormation:
        return formation();
      case Special::kInCircuit:
        return circuit();
      case Special::kHovering:
        return hover();
      case Special::kTaxiing:
      case Special::kVehicle:
        return taxi();
      case Special::kStanding:
        return stand();
      case Special::kSiteMonitor:
        return site_monitor();
      case Special::kFarAway:
        return far_away();
      case Special::kImpostor:
        return impostor();
      case Special::kNewcomer:
      case Special::kUnderOneRadar:
        return newcomer();
      case Special::kStranger:
        return stranger();
      case Special::kBalloon:
        break;
    }
    return balloon();
  }

  Point near_airport(Random& random, double least_m, double most_m) const {
    const Point centre = routes_.airfield(random).place.point;
    const Point way = heading(random.angle());
    return centre + way * random.uniform(least_m, most_m);
  }

  Circling circling(double least_m, double most_m, double shortest_s, double longest_s) {
    return {own_.uniform(least_m, most_m), 2 * kPi / own_.uniform(shortest_s, longest_s),
            own_.angle()};
  }

  void spread_along_route() { flown_ = first_ ? own_.uniform(0, 0.7) : 0; }

  // Each has a level of its own. One party in three flies an airway one above another, one holds
  // that way, and one is spread round its holding pattern.
  Route stack() {
    role_.by_sight = false;
    Route route = party_ % 3 == 0 ? routes_.plan(FlightKind::kAirway, 0, outing_)
                                  : routes_.holding_pattern(home_);
    if (party_ % 3 == 2) {
      spread_along_route();
    }
    const double upward = route.waypoints.front().pressure_alt_m < 25 * kLevelM ? 1 : -1;
    shift(route, Point::Zero(), upward * member_ * kLevelM);
    route.circling = circling(50, 700, 300, 900);
    return route;
  }

  // All circle the same way round a core that drifts with the wind, at 20 to 30 m/s. In every other
  // thermal, all have only Mode A/C.
  Route thermal() {
    constexpr double kLifeS = 900;
    role_.mode_ac_only = role_.mode_ac_only || party_ % 2 == 0;
    role_.code = kVisualFlightCode;
    const Point core = near_airport(outing_, 8000, 40'000);
    const double wind_m_per_s = outing_.uniform(2, 8);
    const Point drift = heading(outing_.angle()) * wind_m_per_s * kLifeS;
    const double base_m = own_.uniform(500, 1400);
    Route route;
    route.waypoints = {
        routes_.above_ground(core, base_m, wind_m_per_s),
        routes_.above_ground(core + drift, base_m + own_.uniform(0.7, 1.8) * kLifeS, wind_m_per_s)};
    const double radius_m = own_.uniform(80, 180);
    route.circling = {radius_m, outing_.sign() * own_.uniform(20, 30) / radius_m, own_.angle()};
    shift(route, heading(own_.angle()) * 40, 0);
    return route;
  }

  // In echelon, 30 to 400 m apart. Half of the formations squawk one code.
  Route formation() {
    const FlightKind kind =
        outing_.chance(0.5) ? FlightKind::kFastTurning : FlightKind::kLowAndSlow;
    Route route = routes_.plan(kind, 0, outing_);
    role_.mode_ac_only = outing_.chance(0.5) || role_.mode_ac_only;
    const auto code = static_cast<Code>(1 + outing_.below(07000));
    role_.code = static_cast<Code>(outing_.chance(0.5) ? code : code + member_);
    const double apart_m = outing_.log_uniform(30, 400);
    shift(route, heading(outing_.angle()) * apart_m * member_, member_ * own_.uniform(0, 10));
    route.circling = circling(0.05 * apart_m, 0.2 * apart_m, 30, 90);
    return route;
  }

  // Touch and go at a small field, with the downwind leg at 1,000 ft.
  Route circuit() {
    role_.code = kCircuitCode;
    role_.mode_ac_only = own_.chance(0.7);
    const Point strip = near_airport(home_, 8000, 25'000);
    const Point along = heading(home_.angle());
    const Point aside = left_of(along) * own_.uniform(1300, 1900);
    const double speed = own_.uniform(35, 48);
    Route route{.turn_rad_per_s = 8 * kRadiansPerDegree, .climb_m_per_s = 4};
    for (int lap = 0; lap < 6; ++lap) {
      const Point final = strip - along * own_.uniform(2000, 3200);
      const Point upwind = strip + along * 2500;
      for (const auto& [point, clearance_m] :
           std::initializer_list<std::pair<Point, double>>{{strip, 10},
                                                           {upwind, 200},
                                                           {upwind + aside, 305},
                                                           {final + aside, 305},
                                                           {final, 150}}) {
        route.waypoints.push_back(routes_.above_ground(point, clearance_m, speed));
      }
    }
    spread_along_route();
    return route;
  }

  // Adds a halt of about `halt_s` at `from`, and then a straight run to `to`.
  void halt_and_move(Route& route, const Point& from, const Point& to, double halt_s,
                     double clearance_m, double speed) const {
    const Point way = (to - from).normalized();
    const Point ready = from + way * kCreepMPerS * halt_s;
    const double run_up_m = std::min(speed * 6, (to - ready).norm() / 3);
    route.waypoints.push_back(routes_.above_ground(from, clearance_m, kCreepMPerS));
    route.waypoints.push_back(routes_.above_ground(ready, clearance_m, kCreepMPerS));
    route.waypoints.push_back(routes_.above_ground(ready + way * 2, clearance_m, 3));
    route.waypoints.push_back(routes_.above_ground(ready + way * run_up_m, clearance_m, speed));
    route.waypoints.push_back(routes_.above_ground(to - way * run_up_m, clearance_m, speed));
  }

  Route hover() {
    Route route{.turn_rad_per_s = 25 * kRadiansPerDegree, .climb_m_per_s = 5};
    Point point = near_airport(own_, 2000, 30'000);
    const double clearance_m = own_.log_uniform(60, 600);
    for (int halt = 0; halt < 5; ++halt) {
      const Point way = heading(own_.angle());
      const Point next = point + way * own_.uniform(500, 3000);
      halt_and_move(route, point, next, own_.log_uniform(20, 240), clearance_m, 25);
      point = next;
    }
    route.circling = circling(1, 6, 15, 40);
    flown_ = 0;
    return route;
  }

  // Along and across the runway's direction, with a halt at each corner.
  Route taxi() {
    role_.on_ground = true;
    role_.mode_ac_only = kind_ == Special::kTaxiing && own_.chance(0.2);
    const Airfield& field = routes_.airfield(own_);
    Point offset{own_.uniform(-1500, 1500), own_.uniform(-600, 600)};
    const auto on_map = [&]() -> Point {
      return field.place.point + field.runway * offset.x() + left_of(field.runway) * offset.y();
    };
    Route route{.turn_rad_per_s = 25 * kRadiansPerDegree};
    for (int leg = 0; leg < 6; ++leg) {
      const Point from = on_map();
      offset[leg % 2] -= std::copysign(own_.uniform(300, 1000), offset[leg % 2]);
      const double halt_s = own_.log_uniform(3, 60);
      halt_and_move(route, from, on_map(), halt_s, kAntennaM, own_.uniform(6, 14));
    }
    spread_along_route();
    return route;
  }

  // A route of one metre that takes `life_s`.
  [[nodiscard]] Route stay(const Point& point, double clearance_m, double life_s) const {
    const Waypoint here = routes_.above_ground(point, clearance_m, 1 / life_s);
    return {{here, {point + Point::UnitX(), here.pressure_alt_m, here.speed_m_per_s}}};
  }

  // On the apron, where stands are 70 m apart.
  Route stand() {
    constexpr int kStandsInRow = 20;
    role_.on_ground = true;
    role_.mode_ac_only = own_.chance(0.2);
    role_.code = own_.chance(0.5) ? std::optional<Code>(02000) : std::nullopt;
    const Airfield& field = routes_.airfield(home_);
    const int row = party_ / kStandsInRow;
    const Point stand = field.place.point + field.runway * 70 * (party_ % kStandsInRow) +
                        left_of(field.runway) * (900 + 120 * row);
    return stay(stand, kAntennaM, own_.uniform(300, 1800));
  }

  // A transponder on a mast, by which a radar checks itself. Half claim to be far above all
  // traffic.
  Route site_monitor() {
    role_.code = kSiteMonitorCode;
    role_.mode_ac_only = party_ % 4 != 3;
    role_.preset_ft = party_ % 2 == 0 ? std::optional(60'000) : std::nullopt;
    const Point mast = near_airport(home_, 2000, 20'000);
    return stay(mast, home_.uniform(20, 120), kForever);
  }

  // A transmitter on the ground that makes up an airliner, and another after ten minutes.
  Route impostor() {
    role_.mode_ac_only = false;
    role_.preset_ft = 1000 * static_cast<std::int32_t>(30 + own_.below(10));
    const Point roof = near_airport(home_, 2000, 20'000);
    return stay(roof, home_.uniform(10, 60), 600);
  }

  // At cruising level along one edge of the map, 30 to 300 km outside it.
  Route far_away() {
    role_.by_sight = false;
    role_.mode_ac_only = own_.chance(0.15);
    const auto axis = static_cast<Eigen::Index>(own_.below(2));
    const Point half = world_.map.half_size();
    const double side = own_.sign();
    const double direction = own_.sign();
    const double level_m = static_cast<double>(30 + own_.below(12)) * kLevelM;
    const double speed = own_.uniform(205, 265);
    Route route;
    for (const double end : {-direction, direction}) {
      Point point = half * end;
      point[axis] = side * (half[axis] + own_.uniform(30'000, 300'000));
      route.waypoints.push_back({point, level_m, speed});
    }
    return route;
  }

  // It rises at 5 m/s from 50,000 ft, and then floats at 90,000 to 120,000 ft.
  Route balloon() {
    constexpr double kRiseMPerS = 5;
    role_.by_sight = false;
    role_.mode_ac_only = party_ % 4 == 3;
    const Point start = near_airport(own_, 0, 40'000);
    const double speed = own_.uniform(4, 15);
    const Point wind = heading(own_.angle()) * speed;
    const double float_m = own_.uniform(90, 120) * kLevelM;
    const double rise_s = (float_m - 50 * kLevelM) / kRiseMPerS;
    return {{{start, 50 * kLevelM, speed},
             {start + wind * rise_s, float_m, speed},
             {start + wind * 3 * rise_s, float_m, speed}}};
  }

  void switch_on_in_flight() {
    role_.mode_ac_only = true;
    role_.silent_for_s = own_.uniform(12, 40);
  }

  // Of every three, one is light, one flies an airway and one turns hard.
  Route newcomer() {
    constexpr std::array kKinds{FlightKind::kLowAndSlow, FlightKind::kAirway,
                                FlightKind::kFastTurning};
    switch_on_in_flight();
    role_.under_one_radar = kind_ == Special::kUnderOneRadar;
    return routes_.plan(kKinds.at(static_cast<std::size_t>(party_) % kKinds.size()), 0, outing_);
  }

  // The second of a pair switches on 300 m to 20 km from the first, with its code and altitude.
  // In every other pair the first has Mode S.
  Route stranger() {
    const FlightKind kind = outing_.chance(0.5) ? FlightKind::kAirway : FlightKind::kLowAndSlow;
    Route route = routes_.plan(kind, 0, outing_);
    role_.code = static_cast<Code>(1 + outing_.below(07000));
    role_.mode_ac_only = party_ % 2 == 0;
    if (member_ == 1) {
      switch_on_in_flight();
      const Point way = heading(own_.angle());
      shift(route, way * own_.log_uniform(300, 20'000), 0);
    }
    return route;
  }

  const World& world_;
  const RoutePlanner& routes_;
  Special kind_;
  int party_;
  int member_;
  Random& own_;
  Random home_;
  Random outing_;
  Role role_;
  double flown_;
  bool first_;
};

}  // namespace

std::optional<Sortie> special_sortie(const World& world, const RoutePlanner& routes, int index,
                                     std::uint32_t generation, Random& random) {
  for (std::size_t kind = 0; kind < kSpecialNames.size() && index >= 0; ++kind) {
    const int count = world.scenario.special.at(kind);
    if (index < count) {
      return PartyPlanner(world, routes, static_cast<Special>(kind), index, generation, random)
          .plan();
    }
    index -= count;
  }
  return std::nullopt;
}

}  // namespace wam::sim
