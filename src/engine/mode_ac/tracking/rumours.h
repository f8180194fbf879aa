// Tells whether a Mode A/C track may be of a Mode S aircraft that is heard but has no position yet.
// Where replies are garbled, the long Mode S ones go first, so the track can come well before it.
#pragma once

#include <span>

#include "engine/mode_ac/tracking/mode_ac_track.h"
#include "engine/mode_s/mode_s_output.h"

namespace wam::engine {

[[nodiscard]] bool is_rumoured(const ModeAcTrack& track, std::span<const Rumour> rumours);

}  // namespace wam::engine
