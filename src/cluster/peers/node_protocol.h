// The messages between nodes. Any of them may be lost or repeated; whoever needs one asks again.
#pragma once

#include <cstdint>
#include <memory>
#include <variant>
#include <vector>

#include "base/envelope.h"
#include "cluster/peers/heartbeat.h"
#include "cluster/status/operator_protocol.h"
#include "recording/checkpoint.h"
#include "recording/cut.h"

namespace wam::cluster {

constexpr Format kNodeFormat{{'W', 'N', 'D'}, 2};
constexpr Format kHeadFormat{{'W', 'H', 'D'}, 2};  // The cut that etcd holds.

using recording::BlockId;
using SharedCut = std::shared_ptr<const recording::Cut>;
using SharedCheckpoint = std::shared_ptr<const recording::Checkpoint>;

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
};
struct FetchPart {
  BlockId block;
  TickNumber tick = 0;
  LaneSet lanes;
  Channel channel = Channel::kLive;
};

// Gateway to voters: blocks `first` to `reach` are durable, and await a settled cut.
struct Offer {
  NodeId gateway = 0;
  std::uint64_t source = 0;
  std::uint64_t first = 0;
  std::uint64_t reach = 0;
  std::vector<NodeId> holders;
};

// Passed on by one voter to another that cannot hear the gateway.
struct RelayedOffer {
  Offer offer;
};

// A voter's newest cut.
struct Head {
  enum class Standing : std::uint8_t {
    kDecided,  // By etcd.
    kSynced,   // On the sender's disk, with all before it since a checkpoint.
    kVoted,    // Synced while the sender was a voting member of the cut's own epoch.
  };

  SharedCut cut;
  Standing standing = Standing::kDecided;
  TickNumber settled = 0;
};

struct FetchCuts {
  TickNumber first = 0;
  TickNumber last = 0;
};
struct Cuts {
  std::vector<SharedCut> cuts;  // Rising.
};

struct LaneResult {
  LaneId lane = 0;
  SharedBytes output;
  Digest state = 0;  // Of the lane's saved state, in a checkpoint's tick.
};
struct LaneResults {
  std::uint32_t engine_version = 0;
  TickNumber tick = 0;
  std::vector<LaneResult> results;
};
struct FetchResults {
  TickNumber first = 0;
  TickNumber last = 0;
  LaneSet lanes;
};

struct LaneState {
  LaneId lane = 0;
  SharedBytes saved;
};
struct LaneStates {
  TickNumber tick = 0;
  std::vector<LaneState> states;
};

// Two other nodes agree on a lane's result, and the receiver's differs.
struct OddCopy {
  LaneId lane = 0;
  TickNumber tick = 0;
};

// From an old engine's publisher that has published every tick before an upgrade's switch.
struct Handover {
  TickNumber switch_at = 0;
  Bytes ledger;
};

struct FetchCheckpoint {};
struct CheckpointCopy {
  SharedCheckpoint checkpoint;
};

using NodeMessage =
    std::variant<Heartbeat, recording::Settings, ChangeSettings, StoreBlock, BlocksStored,
                 BlockPart, FetchPart, Offer, RelayedOffer, Head, FetchCuts, Cuts, LaneResults,
                 FetchResults, LaneStates, OddCopy, FetchCheckpoint, CheckpointCopy, Handover>;

}  // namespace wam::cluster
