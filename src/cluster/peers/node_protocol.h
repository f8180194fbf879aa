// The messages between nodes. Any of them may be lost or repeated; whoever needs one asks again.
#pragma once

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "base/envelope.h"
#include "cluster/compute/fit_messages.h"
#include "cluster/compute/messages.h"
#include "cluster/consensus/messages.h"
#include "cluster/ingest/messages.h"
#include "cluster/peers/blobs.h"
#include "cluster/peers/heartbeat.h"
#include "cluster/publish/messages.h"
#include "protocol/operator_protocol.h"

namespace wam::cluster {

constexpr Format kNodeFormat{{'W', 'N', 'D'}, 5};  // Of a FromNode.

// See descriptions.h.
struct DescriptionComing {
  Digest name = 0;
};

using NodeMessage =
    std::variant<Heartbeat, recording::Settings, ChangeSettings, StoreBlock, BlocksStored,
                 BlockPart, FetchPart, Offer, RelayedOffer, Head, FetchCuts, Cuts, Plan, Results,
                 FetchResults, Snapshots, OddCopy, Handover, Proposal, BlockAbsent,
                 PublishedDigests, FetchUnsaved, Unsaved, DescriptionComing, FetchBlobs, BlobSlices,
                 QueuedLinks, FetchFit, FitAnswer>;

// Nodes with different engines ignore each other, so only one engine ever runs in a cluster.
struct FromNode {
  std::uint32_t engine_version = 0;
  NodeMessage message;
  std::vector<Digest> descriptions;  // Taken out of it.
  std::optional<SteadyTime> sent;    // If by the live channel. See links.h.
};

}  // namespace wam::cluster
