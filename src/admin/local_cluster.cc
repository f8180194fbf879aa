#include "admin/local_cluster.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <csignal>
#include <cstdio>

#include "admin/administration.h"
#include "admin/changes.h"
#include "admin/disk_plan.h"
#include "admin/health.h"
#include "admin/network_edit.h"
#include "admin/node_processes.h"
#include "admin/retention_change.h"
#include "admin/set_up.h"
#include "base/error.h"
#include "console/access.h"
#include "geo/durations.h"
#include "geo/network_csv.h"
#include "geo/network_review.h"
#include "net/loop.h"
#include "net/members.h"
#include "net/operator_client.h"
#include "net/socket.h"
#include "recording/layout.h"
#include "recording/whole_file.h"

namespace wam::admin {
namespace {

namespace fs = std::filesystem;
using recording::Settings;

constexpr int kDefaultNodes = 3;
constexpr Duration kBetweenLooks = 50ms;
constexpr Duration kBetweenNotes = 5s;
// Serving with something amiss, such as a nearly full disk, is reported as ready after this long.
constexpr Duration kTimeToSettle = 10s;

void require_free_ports(const Settings& settings) {
  net::Loop loop;
  for (const recording::Member& member : settings.members) {
    for (int i = 0; i < net::kPortsPerNode; ++i) {
      try {
        const net::Acceptor trial(loop, member.host, static_cast<std::uint16_t>(member.port + i),
                                  {});
      } catch (const Error& error) {
        throw Error("{}; stop what uses it, or give a new folder another --base-port",
                    error.what());
      }
    }
  }
}

void apply_options(const LocalClusterOptions& options, Settings& settings) {
  if (options.retention) {
    settings.retention = {*options.retention, *options.retention};
  }
  if (options.lane_copies) {
    set_lane_copies(settings, *options.lane_copies);
  }
}

// Apart from the cluster file's network folder, which may be the user's own survey.
fs::path last_given_folder(const net::ClusterFile& file) {
  return file.keys_folder / "authority" / "last-given";
}

// If the description in force is not the one that `wam up` was last given, somebody has edited it.
void take_up(const LocalClusterOptions& options, const Network& network, Administration& cluster) {
  const fs::path own_copy = last_given_folder(cluster.file());
  const Network last_given =
      read_network(holds_network(own_copy) ? own_copy : cluster.file().network_folder);
  cluster.change([&](Settings& settings) {
    const Settings before = settings;
    apply_options(options, settings);
    refuse_deletion(cluster.file(), before, settings.retention);
    if (network_changes(last_given, settings.network).empty()) {
      edit_network(settings, network, std::nullopt, {.remove = true, .undo = true});
    } else if (!network_changes(network, settings.network).empty()) {
      spdlog::warn("revision {} of the network stays in force; `wam network apply` replaces it",
                   settings.network.revision);
    }
  });
  if (network_changes(network, net::current_settings(cluster.file()).network).empty()) {
    replace_network(own_copy, network);
  }
}

net::ClusterFile create(const LocalClusterOptions& options, const Network& network) {
  Settings settings = net::new_cluster(net::loopback_members(
      options.nodes.value_or(kDefaultNodes), options.base_port.value_or(net::kDefaultPort)));
  read_revision(options.network, settings);
  require_free_ports(settings);
  const std::size_t nodes = settings.members.size();
  const DiskPlan plan{.disk_bytes = free_bytes_at(options.data) / nodes,
                      .sharing = sharing_of(settings),
                      .receptions_per_s = usual_receptions_per_s(network)};
  settings.retention = fitting_retention(plan);
  apply_options(options, settings);
  if (options.retention) {
    require_fit(plan, settings.retention);
  }
  net::ClusterFile file = create_cluster(options.data, settings);
  replace_network(last_given_folder(file), network);
  return file;
}

// The cluster file lists a node until a command has seen it leave.
bool has_left(const net::ClusterFile& file, const recording::Member& node) {
  return std::ranges::any_of(file.settings.members, [&](const recording::Member& other) {
    const auto stored = recording::read_value<Settings>(
        recording::real_file_system(),
        file.path.parent_path() / other.name / recording::kSettingsFile,
        recording::kSettingsFormat);
    return stored && stored->cluster == file.settings.cluster && node.id < stored->next_node_id &&
           stored->member(node.id) == nullptr;
  });
}

net::ClusterFile reopen(const LocalClusterOptions& options, const fs::path& path) {
  net::ClusterFile file = net::read_cluster_file(path);
  const auto& members = file.settings.members;
  const int nodes = static_cast<int>(members.size());
  const int base_port = members.front().port;
  if (options.nodes.value_or(nodes) != nodes ||
      options.base_port.value_or(base_port) != base_port) {
    throw Error("{} holds a cluster with --nodes {} --base-port {}; use those, or another folder",
                options.data.string(), nodes, base_port);
  }
  require_free_ports(file.settings);
  return file;
}

// False if a signal came first.
bool await_service(const net::ClusterFile& file, NodeProcesses& nodes,
                   const std::function<bool()>& rest) {
  SteadyTime next_note = net::steady_now() + kBetweenNotes;
  std::optional<SteadyTime> live_since;
  while (rest()) {
    for (const std::string& ending : nodes.reap()) {
      if (!has_left(file, file.member_named(ending.substr(0, ending.find(' '))))) {
        throw Error("{} before the cluster was ready", ending);
      }
    }
    const Health health = check_health(file, 500ms);
    const SteadyTime now = net::steady_now();
    if (health.all_live()) {
      live_since = live_since.value_or(now);
      // The verdict lags the nodes by a few seconds.
      const bool settled = (health.survives_one_failure() || health.nodes.size() == 1) &&
                           !health.service.verdict.has(engine::Cause::kNoReports) &&
                           !health.service.verdict.has(engine::Cause::kNodeDown);
      if (settled || now - *live_since > kTimeToSettle) {
        return true;
      }
    }
    if (now >= next_note) {
      next_note = now + kBetweenNotes;
      spdlog::info("not ready yet: {}", fmt::join(health.problems, "; "));
    }
  }
  return false;
}

}  // namespace

void run_local_cluster(const LocalClusterOptions& options) {
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));  // A reader may leave once it has seen "ready".
  net::Loop loop;
  bool stopping = false;
  loop.on_stop_signal([&] { stopping = true; });
  const auto rest = [&] {
    loop.run_for(kBetweenLooks);
    return !stopping;
  };

  const Network network = read_network(options.network);
  const fs::path path = net::ClusterFile::in(options.data, {}).path;
  const bool reused = fs::exists(path);
  const net::ClusterFile file = reused ? reopen(options, path) : create(options, network);
  if (file.settings.members.size() > 1) {
    options.require_etcd();
  }

  const fs::path program = fs::read_symlink("/proc/self/exe");
  NodeProcesses nodes;
  for (const recording::Member& member : file.settings.members) {
    nodes.start(member.name, {program, "node", "--cluster", path, "--name", member.name, "--data",
                              path.parent_path() / member.name});
  }
  if (!await_service(file, nodes, rest)) {
    return;
  }
  Administration cluster(path);
  if (reused) {
    take_up(options, network, cluster);
  }
  const recording::Retention& retention = cluster.file().settings.retention;
  const std::string ready = fmt::format(
      "ready: --cluster {} (nodes: {}; receptions are kept for {}, reports for {})\n"
      "console: {}\n",
      path.string(), file.settings.members.size(), duration_text(retention.receptions),
      duration_text(retention.reports),
      console::Access()
          .origin_of(file.settings.members.front())
          .value_or("on each node's loopback"));
  static_cast<void>(std::fputs(ready.c_str(), stdout));
  static_cast<void>(std::fflush(stdout));

  while (rest()) {
    for (const std::string& ending : nodes.reap()) {
      spdlog::warn("{}; `wam node` starts it again", ending);
    }
  }
}

}  // namespace wam::admin
