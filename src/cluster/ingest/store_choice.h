// Which nodes a gateway sends its blocks to, so that the disks fill evenly.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "cluster/compute/placement.h"

namespace wam::cluster {

// Up to `count` available nodes, best first: the gateway itself, and then those of zones not yet
// used. Each `turn` moves the choice on, so that a busy gateway's copies are spread too.
[[nodiscard]] std::vector<NodeId> choose_stores(std::span<const Candidate> candidates,
                                                NodeId gateway, std::uint64_t turn,
                                                std::size_t count);

// The largest share of all blocks that one member stores, with any other lost, if the gateways are
// equally busy. The only node of one of three zones stores them all.
[[nodiscard]] double fullest_store_share(std::span<const recording::Member> members);

}  // namespace wam::cluster
