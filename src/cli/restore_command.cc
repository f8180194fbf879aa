// wam restore: brings a cluster back from its data folders or an archive.
#include <fmt/format.h>
#include <memory>

#include "admin/restoration.h"
#include "cli/history_options.h"
#include "cli/operator_options.h"
#include "commands.h"
#include "net/members.h"
#include "recording/history/time_text.h"

namespace wam::cli {
namespace {

struct RestoreOptions {
  HistoryOptions history;
  std::string cluster;
  std::vector<std::string> nodes;
};

void restore(const RestoreOptions& options) {
  net::ClusterFile file = net::read_cluster_file(options.cluster);
  const OpenHistory opened(options.history);
  recording::History& history = *opened;
  const admin::Restoration done = admin::restore_cluster(file, history, options.nodes);
  const recording::Settings& settings = file.settings;
  fmt::print("History goes on after {} (tick {}), with network revision {}.\n",
             recording::time_text(history.head().tick.time), done.cut.tick.number - 1,
             settings.network.revision);
  fmt::print(
      "Give each node a copy of its data folder, or each voter a copy of the archive. Then start "
      "it with its new bundle:\n");
  for (const recording::Member& member : settings.members) {
    fmt::print(
        "  {} to {}{}\n",
        (std::filesystem::path(options.cluster).parent_path() / "bundles" / member.name).string(),
        net::address_text(member), member.voter ? ", a voter" : "");
  }
  const auto known = net::read_cluster_file(file.path.parent_path() / done.way_back).settings;
  const auto stays = std::ranges::find_if(settings.members, [&](const recording::Member& member) {
    const recording::Member* old = known.member(member.id);
    return old != nullptr && net::address_text(*old) == net::address_text(member);
  });
  if (stays == settings.members.end()) {
    fmt::print("Stations, consumers and operators need new bundles too, for the new addresses.\n");
  } else if (!options.nodes.empty()) {
    fmt::print("Stations, consumers and operators learn the new addresses from {}.\n", stays->name);
  }
  fmt::print("To stay with the old nodes, stop any new ones and copy {} over the cluster file.\n",
             done.way_back);
  if (done.as_found != done.way_back) {
    fmt::print("If the nodes of the last restore were started, {} leads back to those.\n",
               done.as_found);
  }
}

}  // namespace

void add_restore_command(CLI::App& app) {
  const auto options = std::make_shared<RestoreOptions>();
  CLI::App* command = app.add_subcommand(
      "restore", "Make bundles with which a cluster that is gone goes on from a copy of its data");
  options->history.add_folders_to(*command)->required();
  add_cluster_option(*command, options->cluster);
  command->add_option("--node", options->nodes, "Once for each node that has a new address")
      ->allow_extra_args(false)
      ->type_name("NAME=HOST[:PORT][@ZONE]");
  command->callback([options] { restore(*options); });
}

}  // namespace wam::cli
