// The revocations that a node has known, kept beside its cluster file. The settings lose some when
// data folders are put back by hand, or the cluster is founded anew.
#pragma once

#include "net/cluster_file.h"

namespace wam::node {

// Those of the cluster file, and those that were kept beside it.
[[nodiscard]] recording::Settings kept_revocations(const net::ClusterFile& file);

// Only warns if it cannot, since a bundle may be read-only.
void write_revocations(const net::ClusterFile& file, const recording::Settings& known);

}  // namespace wam::node
