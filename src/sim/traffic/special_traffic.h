// The traffic that random routes lack: aircraft that fly close together, move slowly or not at all,
// or are far from the stations.
#pragma once

#include <cstdint>
#include <optional>

#include "sim/traffic/role.h"
#include "sim/traffic/routes.h"

namespace wam::sim {

// The flight for the scenario's special aircraft number `index`. Empty if it has no such aircraft.
// `random` is the aircraft's own; what companions share follows from the seed.
[[nodiscard]] std::optional<Sortie> special_sortie(const World& world, const RoutePlanner& routes,
                                                   int index, std::uint32_t generation,
                                                   Random& random);

}  // namespace wam::sim
