// Fetches units' snapshots from the nodes that run them. One counts only once two of those have
// made the same, so no copy inherits the fault of one other.
#pragma once

#include <array>
#include <map>
#include <vector>

#include "cluster/peers/mesh.h"

namespace wam::cluster {

class SnapshotSupply {
 public:
  explicit SnapshotSupply(Mesh& mesh) : mesh_(mesh) {}

  void on_snapshots(NodeId node, const Snapshots& saved);

  // Begins to fetch the freshest few of these, if they are from `since` on and none is on its way.
  void begin_move(const UnitSet& units, TickNumber since);
  // Those of `units` that have come. Any others are no longer fetched.
  [[nodiscard]] std::vector<SavedState> take_moved(const UnitSet& units);

  // The same, but all at once. Each is the newest up to `rather_by`, or else the oldest.
  [[nodiscard]] std::vector<SavedState> take_over(const UnitSet& units, TickNumber rather_by);
  // Those of `units` that have one up to this tick, on a node within reach.
  [[nodiscard]] UnitSet at_hand(const UnitSet& units, TickNumber by) const;

  void forget_before(TickNumber tick);
  void clear();

 private:
  struct Snapshot {
    TickNumber tick = 0;
    Digest name = 0;
    std::uint32_t work_us = 0;
    Blobs::Holders witnesses;
  };

  using Fetching = std::map<UnitId, Snapshot>;

  [[nodiscard]] const Snapshot* best_agreed(UnitId unit, TickNumber rather_by) const;
  [[nodiscard]] std::vector<SavedState> take(Fetching& fetching, const UnitSet& units, BlobUse use,
                                             const Blobs::Pace& pace);

  Mesh& mesh_;
  std::array<std::vector<Snapshot>, kUnitCount> known_;
  Fetching moving_;
  Fetching taking_over_;
};

}  // namespace wam::cluster
