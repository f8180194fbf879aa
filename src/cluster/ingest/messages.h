// The messages between nodes that carry blocks, and offer them for a cut.
#pragma once

#include <cstdint>
#include <vector>

#include "cluster/ids.h"
#include "cluster/shell.h"
#include "protocol/station_protocol.h"
#include "recording/block.h"

namespace wam::cluster {

// Gateway to store, and the answer once the blocks are synced.
struct StoreBlock {
  recording::Block block;
};
struct BlocksStored {
  std::vector<BlockId> blocks;
};

// As much of a block as these lanes need.
struct BlockPart {
  recording::Block block;
  LaneSet lanes;
  bool was_asked_for = false;  // It may then have overtaken those that come unasked.
};
struct FetchPart {
  BlockId block;
  TickNumber tick = 0;
  LaneSet lanes;
  Channel channel = Channel::kLive;
};
// The store has looked, and has no sound copy. One that is busy or cannot read says nothing.
struct BlockAbsent {
  BlockId block;
};

struct StationMark {
  StationId station = 0;
  HistoryMark mark;
};

// Gateway to voters: blocks `first` to `reach` are durable, and await a settled cut.
struct Offer {
  NodeId gateway = 0;
  std::uint64_t source = 0;
  std::uint64_t first = 0;
  std::uint64_t reach = 0;
  std::vector<NodeId> holders;
  std::vector<StationMark> marks;
};

// Passed on by one voter to another that cannot hear the gateway.
struct RelayedOffer {
  Offer offer;
};

}  // namespace wam::cluster
