// wam add-node, retire-node, replace-node and go-on-without: change who the nodes are.
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <memory>

#include "admin/administration.h"
#include "admin/member_advice.h"
#include "cli/operator_options.h"
#include "commands.h"
#include "net/members.h"

namespace wam::cli {
namespace {

struct MembershipOptions {
  std::string cluster;
  std::string node;
  std::string out;
  bool no_wait = false;
};

void say_how_to_start(const recording::Member& member, const std::string& bundle) {
  fmt::print(
      "Copy {} to {}, and in it run: wam node --cluster cluster.toml --name {} --data data\n",
      bundle, member.host, member.name);
}

void add(const MembershipOptions& options) {
  const recording::Member member = net::parse_member(options.node);
  admin::Administration cluster(options.cluster);
  cluster.add(member, options.out);
  say_how_to_start(member, options.out);
  for (const std::string& sentence : admin::advice_on_members(cluster.file().settings.members)) {
    spdlog::warn("{}", sentence);
  }
}

void replace(const MembershipOptions& options) {
  admin::Administration cluster(options.cluster);
  cluster.refresh();
  const std::size_t equals = options.node.find('=');
  const recording::Member old = cluster.file().member_named(options.node.substr(0, equals));
  recording::Member successor = equals == std::string::npos ? old : net::parse_member(options.node);
  if (options.node.find('@') == std::string::npos) {
    successor.zone = old.zone;
  }
  cluster.replace(successor, options.out);
  say_how_to_start(successor, options.out);
}

void retire(const MembershipOptions& options) {
  admin::Administration(options.cluster).retire(options.node, !options.no_wait);
  fmt::print("{} {}\n", options.node, options.no_wait ? "is leaving" : "has left the cluster");
}

void go_on_without(const MembershipOptions& options) {
  admin::Administration cluster(options.cluster);
  cluster.refresh();
  cluster.go_on_without(options.node);
  fmt::print("The other voters go on without {}\n", options.node);
}

}  // namespace

void add_membership_command(CLI::App& app) {
  const auto options = std::make_shared<MembershipOptions>();
  const auto declare = [&](const char* name, const char* purpose, const char* node_help, auto run) {
    CLI::App* command = app.add_subcommand(name, purpose);
    command->add_option("NODE", options->node, node_help)->required();
    add_cluster_option(*command, options->cluster);
    command->callback([options, run] { run(*options); });
    return command;
  };
  for (CLI::App* command :
       {declare("add-node", "Add a node to the running cluster", "NAME=HOST[:PORT][@ZONE]", add),
        declare("replace-node", "Shut a node's machine out, and let another take its place",
                "NAME, or NAME=HOST[:PORT][@ZONE] if the address changes", replace)}) {
    command->add_option("--out", options->out, "The folder to write its bundle to")->required();
  }
  declare("retire-node", "Move a node's data to the others, and remove it", "Its name", retire)
      ->add_flag("--no-wait", options->no_wait, "Return as soon as it starts to leave");
  declare("go-on-without", "Restart a stopped cluster without a voter that will not return",
          "Its name", go_on_without);
}

}  // namespace wam::cli
