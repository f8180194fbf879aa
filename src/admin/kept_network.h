// The network descriptions that the admin machine keeps beside the authority: the one in force, for
// the nodes' next bundles, and the last of each history that has been replaced, for a restore.
// Everything throws Error.
#pragma once

#include "net/cluster_file.h"

namespace wam::admin {

// Ignores settings from earlier in the same history, as from a node that is behind.
void keep_network_in_force(const net::ClusterFile& file, const recording::Settings& settings);
// The folder of the one that was last seen in force, or else of the first.
[[nodiscard]] std::filesystem::path newest_network(const net::ClusterFile& file);
// Gives the settings of a copy of the cluster's data the last edit that followed it, if there was
// one, with the maintenance of its stations.
void take_newer_network(const net::ClusterFile& file, recording::Settings& of_copy);

}  // namespace wam::admin
