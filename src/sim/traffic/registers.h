// The registers of enhanced surveillance (ICAO Doc 9871), in still, standard air.
#pragma once

#include <cstdint>

#include "sim/random.h"
#include "sim/traffic/flight.h"
#include "sim/world/map.h"

namespace wam::sim {

// The 56 bits of 4,0, 5,0 or 6,0, as a radar may ask for any.
[[nodiscard]] std::uint64_t any_register(const Motion& motion, const Map& map, Random& random);

}  // namespace wam::sim
