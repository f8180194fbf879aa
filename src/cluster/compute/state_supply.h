// Fetches the stages that this node needs of the newest checkpoint.
#pragma once

#include <map>
#include <vector>

#include "cluster/compute/checkpoints.h"

namespace wam::cluster {

class StateSupply {
 public:
  StateSupply(Mesh& mesh, Checkpoints& checkpoints) : mesh_(mesh), checkpoints_(checkpoints) {}

  // All of these stages, or none while some are being fetched. Units that start together catch up
  // together, and fetch the past once.
  [[nodiscard]] std::vector<SavedState> from_checkpoint(const std::vector<StageId>& stages);

  void clear();

 private:
  [[nodiscard]] bool is_worth_fetching(const Checkpoints::Source& source) const;
  [[nodiscard]] Blobs::Holders holders_of(StageId stage, const Checkpoints::Source& source) const;

  Mesh& mesh_;
  Checkpoints& checkpoints_;
  std::optional<Checkpoints::Source> source_;
};

}  // namespace wam::cluster
