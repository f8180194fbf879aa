// Which nodes should run a unit or hold a block.
#pragma once

#include <algorithm>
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

// How many nodes should run each unit. Two must agree on every result, also after a failure.
[[nodiscard]] inline std::size_t copies_of_units(const recording::Settings& settings) {
  return std::min(std::max<std::size_t>(settings.lane_copies, 3), settings.members.size());
}

// What each unit costs in a tick, in microseconds.
using Costs = std::array<double, kUnitCount>;

struct Seat {
  Candidate node;
  UnitSet units;
  UnitSet live;
  double slowness = 1;  // What a cost is multiplied by here.
};

// Gives each unit `copies` available nodes (one more if it is `disputed`), in different zones where
// there are enough, and then with at most one that is far slower than most. A copy stays where it
// is if it can, and a new one goes to the least loaded.
void place_units(std::span<Seat> seats, const Costs& costs, std::size_t copies,
                 const UnitSet& disputed);

// Moves units from loaded nodes to idle ones, if they differ much. A vote is never the reason.
void even_out(std::span<Seat> seats, const Costs& costs);

// Up to `count` of the available nodes, in their order, but those of zones not yet used first.
[[nodiscard]] std::vector<NodeId> spread_over_zones(std::span<const Candidate> candidates,
                                                    std::size_t count);

}  // namespace wam::cluster
