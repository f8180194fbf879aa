// A military transponder in an emergency follows each reply with three more frames, which are empty
// or repeat its code. Receivers give them as replies, and they would pass for another code.
#pragma once

#include <span>

#include "engine/lane_input.h"

namespace wam::engine {

// The rest of one tick's receptions, in order. Valid until the next call on this thread.
[[nodiscard]] std::span<const ModeAcReception> without_trailing_frames(
    std::span<const ModeAcReception> all);

}  // namespace wam::engine
