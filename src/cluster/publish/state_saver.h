// Encodes copies of a voter's calibrator and publisher at each checkpoint, where no report waits
// for it. They go to the builder once another voter has made the same, so that no checkpoint is
// made of states that only this node has.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "cluster/compute/calibration.h"
#include "cluster/compute/checkpoint_builder.h"
#include "cluster/publish/publisher_check.h"
#include "cluster/publish/tick_inputs.h"
#include "engine/publishing/publisher.h"

namespace wam::cluster {

class StateSaver : public std::enable_shared_from_this<StateSaver> {
 public:
  StateSaver(Mesh& mesh, Jobs& jobs, Checkpoints& checkpoints, TickNumber first_tick);

  // For each tick that is published. `publisher` is null unless it is a checkpoint's.
  void on_tick(const Basis& basis, const TickInputs& inputs,
               std::shared_ptr<const engine::Publisher> publisher);
  void on_digests(NodeId node, const PublishedDigests& theirs);
  void review();
  void poll();

  // Another voter has other states, and none the same.
  [[nodiscard]] std::optional<SteadyTime> contradicted_since() const { return contradicted_since_; }

 private:
  struct Saving {
    TickNumber tick = 0;
    std::optional<CheckpointParts> parts;  // Empty until it is encoded, and if that fails.
    bool has_ended = false;
    bool is_told = false;
    std::vector<Ballots::Taken> naming;  // The units' results of the next tick, as they come.
    bool is_named = false;
  };

  void encode(const Basis& basis, std::shared_ptr<const engine::Publisher> publisher);

  Mesh& mesh_;
  Jobs& jobs_;
  PublisherCheck check_;
  CheckpointBuilder builder_;
  std::deque<std::shared_ptr<Saving>> queue_;
  std::size_t last_bytes_ = 0;  // Of the calibrator's first part.
  std::optional<SteadyTime> contradicted_since_;
};

}  // namespace wam::cluster
