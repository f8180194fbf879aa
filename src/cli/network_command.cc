// wam network: checks a network description, and applies it to a running cluster.
#include <spdlog/spdlog.h>
#include <algorithm>
#include <memory>

#include "admin/administration.h"
#include "admin/network_edit.h"
#include "admin/two_centres.h"
#include "base/error.h"
#include "cli/centre_options.h"
#include "cli/writer_options.h"
#include "commands.h"
#include "geo/durations.h"
#include "geo/network_csv.h"
#include "geo/network_review.h"
#include "net/keys.h"
#include "net/loop.h"
#include "net/operator_client.h"
#include "recording/history/time_text.h"

namespace wam::cli {
namespace {

struct Arguments {
  std::filesystem::path folder;
  std::vector<std::filesystem::path> clusters;
  admin::Consent consent;
  feed::asterix::SourceId first_source;
  std::optional<std::uint32_t> tracks;
  std::filesystem::path areas;
  std::string station;
  std::string reason;
  std::string until;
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
  if (!arguments.clusters.empty()) {
    const std::vector<net::ClusterFile> centres = net::read_centres(arguments.clusters);
    at_each_centre(centres, [&](std::size_t index, const net::ClusterFile& file) {
      print_lines(network_changes(net::current_settings(file).network, network),
                  centre_prefix(centres, index) + "would ");
    });
  }
}

// Returns the revision that is then in force.
std::uint32_t apply_to(const net::ClusterFile& file, const Network& network,
                       const Arguments& arguments, const std::string& prefix) {
  admin::Administration cluster(file.path);
  std::vector<std::string> made;
  Network before;
  std::optional<admin::Revision> origin;
  recording::Settings in_force;
  cluster.change([&](recording::Settings& settings) {
    origin = admin::edited_from(arguments.folder, settings);
    if (auto changes = network_changes(settings.network, network); !changes.empty()) {
      made = std::move(changes);
      before = settings.network;
    }
    admin::edit_network(settings, network, origin, arguments.consent);
    in_force = settings;
  });
  print_lines(made, prefix);
  fmt::print("{}{}revision {} is in force\n", prefix, made.empty() ? "nothing to change: " : "",
             in_force.network.revision);
  try {
    if (!made.empty()) {
      admin::note_ancestor(arguments.folder, before, origin.has_value());
    }
    admin::note_revision(arguments.folder, in_force);
  } catch (const Error& error) {
    spdlog::warn("the folder cannot remember its revision: {}", error.what());
  }
  return in_force.network.revision;
}

// The second centre may know of an edit that the first has never had.
void try_on_second_centre(const std::vector<net::ClusterFile>& centres, const Network& network,
                          const Arguments& arguments) {
  recording::Settings settings;
  try {
    settings = net::current_settings(centres.at(1));
  } catch (const Error&) {
    return;  // It is named when its turn comes.
  }
  const Network before = settings.network;
  const std::optional<admin::Revision> origin = admin::edited_from(arguments.folder, settings);
  try {
    admin::edit_network(settings, network, origin, arguments.consent);
  } catch (const Error& error) {
    throw Error("done at neither centre\ncentre 2: {}", error.what());
  }
  try {
    admin::note_ancestor(arguments.folder, before, origin.has_value());
  } catch (const Error&) {
    // Nor can the first centre's note be written then, which is told.
  }
}

// A wrong description then spoils only one centre.
void apply(const Arguments& arguments) {
  const Network network = read_and_review(arguments.folder);
  const std::vector<net::ClusterFile> centres = net::read_centres(arguments.clusters);
  if (centres.size() > 1) {
    try_on_second_centre(centres, network, arguments);
  }
  std::optional<std::uint32_t> at_first;
  at_each_centre(centres, [&](std::size_t index, const net::ClusterFile& file) {
    const Network before = index > 0 ? net::current_settings(file).network : network;
    if (!network_changes(before, network).empty()) {
      if (!at_first) {
        throw Error("it waits for centre 1");
      }
      static_cast<void>(std::fflush(stdout));
      admin::await_fit_first_centre(centres, *at_first, admin::trial_of_edit(before, network));
    }
    at_first = apply_to(file, network, arguments, centre_prefix(centres, index));
  });
}

void save(const Arguments& arguments) {
  std::vector<recording::Settings> all;
  for (const net::ClusterFile& file : net::read_centres(arguments.clusters)) {
    all.push_back(net::current_settings(file));
  }
  const Network& network = all.front().network;
  if (const auto changes = network_changes(all.back().network, network); !changes.empty()) {
    throw Error(
        "the centres' descriptions differ, so save each alone: to match centre 1, centre 2 would "
        "have to {}",
        changes.front());
  }
  write_network(arguments.folder, network, EnabledColumn::kAlways);
  admin::write_reference_point(arguments.folder, all.front());
  if (!all.front().maintenance.empty()) {
    admin::write_maintenance(arguments.folder, all.front());
  }
  for (const recording::Settings& settings : all) {
    admin::note_revision(arguments.folder, settings);
  }
  spdlog::info("wrote revision {} to {}", network.revision, arguments.folder.string());
}

void change_station(const Arguments& arguments, std::string_view state,
                    const std::function<void(recording::Settings&)>& edit) {
  const std::vector<net::ClusterFile> centres = net::read_centres(arguments.clusters);
  at_each_centre(centres, [&](std::size_t index, const net::ClusterFile& file) {
    admin::Administration(file.path).change(edit);
    fmt::print("{}station {} is {}\n", centre_prefix(centres, index), arguments.station, state);
  });
}

void disable(const Arguments& arguments) {
  const std::optional<Duration> length = parse_duration(arguments.until);
  const auto until = length ? net::wall_now() + *length : recording::parse_time(arguments.until);
  if (!until || *until < net::wall_now()) {
    throw Error("--until {}: use a future time, as 2027-01-15T08:00Z, or a length, as 4h",
                arguments.until);
  }
  const recording::Maintenance work{net::station_named(arguments.station), arguments.reason,
                                    *until};
  change_station(arguments, "disabled, and is due back by " + recording::time_text(*until),
                 [&](recording::Settings& settings) { admin::disable_station(settings, work); });
}

void enable(const Arguments& arguments) {
  const StationId station = net::station_named(arguments.station);
  change_station(arguments, "enabled",
                 [&](recording::Settings& settings) { admin::enable_station(settings, station); });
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

  CLI::App* command = add("check", "Read a description, and warn of what looks wrong", check);
  add_centres_option(*command, arguments->clusters)
      ->description("Also say what applying it would change");

  command = add("apply", "Put a description in force on a running cluster", apply);
  command->footer("A second centre gets it only once the first has been fit with it for 15 s.");
  add_centres_option(*command, arguments->clusters)->required();
  command->add_flag("--remove", arguments->consent.remove, "Remove what the files no longer have");
  command->add_flag("--undo", arguments->consent.undo, "Even if that undoes newer edits");

  command = add("save", "Write the description that is in force into a new folder", save);
  add_centres_option(*command, arguments->clusters)->required();

  const auto add_for_station = [&](const char* name, const char* purpose,
                                   void (*run)(const Arguments&)) {
    CLI::App* each = network->add_subcommand(name, purpose);
    each->add_option("STATION", arguments->station, "Its id")->required();
    add_centres_option(*each, arguments->clusters)->required();
    return each->callback([arguments, run] { run(*arguments); });
  };
  command = add_for_station("disable", "Take a station out of use, and keep saving what it sends",
                            disable);
  command->add_option("--reason", arguments->reason, "Shown in the status")->required();
  command->add_option("--until", arguments->until, "When it is overdue: a time in UTC, or as 4h")
      ->required();
  add_for_station("enable", "Put a station back in use", enable);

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
