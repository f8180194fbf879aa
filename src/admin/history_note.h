// Nodes whose disks have all been put back, or emptied, cannot know it. So `wam status` notes,
// beside the cluster file, how far it has seen history go. A node does so each minute.
#pragma once

#include "cluster/bundle_note.h"
#include "net/cluster_file.h"
#include "protocol/operator_protocol.h"

namespace wam::admin {

// Marks the branch that took the place of ticks which were seen from here, as restored or as begun
// again. Brings the note up to date, if it can be written.
void mark_break(const net::ClusterFile& file, cluster::NodeStatus& status);

[[nodiscard]] bool has_seen_history(const net::ClusterFile& file);
[[nodiscard]] bool has_seen_branch(const net::ClusterFile& file, const recording::Branch& branch);
void copy_history_note(const net::ClusterFile& from, const net::ClusterFile& to);
// For a bundle that is not one of the first: the admin folder may be a backup, which saw none.
// The stations then decide.
void leave_history_open(const net::ClusterFile& file);
[[nodiscard]] cluster::BundleNote bundle_note(const net::ClusterFile& file);

}  // namespace wam::admin
