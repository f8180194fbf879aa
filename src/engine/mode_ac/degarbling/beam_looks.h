// Which tracks may have answered the pulses that have their turn in this tick.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/mode_ac/tracking/scene.h"

namespace wam::engine {

struct BeamLook {
  std::uint32_t row = 0;          // Of the track.
  std::span<const Pulse> pulses;  // They are dated, and follow each other.
};

// A beam that crosses a crowd draws a second's replies in a few ticks, and a sweep's first pulses
// are dated all at once. This spreads their search, so that a tick of that `length` takes a like
// share.
void pace_pulses(Sweeps& sweeps, const TrackTable& table, Duration length, const Context& context);

// Of the tracks in `rows`. Those for the same pulses come together.
[[nodiscard]] std::vector<BeamLook> looks_in_beams(std::span<const std::uint32_t> rows,
                                                   const Scene& scene);

}  // namespace wam::engine
