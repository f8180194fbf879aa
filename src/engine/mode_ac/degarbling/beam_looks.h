// Which tracks may have answered the pulses that have just been dated.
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

// Of the tracks in `rows`. Those for the same pulses come together.
[[nodiscard]] std::vector<BeamLook> looks_in_beams(std::span<const std::uint32_t> rows,
                                                   const Scene& scene);

}  // namespace wam::engine
