// The messages between publishers.
#pragma once

#include <optional>
#include <vector>

#include "cluster/ids.h"
#include "engine/report.h"

namespace wam::cluster {

// What an upgraded voter's disk shows of the end of the old engine's feed.
struct Handover {
  TickNumber switch_at = 0;
  Bytes ledger;
  engine::Tick known;  // The last that the ledger has seen.
  // See recording::LastReports.
  std::optional<TickNumber> sent_through;
  std::vector<NodeId> not_ahead;
};

// What a publisher made of consecutive ticks, or of its own stages' states at consecutive
// checkpoints, which are then counted instead.
struct PublishedDigests {
  TickNumber first = 0;
  std::vector<Digest> digests;
  bool wants_answer = false;  // With the receiver's own, from the same tick on.
  bool of_states = false;
};

// From a voter that is to start from a checkpoint whose reports may be only in others' memory.
struct FetchUnsaved {
  TickNumber first = 0;
};
// Whatever else was published in these ticks is on a disk.
struct Unsaved {
  TickNumber first = 0;
  TickNumber last = 0;
  std::vector<engine::Publication> publications;
};

}  // namespace wam::cluster
