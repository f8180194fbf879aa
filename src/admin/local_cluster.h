// A whole cluster on this machine's loopback, as `wam up` runs it.
#pragma once

#include <filesystem>
#include <optional>

#include "geo/time.h"

namespace wam::admin {

// What is left out is taken from the cluster already in `data`, or else is the default.
struct LocalClusterOptions {
  std::filesystem::path network;
  std::filesystem::path data;
  std::optional<int> nodes;
  std::optional<int> base_port;
  std::optional<Duration> retention;
  std::optional<int> lane_copies;
  void (*require_etcd)() = [] {};  // Throws if several nodes could not run here.
};

// Starts each node as `node --cluster FILE --name NAME --data FOLDER` of this same program, prints
// a line that starts with "ready" once they serve, and stops them on SIGINT or SIGTERM. Throws
// Error.
void run_local_cluster(const LocalClusterOptions& options);

}  // namespace wam::admin
