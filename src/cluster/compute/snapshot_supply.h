// Fetches units' snapshots from the nodes that run them. One counts only once two of those have
// made the same, so no copy inherits the fault of one other.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "cluster/peers/mesh.h"

namespace wam::cluster {

class SnapshotSupply {
 public:
  explicit SnapshotSupply(Mesh& mesh) : mesh_(mesh) {}

  void on_snapshots(NodeId node, const Snapshots& saved);

  // Begins to fetch the freshest few of these, if they are from `since` on and none is on its way.
  void begin_move(const UnitSet& units, TickNumber since);
  // Of the freshest that two have made, from `since` to `until`.
  [[nodiscard]] std::optional<TickNumber> tick_of(UnitId unit, TickNumber since,
                                                  TickNumber until) const;
  // Begins to fetch that one, however many are on their way. False if there is none to be had.
  [[nodiscard]] bool begin_rescue(UnitId unit, TickNumber since, TickNumber until);
  // Those of `units` that have come. Any others are no longer fetched.
  [[nodiscard]] std::vector<SavedState> take_moved(const UnitSet& units, bool reports_wait = false);

  void forget_before(TickNumber tick);
  void clear();

 private:
  struct Snapshot {
    TickNumber tick = 0;
    Digest name = 0;
    std::uint32_t work_us = 0;
    Blobs::Holders witnesses;
  };

  [[nodiscard]] const Snapshot* newest_agreed(UnitId unit, TickNumber until = ~TickNumber{0}) const;

  Mesh& mesh_;
  std::array<std::vector<Snapshot>, kUnitCount> known_;
  std::map<UnitId, Snapshot> moving_;
};

}  // namespace wam::cluster
