// Brings a cluster that is gone back from a copy of its data, at the same or other addresses.
// Everything throws Error.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "net/cluster_file.h"
#include "recording/history/history.h"

namespace wam::admin {

// Both files lie beside the cluster file, and may replace it if the restore is abandoned.
struct Restoration {
  recording::Cut cut;    // The bundles carry it.
  std::string way_back;  // To the last nodes that are known to have run.
  std::string as_found;  // Another file only if this run repeats an earlier one.
};

// Rewrites the cluster file, and makes new keys and bundles for all the nodes. Their earlier keys
// are revoked. Each of `moves` is NAME=HOST[:PORT][@ZONE].
Restoration restore_cluster(net::ClusterFile& file, recording::History& history,
                            const std::vector<std::string>& moves);

// The cut that a restore left beside this cluster file, if one did.
[[nodiscard]] std::optional<recording::Cut> restoring_cut_of(const net::ClusterFile& file);
// Whether they stem from a restore that this folder made, and has since gone back on.
[[nodiscard]] bool are_of_abandoned_restore(const recording::Settings& settings,
                                            const net::ClusterFile& file);

}  // namespace wam::admin
