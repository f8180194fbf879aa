// How long the cluster makes its ticks. Much of a node's work is for each tick or each round of the
// stations, whatever they hold. See journal/tick-length.md.
#pragma once

#include <cstddef>

#include "engine/tick.h"
#include "geo/network.h"

namespace wam::cluster {

// A network of more stations is large. The customer's peak has 220.
constexpr std::size_t kMostStationsOfASmallNetwork = 240;

// While nothing is put off: twice engine::kTickLength in a large network.
[[nodiscard]] Duration usual_tick_length(const Network& network);

// Of the ticks after `tick`. The less is taken in, the fewer blocks and ticks are made.
[[nodiscard]] Duration length_after(const engine::Tick& tick, Duration usual = engine::kTickLength);

}  // namespace wam::cluster
