// Keeps the states that this node's units have saved, for others to fetch. Besides its part of each
// checkpoint, a unit saves a *snapshot* twice a second while another node may need to start it.
#pragma once

#include <map>
#include <vector>

#include "cluster/compute/crew.h"
#include "cluster/peers/mesh.h"

namespace wam::cluster {

constexpr TickNumber kSnapshotTicks = 20;  // Of the shortest length.

class StateKeeper {
 public:
  StateKeeper(Mesh& mesh, const SkipsHeeded& skips) : mesh_(mesh), skips_(skips) {}

  [[nodiscard]] TickNumber period() const;  // Of snapshots.
  [[nodiscard]] UnitSet snapshots_due(TickNumber tick) const;
  void on_yield(const Crew::Yield& yield);

  void forget_before(TickNumber of_checkpoints, TickNumber of_snapshots);
  void clear() { forget_before(0, ~TickNumber{0}); }  // A checkpoint may rest on the others.

 private:
  [[nodiscard]] UnitSet due_to(const Peer& peer, TickNumber tick) const;

  Mesh& mesh_;
  const SkipsHeeded& skips_;
  std::map<TickNumber, std::map<UnitId, SharedBytes>> kept_;
};

}  // namespace wam::cluster
