// The disk work of repair and scrub: checking a few seconds of history against a node's duties, and
// answering another node that has done so. It runs in jobs, and throws Error if the disk fails.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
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
  };

  Wants wants;
  Anchor below;              // For the ticks before. Only a guess if cuts are wanted.
  std::set<NodeId> holders;  // Of the wanted blocks, as their cuts say.
  bool disk_full = false;
  Restored restored;
};

// These store what they can use of `supply`, check every checksum in the chunk, and say what is
// still lacking above the floors. The first also packs the chunk.
[[nodiscard]] Findings audit_receptions(recording::Recording& recording, const Duties& duties,
                                        Floors floors, const Stretch& chunk, const Supply& supply);
[[nodiscard]] Findings audit_reports(recording::Recording& recording, Floors floors,
                                     const Stretch& chunk, const Supply& supply);

[[nodiscard]] Supply gather(const recording::Recording& recording, const Wants& wants);

}  // namespace wam::cluster::upkeep
