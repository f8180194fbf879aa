// Puts a whole checkpoint together from a publisher's own stages and the units' states, which it
// fetches from the nodes whose results it took.
#pragma once

#include <deque>
#include <vector>

#include "cluster/compute/ballots.h"
#include "cluster/compute/checkpoints.h"
#include "cluster/compute/state_transfer.h"

namespace wam::cluster {

class CheckpointBuilder {
 public:
  CheckpointBuilder(Mesh& mesh, Checkpoints& checkpoints)
      : mesh_(mesh), checkpoints_(checkpoints), transfer_(mesh) {}

  // A state counts only if it has the digest that was taken with the unit's result. A checkpoint
  // for which one cannot be had is left for the next.
  void begin(recording::Checkpoint without_units, std::vector<Ballots::Taken> results);
  void on_states(NodeId node, const States& states);
  void poll();

 private:
  struct Building {
    recording::Checkpoint checkpoint;
    std::vector<Ballots::Taken> results;
    UnitSet own;  // Until this node has been asked for them.
    UnitSet missing = ~UnitSet{};
    std::size_t misses = 0;
  };

  [[nodiscard]] bool ask_for_more(Building& building);

  Mesh& mesh_;
  Checkpoints& checkpoints_;
  StateTransfer transfer_;
  std::deque<Building> queue_;
  SteadyTime ask_at_;
  bool progressed_ = true;  // Since the last request.
};

}  // namespace wam::cluster
