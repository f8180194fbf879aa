// wam network: checks a network description, and applies it to a running cluster.
#include <spdlog/spdlog.h>
#include <algorithm>
#include <memory>

#include "base/error.h"
#include "cli/writer_options.h"
#include "commands.h"
#include "geo/network_csv.h"
#include "geo/network_review.h"
#include "net/operator_client.h"
#include "node/operator/administration.h"
#include "node/operator/network_edit.h"

namespace wam::cli {
namespace {

struct Arguments {
  std::filesystem::path folder;
  std::filesystem::path cluster;
  node::Consent consent;
  feed::asterix::SourceId first_source;
  std::optional<std::uint32_t> tracks;
  std::filesystem::path areas;
};

void print_lines(const std::vector<std::string>& lines, std::string_view prefix = {}) {
  for (const std::string& line : lines) {
    fmt::print("{}{}\n", prefix, line);
  }
}

Network read_and_review(const std::filesystem::path& folder) {
  Network network = read_network(folder);
  fmt::print("{} stations, {} beacons, {} airports\n", network.stations.size(),
             network.beacons.size(), network.airports.size());
  print_lines(network_warnings(network), "warning: ");
  return network;
}

void check(const Arguments& arguments) {
  const Network network = read_and_review(arguments.folder);
  if (!arguments.cluster.empty()) {
    const Network running =
        net::current_settings(net::read_cluster_file(arguments.cluster)).network;
    print_lines(network_changes(running, network), "would ");
  }
}

void apply(const Arguments& arguments) {
  const Network network = read_and_review(arguments.folder);
  node::Administration cluster(arguments.cluster);
  const auto edited_from = node::revision_of(arguments.folder, cluster.file().settings.cluster);
  std::vector<std::string> made;
  recording::Settings in_force;
  cluster.change([&](recording::Settings& settings) {
    if (auto changes = network_changes(settings.network, network); !changes.empty()) {
      made = std::move(changes);
    }
    node::edit_network(settings, network, edited_from, arguments.consent);
    in_force = settings;
  });
  print_lines(made);
  fmt::print("{}revision {} is in force\n", made.empty() ? "nothing to change: " : "",
             in_force.network.revision);
  try {
    node::note_revision(arguments.folder, in_force);
  } catch (const Error& error) {
    spdlog::warn("the folder cannot remember its revision: {}", error.what());
  }
}

void save(const Arguments& arguments) {
  const recording::Settings settings =
      net::current_settings(net::read_cluster_file(arguments.cluster));
  write_network(arguments.folder, settings.network, EnabledColumn::kAlways);
  node::note_revision(arguments.folder, settings);
  spdlog::info("wrote revision {} to {}", settings.network.revision, arguments.folder.string());
}

void propose_areas(const Arguments& arguments) {
  using namespace feed::asterix;
  fmt::print("{}", sources_csv(propose_sources(read_network(arguments.folder),
                                               arguments.first_source, arguments.tracks)));
}

void print_numbers(const Arguments& arguments) {
  using namespace feed::asterix;
  const Network network = read_network(arguments.folder);
  const std::vector<Source> sources = arguments.areas.empty()
                                          ? std::vector{Source{arguments.first_source}}
                                          : read_sources(arguments.areas);
  fmt::print("sac,sic,number,station\n");
  for (const Source& source : sources) {
    Site site(source);
    site.describe(network);
    for (const auto& [station, number] : site.numbers()) {
      fmt::print("{},{},{},{}\n", source.id.sac, source.id.sic, number, station);
    }
  }
}

}  // namespace

void add_network_command(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* network = app.add_subcommand("network", "Check or change the network description");
  network->require_subcommand(1);
  const auto add = [&](const char* name, const char* purpose, void (*run)(const Arguments&)) {
    CLI::App* command = network->add_subcommand(name, purpose);
    command
        ->add_option("DIR", arguments->folder,
                     "The folder of stations.csv, beacons.csv and airports.csv")
        ->required();
    command->callback([arguments, run] { run(*arguments); });
    return command;
  };

  add("check", "Read a description, and warn of what looks wrong", check)
      ->add_option("--cluster", arguments->cluster, "Also say what applying it would change");

  CLI::App* command = add("apply", "Put a description in force on a running cluster", apply);
  command->add_option("--cluster", arguments->cluster, "The cluster file")->required();
  command->add_flag("--remove", arguments->consent.remove, "Remove what the files no longer have");
  command->add_flag("--undo", arguments->consent.undo, "Even if that undoes newer edits");

  add("save", "Write the description that is in force into a new folder", save)
      ->add_option("--cluster", arguments->cluster, "The cluster file")
      ->required();

  command = add("areas", "Print sources that each fit ASTERIX's limits", propose_areas);
  add_source_options(*command, arguments->first_source);
  command
      ->add_option("--tracks", arguments->tracks,
                   "The most in the whole network (default: 18 for each station)")
      ->check(CLI::Range(1, 1'000'000));

  command = add("numbers", "Print the number that each station has in ASTERIX", print_numbers);
  add_source_options(*command, arguments->first_source);
  command->add_option("--asterix-areas", arguments->areas, "The file of areas, if there is one");
}

}  // namespace wam::cli
