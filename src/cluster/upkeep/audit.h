// The disk work of repair and scrub: checking a few seconds of history against a node's duties, and
// answering another node that has done so. It runs in jobs, and throws Error if a write fails.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/upkeep/duties.h"
#include "cluster/upkeep/messages.h"

namespace wam::cluster::upkeep {

// 3.2 s. Audits cover aligned chunks of this length, which divides a span and is divided by a pack.
constexpr TickNumber kChunkTicks = 128;

// A point of settled history, from which the cuts before it can be told from dead forks by parent
// hash. Below a cut that no node has there is no hash, and the highest epoch is taken instead.
struct Anchor {
  TickNumber tick = 0;
  std::uint32_t epoch = 0;
  std::optional<Digest> hash;
};

// Ticks to audit. That goes backwards, from an anchor at `last` or a little after.
struct Stretch {
  TickNumber first = 0;
  TickNumber last = 0;
  Anchor anchor;
};

struct Findings {
  struct Restored {
    std::uint64_t cuts = 0;
    std::uint64_t blocks = 0;
    std::uint64_t publications = 0;
    std::uint64_t checkpoints = 0;

    bool operator==(const Restored&) const = default;
  };

  Wants wants;
  Anchor below;              // For the ticks before. Only a guess if cuts are wanted.
  std::set<NodeId> holders;  // Of the wanted blocks, as their cuts say.
  // Of the wanted publications. A stop for an upgrade skips the last ticks of the old engine.
  std::size_t passed_over = 0;
  std::size_t to_prepare = 0;  // Those of them that `wam prepare-upgrade` can still store.
  // This node lacks the cut that would tell, and leaves the naming of a loss to the other voters.
  std::size_t perhaps_passed_over = 0;
  std::string read_failure;     // What is wanted may then be here after all.
  bool rest_is_absent = false;  // From the node that gave the supply.
  bool disk_full = false;
  Restored restored;
};

// These store what they can use of `supply`, check every checksum in the chunk, and say what is
// still lacking above the floors. The first also packs the chunk.
[[nodiscard]] Findings audit_receptions(recording::Recording& recording, const Duties& duties,
                                        Floors floors, const Stretch& chunk, const Supply& supply);
[[nodiscard]] Findings audit_reports(recording::Recording& recording, Floors floors,
                                     const Stretch& chunk, const Supply& offered);

// `failure` gets the cause if a read fails.
[[nodiscard]] Supply gather(const recording::Recording& recording, const Wants& wants,
                            std::string& failure);

}  // namespace wam::cluster::upkeep
