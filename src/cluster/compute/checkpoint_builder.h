// Puts a whole checkpoint together from a publisher's own stages and the units' states, which it
// fetches from the nodes whose results it took. Where that is much, it only names them, unless the
// checkpoint is due to be saved.
#pragma once

#include <deque>
#include <vector>

#include "cluster/compute/ballots.h"
#include "cluster/compute/checkpoints.h"

namespace wam::cluster {

class CheckpointBuilder {
 public:
  CheckpointBuilder(Mesh& mesh, Checkpoints& checkpoints)
      : mesh_(mesh), checkpoints_(checkpoints) {}
  ~CheckpointBuilder() { checkpoints_.set_fetching(0); }
  CheckpointBuilder(const CheckpointBuilder&) = delete;
  CheckpointBuilder& operator=(const CheckpointBuilder&) = delete;

  // `results` are of the next tick, and name the units' states. A checkpoint for which some state
  // cannot be had is left for the next.
  void begin(CheckpointParts the_rest, std::span<const Ballots::Taken> results);
  void poll();

 private:
  struct Building {
    CheckpointParts checkpoint;
    SteadyTime began;
    std::vector<Blobs::Holders> witnesses;  // By unit.
    bool is_named = false;
  };

  [[nodiscard]] bool fetch_more(Building& building);  // False if that is in vain.
  [[nodiscard]] bool has_fetched_much(const Building& building) const;
  void name(Building& building);

  Mesh& mesh_;
  Checkpoints& checkpoints_;
  std::deque<Building> queue_;
  bool states_are_large_ = false;
};

}  // namespace wam::cluster
