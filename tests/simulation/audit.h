// The checks that look at the disks. Each throws Violation.
#pragma once

#include "world.h"

namespace wam::simulation {

// Were the power to fail everywhere now, each acknowledged reception and each published tick would
// be on two disks, or on one if a disk has been lost already. May be called at any time.
void audit_durability(World& world);

// With the nodes stopped: the same on two disks whatever was lost, the engine in one process gives
// what was published, and so do the stored reports, and replay with one disk left out.
void audit_history(World& world);

}  // namespace wam::simulation
