// What a node's heartbeat says of its disk.
#pragma once

#include <optional>
#include <vector>

#include "cluster/ids.h"
#include "recording/recording.h"

namespace wam::cluster {

struct StorageNews {
  recording::DiskUse disk;
  std::optional<Duration> disk_lasts;
  bool repairing = false;
  bool short_of_copies = true;     // Until every node is known to hold its share of history.
  bool unread_too_long = false;    // See longest_unread().
  std::vector<NodeId> drained;     // Leaving nodes whose share is held elsewhere,
  TickNumber drained_through = 0;  // up to this tick.
  recording::Floors floors;        // The least for the next cut.
  std::optional<recording::Floors> true_floors;  // If those of the cuts have gone wrong.
};

// For the all-clear. See margin_watch.h.
struct MarginNews {
  WallTime synced;             // The time of the newest cut on its disk.
  std::optional<NodeId> slow;  // A member whose disk, or link to this node, is too slow to rely on.
  std::optional<NodeId> etcd_out_of_reach;  // A voter.
};

}  // namespace wam::cluster
