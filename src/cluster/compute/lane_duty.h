// Which lanes this node should compute at present.
#pragma once

#include "cluster/peers/mesh.h"

namespace wam::cluster {

struct LaneDuty {
  LaneSet assigned;
  LaneSet relieved;  // Not assigned here, and running on all the nodes that they are assigned to.
  LaneSet disputed;
};

[[nodiscard]] LaneDuty lane_duty(const Mesh& mesh);

// The least number of responsive nodes that compute any one lane.
[[nodiscard]] std::size_t fewest_live_copies(const Mesh& mesh, std::uint32_t engine_version);

}  // namespace wam::cluster
