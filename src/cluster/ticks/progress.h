// What a node can tell from the heartbeats of how well the cluster keeps up.
#pragma once

#include <cstddef>

#include "cluster/peers/mesh.h"
#include "cluster/ticks/tick_queue.h"

namespace wam::cluster {

// Its pressure is that which no other copy can bypass.
[[nodiscard]] Progress progress_of(const Mesh& mesh);

// The last tick that is published, and computed by every copy that a loss could call on.
[[nodiscard]] std::optional<TickNumber> reached_by_every_copy(const Mesh& mesh);

[[nodiscard]] std::size_t stations_heard(const Mesh& mesh);  // In the last seconds.

}  // namespace wam::cluster
