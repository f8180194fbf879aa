// Nine plots in ten are of a Mode S aircraft that is alone there, and need no contest.
#pragma once

#include "engine/mode_ac/tracking/track_table.h"

namespace wam::engine {

struct PlainSender {
  const ModeSNeighbour* aircraft = nullptr;  // Null if the plot needs a contest.
  // If not, the plot tells nothing of it. It is a garbled copy, or the aircraft is too new to have
  // a velocity, so that a track that began there could not be told from it.
  bool is_placed = false;
};

[[nodiscard]] PlainSender plain_sender_of(const Plot& plot, const TrackTable& table,
                                          const Context& context);

}  // namespace wam::engine
