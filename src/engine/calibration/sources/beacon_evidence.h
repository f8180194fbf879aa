// What beacons say of a region's clocks. It lets the others be found and followed with less
// traffic.
#pragma once

#include "engine/calibration/sources/clock_belief.h"

namespace wam::engine {

// Compares each station with the nearest that beacons tie it to, once aircraft have tested both.
// `turn` counts the calls. A clock that is known already has one in three.
void measure_by_beacons(const Records& records, std::size_t turn, ClockBelief& belief);

}  // namespace wam::engine
