// Fetches the states that this node needs in order to start something.
//
// A unit that runs elsewhere is copied from there as it is now, and has nothing to catch up. All
// else comes from the newest checkpoint, and only the stages that are needed.
#pragma once

#include <map>
#include <vector>

#include "cluster/compute/checkpoints.h"
#include "cluster/compute/state_transfer.h"

namespace wam::cluster {

class StateSupply {
 public:
  StateSupply(Mesh& mesh, const Checkpoints& checkpoints)
      : mesh_(mesh), checkpoints_(checkpoints), transfer_(mesh) {}

  void on_states(NodeId node, const States& states);

  // All of these stages, or none while some are being fetched. Units that start together catch up
  // together, and fetch the past once.
  [[nodiscard]] std::vector<SavedState> from_checkpoint(const std::vector<StageId>& stages);

  // Those of `units` that have come.
  [[nodiscard]] std::vector<SavedState> take_copies(const UnitSet& units);
  // Asks for the next few, by choice from a node that is `giving_up` its copy.
  void ask_for_copies(const UnitSet& units, const std::map<NodeId, UnitSet>& giving_up);

  void clear();

 private:
  [[nodiscard]] bool may_ask() const;

  Mesh& mesh_;
  const Checkpoints& checkpoints_;
  StateTransfer transfer_;
  std::map<StageId, SavedState> of_checkpoint_;
  std::vector<SavedState> copies_;
  SteadyTime rest_until_;
  std::size_t turn_ = 0;
};

}  // namespace wam::cluster
