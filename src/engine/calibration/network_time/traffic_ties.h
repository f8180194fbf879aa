// Ties islands of time to each other by the replies that both have heard.
//
// The rule is the same as for a tie by beacons: it rests on measurements under 2 s old, or there is
// none. Each station still needs a beacon of its own, so no calibration is made younger.
#pragma once

#include <vector>

#include "engine/calibration/network_time/crossings.h"
#include "engine/calibration/network_time/islands.h"

namespace wam::engine {

// Shifts each of `islands` that `crossings` tie to another, and returns the islands that are left,
// largest first. Drops the crossings that are too old.
[[nodiscard]] std::vector<Island> tie_by_traffic(std::span<const Island> islands,
                                                 Crossings& crossings, Records& records,
                                                 NetworkTime now);

}  // namespace wam::engine
