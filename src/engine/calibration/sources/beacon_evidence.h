// What beacons say of a region's clocks. It lets the others be found and followed with less
// traffic.
#pragma once

#include "engine/calibration/sources/clock_belief.h"

namespace wam::engine {

// Beacons time it, and by those clocks the fit has tested its site.
[[nodiscard]] inline bool is_anchored(const StationRecord& station) {
  return station.adjusted && station.source == TimeSource::kBeacon && !station.clock.refusal &&
         !station.is_barred() && station.correction.is_tested;
}

// Compares each station with the nearest that beacons tie it to, once aircraft have tested both.
// `turn` counts the calls. A clock that is known already has one in three, and none while it is
// acquitted and replies alone follow it.
void measure_by_beacons(const Records& records, std::size_t turn, WallTime now,
                        ClockBelief& belief);

}  // namespace wam::engine
