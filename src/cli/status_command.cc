// wam status: says what is healthy and what is not.
#include <fmt/core.h>
#include <memory>

#include "cli/operator_options.h"
#include "commands.h"
#include "node/operator/health_output.h"

namespace wam::cli {
namespace {

struct StatusOptions {
  std::string cluster;
  bool json = false;
  bool nodes = false;
};

void show_status(const StatusOptions& options) {
  const node::Health health = node::check_health(net::read_cluster_file(options.cluster), 1500ms);
  fmt::print("{}", options.json ? node::health_json(health) + '\n'
                                : node::health_text(health, options.nodes ? node::Scope::kNodes
                                                                          : node::Scope::kService));
  if (options.nodes ? !health.nodes_healthy() : !health.healthy()) {
    throw CLI::RuntimeError(1);
  }
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App* command = app.add_subcommand("status", "Say what is healthy and what is not");
  command->footer(
      "Exits with 0 if all is well, and 1 if it is not. A new cluster that has yet to hear its "
      "first station is unfit, but that alone gives 0.");
  add_cluster_option(*command, options->cluster);
  command->add_flag("--json", options->json, "Print one line of JSON");
  command->add_flag("--nodes", options->nodes,
                    "Leave out the verdict on the service, and judge the nodes alone");
  command->callback([options] { show_status(*options); });
}

}  // namespace wam::cli
