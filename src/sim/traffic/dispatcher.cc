#include "sim/traffic/dispatcher.h"

#include <utility>

#include "sim/traffic/special_traffic.h"

namespace wam::sim {
namespace {

// A flight that finds no room at an airport takes an airway. In a sky too full even for that, it
// flies without separation.
constexpr int kTriesOfOwnKind = 25;
constexpr int kMostTries = 200;

bool is_controlled(FlightKind kind) { return kind <= FlightKind::kDeparture; }

}  // namespace

Sortie Dispatcher::dispatch(std::uint32_t slot, std::uint32_t generation, double now_s,
                            Random& random) {
  const Scenario& scenario = world_.scenario;
  const auto draw = [&](FlightKind kind) {
    const double flown = generation == 0 ? random.unit() : 0;
    return Flight(routes_.plan(kind, slot, random), flown);
  };
  const auto picked = [slot](double share) {
    return std::floor((slot + 1) * share) > std::floor(slot * share);
  };
  const int place = static_cast<int>(slot) - scenario.corridor_aircraft;
  if (place < 0) {
    return {{.mode_ac_only = picked(scenario.corridor_mode_ac_share), .in_corridor = true},
            draw(FlightKind::kCorridor)};
  }
  if (auto sortie = special_sortie(world_, routes_, place - scenario.shared_address_aircraft,
                                   generation, random)) {
    if (sortie->role.special == Special::kStacked) {
      separation_.book(sortie->flight, now_s);
    }
    return *std::move(sortie);
  }

  const bool shares = place < scenario.shared_address_aircraft;
  const Role role{.mode_ac_only = !shares && picked(scenario.mode_ac_share),
                  .shares_address = shares};
  Random of_slot(world_.seed, Stream::kRoutes, slot + 1);
  const FlightKind kind = draw_flight_kind(role.mode_ac_only, of_slot);
  Flight flight = draw(kind);
  if (is_controlled(kind) && of_slot.chance(scenario.separated_share)) {
    for (int tries = 1; tries < kMostTries && !separation_.clear(flight, now_s); ++tries) {
      flight = draw(tries < kTriesOfOwnKind ? kind : FlightKind::kAirway);
    }
    separation_.book(flight, now_s);
  }
  return {role, std::move(flight)};
}

}  // namespace wam::sim
