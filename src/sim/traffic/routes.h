// Where each kind of traffic flies.
#pragma once

#include <cstdint>
#include <vector>

#include "sim/traffic/flight.h"
#include "sim/world/world.h"

namespace wam::sim {

constexpr double kLevelM = 1000 * kMetresPerFoot;

enum class FlightKind : std::uint8_t {
  kAirway,
  kArrival,
  kHold,  // An arrival that first flies laps of a holding pattern.
  kDeparture,
  kLowAndSlow,
  kFastTurning,
  kCorridor,
};

// Older transponders are mostly in light aircraft. Never yields kCorridor.
[[nodiscard]] FlightKind draw_flight_kind(bool mode_ac_only, Random& random);

// Thread-safe. `world` must outlive it.
class RoutePlanner {
 public:
  explicit RoutePlanner(const World& world);
  [[nodiscard]] Route plan(FlightKind kind, std::size_t slot, Random& random) const;
  // Six laps at the lowest level of a stack near an airport.
  [[nodiscard]] Route holding_pattern(Random& random) const;

  // The busier, the likelier.
  [[nodiscard]] const Airfield& airfield(Random& random) const;
  [[nodiscard]] Waypoint above_ground(const Point& point, double clearance_m, double speed) const;

 private:
  [[nodiscard]] Point terminal_fix(const Airfield& airfield, double angle, double range_m) const;
  [[nodiscard]] Route airway(Random& random) const;
  [[nodiscard]] Route arrival(bool holds, Random& random) const;
  [[nodiscard]] Route departure(Random& random) const;
  [[nodiscard]] Route roam(bool fast, Random& random) const;
  [[nodiscard]] Route corridor(std::size_t slot, Random& random) const;

  const World& world_;
  std::vector<std::vector<Point>> airways_;
};

}  // namespace wam::sim
