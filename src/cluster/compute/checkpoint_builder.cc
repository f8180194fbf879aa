#include "cluster/compute/checkpoint_builder.h"

#include <memory>
#include <utility>

namespace wam::cluster {

SharedCheckpoint CheckpointBuilder::add_states(const LaneStates& states) {
  Parts& parts = parts_[states.tick];
  for (const LaneState& state : states.states) {
    if (state.lane < parts.states.size()) {
      parts.states[state.lane].emplace(digest(*state.saved), state.saved);
    }
  }
  return complete(states.tick);
}

SharedCheckpoint CheckpointBuilder::add_rest(recording::Checkpoint without_lanes,
                                             const std::vector<LaneResult>& results) {
  const TickNumber tick = without_lanes.tick.number;
  Parts& parts = parts_[tick];
  parts.rest = std::move(without_lanes);
  for (const LaneResult& result : results) {
    parts.wanted[result.lane] = result.state;
  }
  return complete(tick);
}

SharedCheckpoint CheckpointBuilder::complete(TickNumber tick) {
  Parts& parts = parts_[tick];
  for (std::size_t lane = 0; lane < engine::kLaneCount; ++lane) {
    if (!parts.rest || !parts.states[lane].contains(parts.wanted[lane])) {
      return nullptr;
    }
  }
  const auto checkpoint = std::make_shared<recording::Checkpoint>(std::move(*parts.rest));
  for (std::size_t lane = 0; lane < engine::kLaneCount; ++lane) {
    checkpoint->lanes.push_back(parts.states[lane].at(parts.wanted[lane]));
  }
  forget_before(tick + 1);
  return checkpoint;
}

}  // namespace wam::cluster
