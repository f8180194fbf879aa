// What one node can tell of the whole cluster's health from the heartbeats.
#pragma once

#include "cluster/consensus/cut_log.h"
#include "cluster/peers/mesh.h"
#include "protocol/operator_protocol.h"

namespace wam::cluster {

// `now` is tick time. The problems that only a part of this node knows of are not included.
[[nodiscard]] NodeStatus assess(const Mesh& mesh, const CutLog& log, WallTime now);

}  // namespace wam::cluster
