// wam up: runs a whole cluster on this machine.
#include <memory>

#include "admin/local_cluster.h"
#include "cli/operator_options.h"
#include "commands.h"
#include "net/members.h"
#include "node/etcd/program.h"

namespace wam::cli {

void add_up_command(CLI::App& app) {
  const auto options = std::make_shared<admin::LocalClusterOptions>();
  options->require_etcd = node::require_etcd;
  CLI::App* command = app.add_subcommand("up", "Run a cluster on this machine until interrupted");
  command->add_option("--network", options->network, "The folder that has stations.csv")
      ->required();
  command->add_option("--data", options->data, "The folder for the cluster; an old one is reused")
      ->required();
  command->add_option("--nodes", options->nodes, "One, or three or more (default: 3)")
      ->check(CLI::Range(1, static_cast<int>(net::kMaxNodes)));
  command->add_option("--base-port", options->base_port, "Each node takes 4 ports (default: 7400)")
      ->check(CLI::Range(1, 65535));
  add_duration_option(*command, "--retention", options->retention,
                      "How long to keep the recording (default: 30d, or what fits)");
  command->add_option("--lane-copies", options->lane_copies,
                      "How many nodes run each lane, if more than three");
  command->callback([options] { admin::run_local_cluster(*options); });
}

}  // namespace wam::cli
