// How long the cluster makes its ticks.
#pragma once

#include <cstddef>

#include "recording/usual_tick.h"

namespace wam::cluster {

// A network of more stations is large. The customer's peak has 220.
constexpr std::size_t kMostStationsOfASmallNetwork = 240;

using recording::usual_tick_length;

// Of the ticks after `tick`. The less is taken in, the fewer blocks and ticks are made.
[[nodiscard]] Duration length_after(const engine::Tick& tick, Duration usual = engine::kTickLength);

}  // namespace wam::cluster
