// Asks of a plot that a Mode A/C track takes whether another known aircraft could have sent it. The
// test is on arrival times and not on positions, because a reply with a garbled altitude, or a
// group that is mixed from two replies, solves to a place far from its sender.
#pragma once

#include "engine/mode_ac/tracking/sky.h"
#include "engine/mode_ac/tracking/standing.h"

namespace wam::engine {

struct Provenance {
  Origin origin = Origin::kUnrivalled;
  std::optional<Suspect> suspect;
};

// `fix` is the plot's at the height of `track`, which need not be in the sky yet.
[[nodiscard]] Provenance origin_of(const Plot& plot, const Fix& fix, const ModeAcTrack& track,
                                   Sky& sky, const Context& context);

}  // namespace wam::engine
