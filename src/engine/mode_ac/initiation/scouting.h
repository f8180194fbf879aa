// Looks for aircraft that have no track, starting from plots that nobody explains and from a blind
// search of the pool. What it finds claims its receptions.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/mode_ac/tracking/sky.h"

namespace wam::engine {

struct Discovery {
  ModeAcTrack track;  // Without an id.
  SalvagedPlot last;
};

// Updates a track that is no target yet. One that is discredited as another aircraft's goes on
// claiming those replies, so that they are not found again.
void feed_candidate(ModeAcTrack& candidate, const SalvagedPlot& reply, Sky& sky,
                    const Context& context);

// The replies sent from `from` until `to` are searched blind. The known tracks have claimed theirs
// until then, and the receptions of `seeds` are in the pool. Stops when `budget`, in Salvage's
// units, is spent, and may overdraw it by the work of one track.
[[nodiscard]] std::vector<Discovery> scout(std::span<const Plot* const> seeds, WallTime from,
                                           WallTime to, Pool& pool, Sky& sky,
                                           const Context& context, std::int64_t& budget);

}  // namespace wam::engine
