// Gives each slot of the traffic its next flight.
#pragma once

#include <cstdint>

#include "sim/traffic/role.h"
#include "sim/traffic/routes.h"
#include "sim/traffic/separation.h"

namespace wam::sim {

// The traffic is a fixed number of slots: first the corridors', then those that share an address,
// then the special traffic, then the rest. When a flight ends, another of the same kind and
// equipment takes its slot, so the mix stays as the scenario says.
//
// Not thread-safe. `world` must outlive it.
class Dispatcher {
 public:
  explicit Dispatcher(const World& world) : world_(world), routes_(world) {}

  // `generation` counts the earlier holders of the slot. The first starts in mid-flight.
  [[nodiscard]] Sortie dispatch(std::uint32_t slot, std::uint32_t generation, double now_s,
                                Random& random);

 private:
  const World& world_;
  RoutePlanner routes_;
  Separation separation_;
};

}  // namespace wam::sim
