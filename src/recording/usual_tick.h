// How long a cluster's ticks are while nothing is put off. Much of a node's work is for each tick
// or each round of the stations, whatever they hold. See journal/tick-length.md.
#pragma once

#include <cstddef>

#include "engine/tick.h"
#include "geo/network.h"

namespace wam::recording {

// With no more, longer ticks would save a node under a twentieth of a core.
constexpr std::size_t kMostStationsForShortTicks = 120;

// Disabled stations count too, so that maintenance changes nothing.
[[nodiscard]] inline Duration usual_tick_length(const Network& network) {
  return engine::kTickLength * (network.stations.size() > kMostStationsForShortTicks ? 2 : 1);
}

}  // namespace wam::recording
