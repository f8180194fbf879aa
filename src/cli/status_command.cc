// wam status: says what is healthy and what is not.
#include <fmt/core.h>
#include <memory>

#include "admin/agents_output.h"
#include "admin/two_centres.h"
#include "cli/centre_options.h"
#include "commands.h"

namespace wam::cli {
namespace {

struct StatusOptions {
  std::vector<std::filesystem::path> clusters;
  bool json = false;
  bool nodes = false;
  bool stations = false;
};

constexpr Duration kTimeout = 1500ms;

// Whether all is well.
bool show_status(const StatusOptions& options) {
  const std::vector<net::ClusterFile> centres = net::read_centres(options.clusters);
  const admin::Scope scope = options.nodes ? admin::Scope::kNodes : admin::Scope::kService;
  if (centres.size() > 1) {
    const admin::TwoCentres both = admin::check_centres(centres, kTimeout, scope);
    fmt::print("{}",
               options.json ? admin::centres_json(both) + '\n' : admin::centres_text(both, scope));
    for (std::size_t i = 0; options.stations && i < centres.size(); ++i) {
      fmt::print("\nagents at centre {}:\n{}", i + 1,
                 admin::agents_text(both.centres[i].health.agents));
    }
    return both.is_well(scope);
  }
  const admin::Health health = admin::check_health(centres[0], kTimeout);
  admin::require_same_release(centres[0], health, kTimeout);
  fmt::print("{}",
             options.json ? admin::health_json(health) + '\n' : admin::health_text(health, scope));
  if (options.stations) {
    fmt::print("\n{}", admin::agents_text(health.agents));
  }
  return options.nodes ? health.nodes_healthy() : health.healthy();
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App* command = app.add_subcommand("status", "Say what is healthy and what is not");
  command->footer(
      "Exits with 0 if all is well, and 1 if it is not. A new cluster that has yet to hear its "
      "first station is unfit, but that alone gives 0.");
  add_centres_option(*command, options->clusters)->required();
  CLI::Option* json = command->add_flag("--json", options->json, "Print one line of JSON");
  command->add_flag("--stations", options->stations, "Also list what each station's agent says")
      ->excludes(json);
  command->add_flag("--nodes", options->nodes,
                    "Leave out the verdict on the service, and judge the nodes alone");
  command->callback([options] {
    if (!show_status(*options)) {
      throw CLI::RuntimeError(1);
    }
  });
}

}  // namespace wam::cli
