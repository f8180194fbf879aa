// Finds a misplaced beacon by another that the same stations hear, with no aircraft.
//
// Where two beacons disagree about their common hearers' clocks, no vote can say which is wrong,
// and a few aircraft fit either about as well. But a wrong survey changes each path by the shift
// along it, so the disagreement has the pattern of one beacon's directions and not of the other's.
#pragma once

#include "engine/calibration/records.h"

namespace wam::engine {

// Blames each beacon that is newly found misplaced, and returns whether there was one.
[[nodiscard]] bool settle_beacon_disputes(Records& records, WallTime now);

}  // namespace wam::engine
