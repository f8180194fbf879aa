// The network descriptions that the admin machine keeps beside the authority: the one in force, for
// the nodes' next bundles, and the last of each history that has been replaced, for a restore.
// Everything throws Error.
#pragma once

#include "net/cluster_file.h"

namespace wam::admin {

// Ignores settings from earlier in the same history, as from a node that is behind.
void keep_network_in_force(const net::ClusterFile& file, const recording::Settings& settings);
// The one that was last seen in force, or else the first.
[[nodiscard]] Network newest_network(const net::ClusterFile& file);
// The last edit that followed a copy of the cluster's data, or else the copy's own.
[[nodiscard]] Network newer_network(const net::ClusterFile& file,
                                    const recording::Settings& of_copy);

}  // namespace wam::admin
