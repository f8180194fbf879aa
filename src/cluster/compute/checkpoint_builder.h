// Puts a whole checkpoint together from a publisher's own stages and the states that lanes send.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "cluster/peers/node_protocol.h"

namespace wam::cluster {

class CheckpointBuilder {
 public:
  // Each returns the checkpoint if that completes it. A lane's state counts only if it has the
  // digest that was taken with the lane's result. One that is never completed is left for the next.
  [[nodiscard]] SharedCheckpoint add_states(const LaneStates& states);
  [[nodiscard]] SharedCheckpoint add_rest(recording::Checkpoint without_lanes,
                                          const std::vector<LaneResult>& results);

  void forget_before(TickNumber tick) { parts_.erase(parts_.begin(), parts_.lower_bound(tick)); }

 private:
  struct Parts {
    std::optional<recording::Checkpoint> rest;
    std::array<Digest, engine::kLaneCount> wanted{};
    std::array<std::map<Digest, SharedBytes>, engine::kLaneCount> states;
  };

  [[nodiscard]] SharedCheckpoint complete(TickNumber tick);

  std::map<TickNumber, Parts> parts_;
};

}  // namespace wam::cluster
