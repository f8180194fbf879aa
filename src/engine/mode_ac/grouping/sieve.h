// Takes the replies that many stations heard clearly out of a lane's receptions, before grouping.
//
// With dense radio they are three receptions in four, and most come from a source that is served.
// Each is placed by its own first arrivals, and dropped only if that source fits all of those. So a
// stranger on the same code, a newcomer and an aircraft that turns are plotted at once, and the
// cost does not grow with the number of aircraft that share a code.
#pragma once

#include "engine/mode_ac/grouping/burst_grouper.h"
#include "engine/mode_ac/grouping/waiting_room.h"

namespace wam::engine {

// Leaves the keys of the rest. `grouper` makes the plots that are needed.
void sift(Ripe& ripe, const Context& context, GroupingState& state, BurstGrouper& grouper);

}  // namespace wam::engine
