// What an Inquiry shares with the programs around a node.
#pragma once

#include "protocol/station_protocol.h"

namespace wam::cluster {

// What is noted beside a node's cluster file, which may outlast its data folder.
struct BundleNote {
  HistoryMark seen;
  bool left_open = false;       // When it was issued, there may already have been a history.
  bool is_old = false;          // There has been time for one since.
  std::uint64_t seq_clock = 0;  // Its highest reading so far. See recording/seq_leap.h.
};

// A counter: the first tick after the last start that no stations vouched for.
constexpr const char* kUnvouchedTick = "unvouched_tick";
constexpr const char* kUnvouchedText =
    "no stations could confirm that the disks were the latest at the last start; if they were put "
    "back, seq is being used again: stop the nodes and run `wam restore`";

}  // namespace wam::cluster
