// The messages between nodes that carry the plan, and the units' results and states.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "cluster/compute/units.h"
#include "cluster/ids.h"
#include "cluster/shell.h"

namespace wam::cluster {

// Who runs which units. The one with the highest PlanRevision counts.
struct Plan {
  std::uint64_t number = 0;
  std::map<NodeId, UnitSet> units;
};

struct ResultDigests {
  Digest output = 0;  // Of all its sections.
  Digest state = 0;   // Of the unit's saved state, in the tick after a checkpoint's.

  bool operator==(const ResultDigests&) const = default;
};
struct UnitResult {
  UnitId unit = 0;
  ResultDigests digests;
  std::uint32_t work_us = 0;
  std::optional<SharedBytes> output;  // See compute/sections.h.
};
// Which of the skips in the cuts a node has heeded. Results are compared only if they rest on the
// same.
struct SkipsHeeded {
  TickNumber up_to = 0;   // Those of all cuts up to this one.
  TickNumber newest = 0;  // No later cut has any.

  [[nodiscard]] bool fits(const SkipsHeeded& other) const {
    return newest <= other.up_to && other.newest <= up_to;
  }
};
struct Results {
  TickNumber tick = 0;
  Readers readers;  // Whose sections the outputs hold.
  std::vector<UnitResult> results;
  bool ends_an_answer = false;  // It has only the request's last tick and readers.
  SkipsHeeded skips;
};
struct FetchResults {
  TickNumber first = 0;
  TickNumber last = 0;
  UnitSet units;
  Readers readers;
  Channel channel = Channel::kLive;
  bool also_as_they_come = false;  // Send the outputs of those ticks that are still to be computed.
  UnitSet digests_only;            // Of `units`.
  bool was_in_vain = false;        // Every node has been asked for the first tick before.
};

// A stage's state after a tick.
struct SavedState {
  StageId stage = 0;
  TickNumber tick = 0;
  SharedBytes saved;
  Digest name = 0;  // Of `saved`.
  std::vector<SharedBytes> further_parts;
};

// To a node that wants these units and does not run them: their states after this tick can be
// fetched from the sender.
struct Snapshots {
  struct OfUnit {
    UnitId unit = 0;
    Digest name = 0;
    std::uint32_t work_us = 0;
  };

  TickNumber tick = 0;
  std::vector<OfUnit> units;
  SkipsHeeded skips;
};

// Two other nodes agree on a unit's result, and the receiver's differs.
struct OddCopy {
  UnitId unit = 0;
  TickNumber tick = 0;
  ResultDigests digests;  // The receiver's.
};

}  // namespace wam::cluster
