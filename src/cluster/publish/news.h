// What a node's heartbeat says of its feed.
#pragma once

#include "cluster/ids.h"

namespace wam::cluster {

struct FeedNews {
  bool live = false;               // Its publisher keeps up with the clock.
  TickNumber consumed = 0;         // The last that any of its consumers says it has had.
  std::uint64_t consumed_seq = 0;  // That consumer's last report.
  std::uint64_t highest_seq = 0;   // That any of them has asked to go on from.
};

}  // namespace wam::cluster
