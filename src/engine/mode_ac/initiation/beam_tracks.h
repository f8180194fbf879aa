// Proposes tracks for the unknown aircraft in the beams of radars whose pulses are dated.
#pragma once

#include <vector>

#include "engine/mode_ac/initiation/beam_search.h"
#include "engine/mode_ac/initiation/discovery.h"

namespace wam::engine {

// Among each few pulses whose last has been dated in this tick.
[[nodiscard]] std::vector<Discovery> discover_in_beams(const Scene& scene, SearchCost& cost);

}  // namespace wam::engine
