// The checks of integrity that look at several stations together.
#pragma once

#include "engine/calibration/records.h"

namespace wam::engine {

// Excludes each station that has been found far from its survey, or whose survey its beacons
// contradict: one is far out of radio range, or two put its clock far apart. That needs no
// aircraft, and the receptions of a station that is hundreds of kilometres off join no reply
// anyway.
void check_places(Records& records, WallTime now);

// Where an area has stayed unsound, forgets all that aircraft have taught about its stations and
// their beacon paths. They stay out of reports until aircraft bear them out again. Returns whether
// there was such an area.
[[nodiscard]] bool restart_unsound_areas(Records& records, WallTime now);

}  // namespace wam::engine
