// Names the clocks that have jumped, and no others.
#pragma once

#include "engine/calibration/records.h"

namespace wam::engine {

// For a jump that is not in doubt.
void name_jump(Records& records, StationIndex station, WallTime now);

// Searches the logs of the clocks that have been surprising of late, for jumps small enough that
// their filters just followed. It is meant to be called once a second.
void search_for_jumps(Records& records, WallTime now);

}  // namespace wam::engine
