// The messages between nodes that decide cuts and spread them.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/envelope.h"
#include "cluster/ids.h"

namespace wam::cluster {

constexpr Format kHeadFormat{{'W', 'H', 'D'}, 3};  // Of a Decision.

// One life of a voter.
struct Party {
  NodeId node = 0;
  std::uint64_t life = 0;

  bool operator==(const Party&) const = default;
};
// See consensus/tenure.h.
struct Lease {
  Party holder;
  Party second;

  bool operator==(const Lease&) const = default;
};
// What etcd holds: a cut, and who may decide those that follow without asking it.
struct Decision {
  SharedCut cut;
  std::optional<Lease> lease;
  std::vector<Digest> descriptions;  // Only in etcd. See descriptions.h.
};
// From a lease's holder to its second.
struct Proposal {
  Decision grant;
  SharedCut cut;
};

// A voter's newest cut.
struct Head {
  enum class Standing : std::uint8_t {
    kDecided,  // By etcd, or under its lease.
    kSynced,   // On the sender's disk, with all before it since a checkpoint.
    kVoted,    // Synced while the sender was a voting member of the cut's own epoch.
  };

  SharedCut cut;
  Standing standing = Standing::kDecided;
  TickNumber settled = 0;
  std::uint64_t branch = 0;  // The last of the sender's lineage.
};

struct FetchCuts {
  TickNumber first = 0;
  TickNumber last = 0;
};
struct Cuts {
  std::vector<SharedCut> cuts;  // Rising.
};

}  // namespace wam::cluster
