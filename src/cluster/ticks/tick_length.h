// How long the cluster makes its ticks. Much of a node's work is for each tick or each round of the
// stations, whatever they hold. See journal/tick-length.md.
#pragma once

#include "engine/tick.h"
#include "geo/network.h"

namespace wam::cluster {

// While nothing is put off. A multiple of engine::kTickLength.
[[nodiscard]] Duration usual_tick_length(const Network& network);

// Of the ticks after `tick`. The less is taken in, the fewer blocks and ticks are made.
[[nodiscard]] Duration length_after(const engine::Tick& tick, Duration usual = engine::kTickLength);

}  // namespace wam::cluster
