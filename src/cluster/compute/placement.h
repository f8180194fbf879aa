// Which nodes should run a lane or hold a block. Each node works this out from its own view. Views
// may differ for a while, which can only give something more copies than it needs.
#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <vector>

#include "cluster/peers/heartbeat.h"
#include "recording/settings.h"

namespace wam::cluster {

struct Candidate {
  const recording::Member* member = nullptr;
  bool available = false;
};

[[nodiscard]] inline bool is_voter(const Candidate& candidate) { return candidate.member->voter; }

[[nodiscard]] bool same_zone(const recording::Member& a, const recording::Member& b);

// The work that a lane is expected to be, where an ordinary lane is 1.
[[nodiscard]] int weight_of_lane(engine::LaneId lane);

using LanePlacement = std::array<std::vector<NodeId>, engine::kLaneCount>;

// Gives each lane `copies` available nodes (one more if it is in `disputed`), in different zones
// where there are enough, and spreads the load evenly. When a node is not available only its own
// lanes move.
[[nodiscard]] LanePlacement place_lanes(std::span<const Candidate> nodes, std::size_t copies,
                                        const LaneSet& disputed);

// The available nodes in the order in which `gateway` should use them as stores: itself, then the
// nodes after it, those of zones not yet used first.
[[nodiscard]] std::vector<NodeId> rank_stores(std::span<const Candidate> candidates,
                                              NodeId gateway);

}  // namespace wam::cluster
