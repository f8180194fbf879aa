// Finds a new aircraft from one plot, by following it back through the pool (track before detect).
//
// A garbled aircraft may give a lane one plot in ten seconds, while each pass of a radar leaves
// well-timed receptions of it. The first such pass before the plot gives a velocity, which tells
// where to look for the next. Receptions that agree by chance do so again within a pass, but not
// under another radar, so only the best reply of each pass is counted as evidence.
#pragma once

#include <optional>

#include "engine/mode_ac/initiation/flight_fit.h"

namespace wam::engine {

// Empty unless there is good evidence of an aircraft. It reaches as far back as the pool does.
[[nodiscard]] std::optional<FlightFit> trace_back(const Plot& seed, const LocalTraffic& traffic,
                                                  Degarbler& degarbler);

}  // namespace wam::engine
