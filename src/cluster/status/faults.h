// What a proposer puts in its tick for the verdict: all that the engine cannot know by itself.
#pragma once

#include <vector>

#include "cluster/peers/view.h"
#include "engine/verdict/verdict.h"

namespace wam::cluster {

// `now` is tick time. Empty while all is well.
[[nodiscard]] std::vector<engine::ClusterFault> faults_of_cluster(const View& view, WallTime now);

}  // namespace wam::cluster
