// Shares out the pool's receptions among the tracks, so that each is in at most one reply.
//
// Amid garbling every track looks for all of its replies, since what it claims cannot mislead a
// neighbour. Elsewhere the lanes find nearly all, and a track looks only when it lacks a plot. The
// finding with the best odds is served first, and one that loses a reception to it is looked for
// again among the rest.
#pragma once

#include <span>
#include <vector>

#include "engine/mode_ac/degarbling/salvaged_plot.h"
#include "engine/mode_ac/tracking/mode_ac_track.h"

namespace wam::engine {

struct Claim {
  ModeAcTrack* track = nullptr;
  SalvagedPlot reply;
};

// The replies sent from `from` until `to` have newly come over the prompt links. The claims are by
// rising time.
[[nodiscard]] std::vector<Claim> claim_replies(std::span<ModeAcTrack> targets,
                                               std::span<ModeAcTrack> candidates, WallTime from,
                                               WallTime to, Pool& pool, const Context& context);

}  // namespace wam::engine
