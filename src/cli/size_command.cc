// wam size: says how many machines like this one a centre needs.
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <boost/json/object.hpp>
#include <boost/json/serialize.hpp>
#include <cmath>
#include <memory>

#include "admin/disk_plan.h"
#include "admin/health_output.h"
#include "base/error.h"
#include "cluster/ingest/admission.h"
#include "commands.h"
#include "geo/network_csv.h"
#include "net/members.h"
#include "node/etcd/program.h"
#include "node/process_times.h"
#include "node/workers.h"

#include "sizing/trial.h"

namespace wam::cli {
namespace {

// Three nodes and the simulator take about half of the machine at that.
constexpr double kTrialReceptionsPerCoreS = 125'000;
// Which writes about 1.5 GB.
constexpr double kMostTrialReceptionsPerS = 1'200'000;
constexpr std::size_t kFewestTrialStations = 12;

struct SizeOptions {
  std::filesystem::path network;
  double receptions_per_s = 0;
  bool json = false;
};

struct Measured {
  sizing::Trial trial;
  std::size_t stations = 0;
  double aircraft = 0;  // Over the whole network.
};

// On as much of the network as this machine can carry, at the rate that each station would have.
Measured measure(const Network& whole, double receptions_per_s, double cores) {
  const auto all = static_cast<double>(whole.stations.size());
  const double fitting = std::min(kTrialReceptionsPerCoreS * cores, kMostTrialReceptionsPerS);
  for (double share = std::min(fitting / receptions_per_s, 1.0);; share /= 2) {
    const Network part = sizing::middle_of(
        whole, std::max(static_cast<std::size_t>(std::lround(share * all)), kFewestTrialStations));
    const double scale = all / static_cast<double>(part.stations.size());
    const sizing::Traffic traffic = sizing::traffic_for(part, receptions_per_s / scale);
    spdlog::info("trying three nodes with {} stations and {} aircraft, for about a minute",
                 part.stations.size(), traffic.aircraft);
    if (const std::optional<sizing::Trial> trial = sizing::run_trial(whole, part, traffic)) {
      return {*trial, part.stations.size(), traffic.aircraft * scale};
    }
    if (part.stations.size() <= kFewestTrialStations || receptions_per_s / scale < fitting / 3) {
      throw Error("this machine did not keep up with {:.0f} receptions a second; is it idle?",
                  receptions_per_s / scale);
    }
  }
}

std::string advice_text(const sizing::Estimate& needs, const sizing::Machine& machine) {
  if (!needs.machines) {
    return fmt::format("No number of machines of {:g} cores will do: use larger ones.",
                       machine.cores);
  }
  return fmt::format(
      "{} machines of {:g} cores, in zones of their own. With one lost, each is {:.0f}% used.",
      *needs.machines, machine.cores, 100 * needs.share_with_one_lost);
}

void size(const SizeOptions& options) {
  const Network network = sizing::middle_of(read_network(options.network), SIZE_MAX);
  const double rate = options.receptions_per_s;
  if (const double each = rate / static_cast<double>(network.stations.size());
      each > cluster::kMaxStationReceptionsPerSecond) {
    throw Error("that is {:.0f} receptions a second from each station, and the limit is {}", each,
                cluster::kMaxStationReceptionsPerSecond);
  }
  node::require_etcd();
  const sizing::Machine machine{static_cast<double>(node::usable_processors()),
                                static_cast<double>(node::allowed_memory_bytes())};
  const Measured measured = measure(network, rate, machine.cores);
  const sizing::Estimate needs = sizing::estimate(measured.trial, rate, machine);
  const std::size_t machines = needs.machines.value_or(3);
  const double disk_bytes_a_day = cluster::disk_bytes_needed(
      {24h, 24h}, rate,
      admin::sharing_of(net::new_cluster(net::loopback_members(static_cast<int>(machines), 1))));
  if (needs.memory_bytes_of_each > sizing::kFullest * machine.memory_bytes) {
    spdlog::warn("this machine's {} of memory may be too little",
                 admin::bytes_text(machine.memory_bytes));
  }
  if (options.json) {
    fmt::print(
        "{}\n",
        boost::json::serialize(boost::json::object{
            {"machines", needs.machines ? boost::json::value(machines) : nullptr},
            {"cores", needs.cores},
            {"cores_of_a_machine", machine.cores},
            {"capacity_used_with_one_lost_pct", std::lround(100 * needs.share_with_one_lost)},
            {"memory_bytes", std::lround(needs.memory_bytes_of_each)},
            {"disk_bytes_a_day", std::lround(disk_bytes_a_day)},
            {"aircraft", std::lround(measured.aircraft)},
            {"trial_stations", measured.stations},
            {"trial_receptions_per_s", std::lround(measured.trial.receptions_per_s)},
            {"trial_cores", measured.trial.loaded.cores}}));
  } else {
    fmt::print(
        "{}\n{} together use {:.1f} cores. Each needs about {} of memory, and {} of disk for each "
        "day that is kept.\nThat is for about {:.0f} aircraft. The trial took {:.2f} cores for {} "
        "of "
        "the {} stations, at {:.0f} receptions a second.\n",
        advice_text(needs, machine), machines, needs.cores,
        admin::bytes_text(needs.memory_bytes_of_each), admin::bytes_text(disk_bytes_a_day),
        measured.aircraft, measured.trial.loaded.cores, measured.stations, network.stations.size(),
        measured.trial.receptions_per_s);
  }
  if (!needs.machines) {
    throw CLI::RuntimeError(1);
  }
}

}  // namespace

void add_size_command(CLI::App& app) {
  const auto options = std::make_shared<SizeOptions>();
  CLI::App* command =
      app.add_subcommand("size", "Measure this machine, and say how many like it a centre needs");
  command->footer("Exits with 1 if no number of them will do.");
  command->add_option("--network", options->network, "The folder that has stations.csv")
      ->required();
  command
      ->add_option("--receptions-per-s,--receptions-per-second", options->receptions_per_s,
                   "Of the whole network, at its busiest")
      ->required()
      ->check(CLI::Range(1.0, 1e9));
  command->add_flag("--json", options->json, "Print one line of JSON");
  command->callback([options] { size(*options); });
}

}  // namespace wam::cli
