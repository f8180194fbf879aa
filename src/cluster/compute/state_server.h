// Answers other nodes' requests for saved states, a few states at a time.
#pragma once

#include <map>
#include <vector>

#include "cluster/compute/checkpoints.h"
#include "cluster/compute/crew.h"

namespace wam::cluster {

class StateServer {
 public:
  StateServer(Mesh& mesh, const Checkpoints& checkpoints, const Crew& crew)
      : mesh_(mesh), checkpoints_(checkpoints), crew_(crew) {}

  void on_fetch(NodeId asker, const FetchStates& fetch);

  // The units whose present state is awaited. Their next step must save it.
  [[nodiscard]] UnitSet awaited() const;
  void on_yield(const Crew::Yield& yield);

  void forget_before(TickNumber tick) { kept_.erase(kept_.begin(), kept_.lower_bound(tick)); }
  void clear() { kept_.clear(); }

 private:
  [[nodiscard]] UnitSet next_to_move(const std::vector<StageId>& stages) const;
  [[nodiscard]] std::optional<SavedState> find(const FetchStates& fetch, StageId stage) const;
  void answer(NodeId asker, FetchStates::Source source, std::vector<SavedState> states);

  Mesh& mesh_;
  const Checkpoints& checkpoints_;
  const Crew& crew_;
  std::map<TickNumber, std::map<UnitId, SharedBytes>> kept_;  // Of checkpoints' ticks.
  std::map<NodeId, UnitSet> heirs_;
};

}  // namespace wam::cluster
