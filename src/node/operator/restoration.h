// Brings a cluster that is gone back from a copy of its data, at the same or other addresses.
// Everything throws Error.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "net/cluster_file.h"
#include "recording/history/history.h"

namespace wam::node {

// Rewrites the cluster file, and makes new keys and bundles for all the nodes. Their earlier keys
// are revoked. Each of `moves` is NAME=HOST[:PORT][@ZONE]. Returns the cut that the bundles carry.
recording::Cut restore_cluster(net::ClusterFile& file, recording::History& history,
                               const std::vector<std::string>& moves);

// The cut that a restore left beside this cluster file, if one did.
[[nodiscard]] std::optional<recording::Cut> restoring_cut_of(const net::ClusterFile& file);

// Beside the cluster file, which it replaces if the restore is abandoned.
[[nodiscard]] std::string file_before_restore(const recording::Cut& cut);

}  // namespace wam::node
