// The checks of integrity that look at several stations together.
#pragma once

#include "engine/calibration/records.h"

namespace wam::engine {

// Excludes each station that has been found far from its survey, or whose survey is far out of
// range of a beacon that it hears. The receptions of one that is hundreds of kilometres off join no
// other station's, so aircraft would never show it.
void check_places(Records& records, WallTime now);

// Where an area has stayed unsound, forgets all that aircraft have taught about its stations and
// their beacon paths. They stay out of reports until aircraft bear them out again. Returns whether
// there was such an area.
[[nodiscard]] bool restart_unsound_areas(Records& records, WallTime now);

}  // namespace wam::engine
