// wam init and wam set: choose a cluster's settings, at first and while it runs.
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <cmath>
#include <memory>

#include "admin/administration.h"
#include "admin/changes.h"
#include "admin/disk_plan.h"
#include "admin/health.h"
#include "admin/member_advice.h"
#include "admin/network_edit.h"
#include "admin/retention_change.h"
#include "admin/set_up.h"
#include "base/error.h"
#include "cli/operator_options.h"
#include "cluster/consensus/membership.h"
#include "commands.h"
#include "net/members.h"
#include "node/workers.h"
#include "sizing/estimate.h"

namespace wam::cli {
namespace {

struct Choices {
  std::optional<Duration> retention;
  std::optional<Duration> report_retention;
  std::optional<Duration> least_retention;
  std::optional<Duration> least_report_retention;
  std::optional<int> lane_copies;
  std::optional<double> receptions_per_s;

  void add_to(CLI::App& command) {
    add_duration_option(command, "--retention", retention, "How long to keep receptions, as 30d");
    add_duration_option(command, "--report-retention", report_retention,
                        "How long to keep reports");
    add_duration_option(command, "--least-retention", least_retention,
                        "The shortest that an operator may set; needs the authority");
    add_duration_option(command, "--least-report-retention", least_report_retention,
                        "The same for reports");
    command.add_option("--lane-copies", lane_copies,
                       "How many nodes run each lane, if more than three");
    command
        .add_option("--receptions-per-second", receptions_per_s,
                    "The traffic to plan for (default: 680 for each station)")
        ->check(CLI::Range(1.0, 1e9));
  }

  void apply(recording::Settings& settings) const {
    settings.retention.receptions = retention.value_or(settings.retention.receptions);
    settings.retention.reports = report_retention.value_or(settings.retention.reports);
    recording::Retention& least = settings.least_retention;
    least = {least_retention.value_or(least.receptions),
             least_report_retention.value_or(least.reports)};
    if (const auto objection = cluster::objection_to_retention(settings)) {
      throw Error("{}", *objection);
    }
    if (lane_copies) {
      admin::set_lane_copies(settings, *lane_copies);
    }
  }

  void require_fit(const recording::Settings& settings, std::uint64_t disk_bytes) const {
    admin::require_fit({disk_bytes, admin::sharing_of(settings),
                        receptions_per_s.value_or(admin::usual_receptions_per_s(settings.network))},
                       settings.retention);
  }
};

struct InitOptions {
  std::filesystem::path folder;
  std::filesystem::path network;
  std::vector<std::string> nodes;
  double disk_gb = 0;
  std::optional<double> cores;
  Choices choices;
};

void warn_of_small_machines(const InitOptions& options, const recording::Settings& settings) {
  const double rate =
      options.choices.receptions_per_s.value_or(admin::usual_receptions_per_s(settings.network));
  const double cores = options.cores.value_or(static_cast<double>(node::usable_processors()));
  const double needed = sizing::usual_cores_of_each(settings.members.size(), rate);
  if (needed > cores) {
    spdlog::warn(
        "at {:.0f} receptions a second each node needs about {:.0f} cores, and {} has {:g}; run "
        "`wam size` on one to measure it",
        rate, std::ceil(needed), options.cores ? "the smallest" : "this machine", cores);
  }
  for (const std::string& sentence : admin::advice_on_members(settings.members)) {
    spdlog::warn("{}", sentence);
  }
}

void init(const InitOptions& options) {
  std::vector<recording::Member> members;
  std::ranges::transform(options.nodes, std::back_inserter(members), net::parse_member);
  recording::Settings settings = net::new_cluster(members);
  admin::read_revision(options.network, settings);
  options.choices.apply(settings);
  options.choices.require_fit(settings, static_cast<std::uint64_t>(options.disk_gb * 1e9));
  warn_of_small_machines(options, settings);

  const net::ClusterFile file = admin::create_cluster(options.folder, settings);
  fmt::print(
      "Wrote {}. Keep its folder private: it holds the cluster's authority.\n"
      "Copy each bundle to its machine, and run the node in it:\n",
      file.path.string());
  for (const recording::Member& member : settings.members) {
    const std::filesystem::path bundle = options.folder / "bundles" / member.name;
    admin::copy_node_bundle(file, member.name, bundle);
    fmt::print("  {} to {}: wam node --cluster cluster.toml --name {} --data data\n",
               bundle.string(), member.host, member.name);
  }
}

std::uint64_t smallest_disk_bytes(const net::ClusterFile& file) {
  std::uint64_t smallest = std::numeric_limits<std::uint64_t>::max();
  for (const admin::NodeHealth& member : admin::check_health(file, 2s).nodes) {
    if (member.own) {
      smallest = std::min(smallest, member.own->disk.used_bytes + member.own->disk.free_bytes);
    }
  }
  return smallest;
}

struct SetOptions {
  std::string cluster;
  bool delete_history = false;
  Choices choices;
};

void set(const SetOptions& options) {
  admin::Administration cluster(options.cluster);
  const auto edit = [&](recording::Settings& settings) {
    const recording::Settings old = settings;
    options.choices.apply(settings);
    if (!options.delete_history) {
      admin::refuse_deletion(cluster.file(), old, settings.retention);
    }
    if (old.retention.falls_below(settings.retention)) {
      options.choices.require_fit(settings, smallest_disk_bytes(cluster.file()));
    }
  };
  if (options.choices.least_retention || options.choices.least_report_retention) {
    cluster.change_as_authority(edit);
  } else {
    cluster.change(edit);
  }
  const recording::Settings& settings = cluster.file().settings;
  fmt::print("retention {}, report retention {}, lane copies {}\n",
             duration_text(settings.retention.receptions),
             duration_text(settings.retention.reports), settings.lane_copies);
}

void add_init(CLI::App& app) {
  const auto options = std::make_shared<InitOptions>();
  CLI::App* command = app.add_subcommand("init", "Make a cluster file, an authority and bundles");
  command->add_option("FOLDER", options->folder, "The folder to write")->required();
  command->add_option("--network", options->network, "The folder that has stations.csv")
      ->required();
  command->add_option("--node", options->nodes, "Once for each node: one, or three or more")
      ->required()
      ->allow_extra_args(false)
      ->type_name("NAME=HOST[:PORT][@ZONE]");
  command->add_option("--disk-gb", options->disk_gb, "The space for data on the smallest node")
      ->required()
      ->check(CLI::Range(0.001, 1e9));
  command
      ->add_option("--cores", options->cores,
                   "Those of the smallest node (default: this machine's)")
      ->check(CLI::Range(0.01, 1e4));
  options->choices.add_to(*command);
  command->callback([options] { init(*options); });
}

void add_set(CLI::App& app) {
  const auto options = std::make_shared<SetOptions>();
  CLI::App* command = app.add_subcommand("set", "Change retention or lane copies while running");
  add_cluster_option(*command, options->cluster);
  command->add_flag("--delete-history", options->delete_history,
                    "Even if a shorter retention deletes some");
  options->choices.add_to(*command);
  command->callback([options] { set(*options); });
}

}  // namespace

void add_settings_command(CLI::App& app) {
  add_init(app);
  add_set(app);
}

}  // namespace wam::cli
