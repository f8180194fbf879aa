// Nodes whose disks have all been put back, or emptied, cannot know it. So `wam status` notes,
// beside the cluster file, how far it has seen history go. A node notes once that there is one.
#pragma once

#include "cluster/status/operator_protocol.h"
#include "net/cluster_file.h"

namespace wam::node {

// Marks the branch that took the place of ticks which were seen from here, as restored or as begun
// again. Brings the note up to date, if it can be written.
void mark_break(const net::ClusterFile& file, cluster::NodeStatus& status);

[[nodiscard]] bool has_seen_history(const net::ClusterFile& file);
[[nodiscard]] bool has_seen_branch(const net::ClusterFile& file, const recording::Branch& branch);
void copy_history_note(const net::ClusterFile& from, const net::ClusterFile& to);

// The authority's folder notes that the cluster is being set up, in a way that no copy shares.
void begin_set_up(const net::ClusterFile& file);
void end_set_up(const net::ClusterFile& file);  // For whoever has seen that the cluster runs.
// Notes in a node's `bundle` that there has been a history, unless the set-up surely goes on.
void assume_history(const net::ClusterFile& file, const net::ClusterFile& bundle);

}  // namespace wam::node
