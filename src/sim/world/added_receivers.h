// Real networks are not evenly spread: masts carry several receivers, and airfields and towns have
// dozens. These are added to a map's own sites, which hear just what they would without them.
#pragma once

#include "sim/world/world.h"

namespace wam::sim {

// Call it once the map's own sites, beacons and backhauls stand.
void add_receivers(World& world);

// The indices of all receivers on the mast of `site`, itself first.
[[nodiscard]] std::vector<std::size_t> on_one_mast(const World& world, std::size_t site);

}  // namespace wam::sim
