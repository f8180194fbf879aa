// Puts a whole checkpoint together from a publisher's own stages and the units' states, which it
// fetches from the nodes whose results it took. One that takes long is used meanwhile, by its
// digests.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "cluster/compute/ballots.h"
#include "cluster/compute/checkpoints.h"

namespace wam::cluster {

class CheckpointBuilder {
 public:
  CheckpointBuilder(Mesh& mesh, Checkpoints& checkpoints)
      : mesh_(mesh), checkpoints_(checkpoints) {}

  // A checkpoint for which some state cannot be had is left for the next.
  void begin(recording::Checkpoint the_rest, const CalibratorParts& calibrator,
             std::span<const Ballots::Taken> results);
  void poll();

 private:
  struct Building {
    CheckpointParts checkpoint;
    SteadyTime began;
    std::vector<Blobs::Holders> witnesses;  // By unit.
    std::map<NodeId, std::uint64_t> lives;
    std::int64_t bytes = 0;
    bool is_in_use = false;
  };

  // None if some part is on no node within reach.
  [[nodiscard]] std::optional<std::vector<Blobs::Wanted>> missing_from(Building& building);
  [[nodiscard]] bool fetch_more(Building& building);  // False if that is in vain.
  void use_those_that_are_slow();

  Mesh& mesh_;
  Checkpoints& checkpoints_;
  std::deque<Building> queue_;
};

}  // namespace wam::cluster
