// What a node's heartbeat says of the units' states in checkpoints. See checkpoints.h.
#pragma once

#include "cluster/ids.h"

namespace wam::cluster {

struct StateNews {
  bool are_all_here = true;  // Those of its newest checkpoint.
  TickNumber fetching = 0;   // It is fetching this tick's, so whoever has them must keep them.
  TickNumber not_found = 0;  // It needs one of this tick's, and has asked every node in vain.
};

}  // namespace wam::cluster
