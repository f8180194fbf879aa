// Keeps one aircraft from becoming two targets. docs/mode-ac.md gives the method.
#pragma once

#include <span>

#include "engine/mode_ac/tracking/sky.h"

namespace wam::engine {

struct SolvedPlot {
  const Plot* plot = nullptr;
  Fix fix;  // At its track's height.
};

// What a plot says of the track that is about to take it, at whose height `fix` is.
[[nodiscard]] Testimony testimony_of(const Plot& plot, const Fix& fix, const ModeAcTrack& track,
                                     Sky& sky, const Context& context);

// Gives a new track an id: that of the target which it goes on from, or else `next_id`. False if
// the last of its `plots`, which are by rising time, is a known aircraft's.
[[nodiscard]] bool identify(ModeAcTrack& track, std::span<const SolvedPlot> plots, Sky& sky,
                            const Context& context, std::uint32_t& next_id);

// Whether a plot that no aircraft explains may be a garbled or mixed reply of a Mode S aircraft.
[[nodiscard]] bool may_be_mode_s(const Plot& plot, Sky& sky);

// The target that a new track goes on from: it fell silent, and may have flown here since. Or null.
[[nodiscard]] ModeAcTrack* predecessor_of(const ModeAcTrack& track, Sky& sky);

}  // namespace wam::engine
