// What a node's heartbeat says of the ticks that it would make.
#pragma once

#include "engine/tick.h"

namespace wam::cluster {

// How much traffic the engine is used to, in stations' worth. See ramp.h.
struct Warmth {
  engine::TickNumber tick = 0;  // After which this holds. 0: the node does not know.
  WallTime time;                // Of that tick.
  float timed = 0;              // By the calibrator.
  float tracked = 0;            // By lanes and tiles.
  bool serves = false;  // It has been warm for all that it heard, and has heard enough ever since.
  engine::TickNumber last_whole = 0;  // The last tick that put nothing off.
  bool holds_back = false;            // The last that put anything off did so only for the ramp.
};

}  // namespace wam::cluster
