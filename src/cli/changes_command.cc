// wam changes: lists what has been changed in a cluster's settings, keys and members.
#include <fmt/core.h>
#include <algorithm>
#include <memory>

#include "base/table_text.h"
#include "cli/operator_options.h"
#include "commands.h"
#include "net/keys.h"
#include "net/operator_client.h"
#include "recording/history/time_text.h"

namespace wam::cli {
namespace {

// Keys are issued with no running cluster, so only the authority knows of that.
std::vector<recording::Change> issues_of(const net::ClusterFile& file) {
  std::vector<recording::Change> issues;
  if (net::has_authority(file)) {
    for (const net::Holder& holder : net::issued_keys(file)) {
      issues.push_back({.time = holder.issued,
                        .author = "the authority",
                        .phrases = {fmt::format("issue certificate {} to {} {}", holder.serial,
                                                net::role_name(holder.role), holder.name)}});
    }
  }
  return issues;
}

void list_changes(const std::string& cluster) {
  const net::ClusterFile file = net::read_cluster_file(cluster);
  std::vector<recording::Change> changes = issues_of(file);
  std::ranges::move(net::current_settings(file).log.changes, std::back_inserter(changes));
  std::ranges::stable_sort(changes, {}, &recording::Change::time);
  std::vector<std::vector<std::string>> rows{{"time", "number", "by", "change"}};
  for (const recording::Change& change : changes) {
    for (const std::string& phrase : change.phrases) {
      rows.push_back({recording::time_text(change.time),
                      change.number == 0 ? "-" : std::to_string(change.number), change.author,
                      phrase});
    }
  }
  fmt::print("{}", table_text(rows));
}

}  // namespace

void add_changes_command(CLI::App& app) {
  const auto cluster = std::make_shared<std::string>();
  CLI::App* command = app.add_subcommand("changes", "List changes of settings, keys and members");
  add_cluster_option(*command, *cluster);
  command->callback([cluster] { list_changes(*cluster); });
}

}  // namespace wam::cli
