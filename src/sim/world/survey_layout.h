// Puts a user's own airports, stations and beacons on the map.
#pragma once

#include "sim/world/world.h"

namespace wam::sim {

// Those that are enabled. The survey overrules what the scenario says of the network.
void lay_out_survey(World& world, Random& random);

}  // namespace wam::sim
