// What a node's heartbeat says of its feed.
#pragma once

#include "cluster/ids.h"

namespace wam::cluster {

struct FeedNews {
  bool live = false;        // Its publisher keeps up with the clock.
  TickNumber consumed = 0;  // The last that any of its consumers says it has had.
};

}  // namespace wam::cluster
