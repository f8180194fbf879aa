// wam sim: flies a scenario into files, live into a cluster, or live onto Beast ports.
#include <spdlog/spdlog.h>
#include <tbb/global_control.h>
#include <tbb/info.h>
#include <tbb/parallel_invoke.h>
#include <memory>
#include <string>

#include "base/error.h"
#include "cli/centre_options.h"
#include "cli/sim_beast_ports.h"
#include "cli/sim_scoreboard.h"
#include "commands.h"
#include "geo/network_csv.h"
#include "net/centres.h"
#include "net/loop.h"
#include "sim/run_files.h"
#include "station/player.h"

namespace wam::cli {
namespace {

constexpr Duration kLiveLead = 1500ms;  // To set the world up and connect.
constexpr Duration kProgressEvery = 5s;

struct SimOptions {
  std::string scenario;
  std::uint64_t seed = 1;
  double seconds = 60;
  std::filesystem::path network;
  std::filesystem::path terrain;
  std::filesystem::path out;
  bool no_receptions = false;
  bool overwrite = false;
  bool tape = false;
  std::vector<std::filesystem::path> clusters;
  std::uint16_t beast_port = 0;
  bool score = false;
  std::optional<std::int64_t> start_ns;
  std::vector<std::size_t> share{1, 1};
  int threads = std::min(8, tbb::info::default_concurrency());
  station::PlayOptions play{.shift = 0ns};

  [[nodiscard]] bool live() const { return !clusters.empty() || beast_port != 0; }
};

void check(const SimOptions& options) {
  if (options.out.empty() && options.clusters.empty()) {
    throw Error("say where the run goes: --out DIR, --cluster FILE, or both");
  }
  if (!options.out.empty() && !options.overwrite && sim::holds_others_files(options.out)) {
    throw Error(
        "{}: holds a network description or traffic that is not a run's own; name another "
        "folder, or add --overwrite",
        options.out.string());
  }
  if (options.share[0] < 1 || options.share[0] > options.share[1]) {
    throw Error("--share I/N needs I from 1 to N");
  }
  if (options.share[1] > 1 && (!options.start_ns || !options.out.empty() || options.score)) {
    throw Error(
        "a share needs the --start-ns of the others, and knows no truth: for that, run the "
        "whole with --out DIR --no-receptions and the same --start-ns");
  }
  if (options.score && !options.live()) {
    throw Error("--score is for a live run; score files with wam score");
  }
}

std::shared_ptr<const sim::Survey> read_survey(const SimOptions& options) {
  if (options.network.empty()) {
    return nullptr;
  }
  if (std::error_code absent; equivalent(options.network, options.out, absent)) {
    throw Error("{}: the run would write over its own network; name another folder for --out",
                options.out.string());
  }
  const auto survey = std::make_shared<sim::Survey>(sim::Survey{read_network(options.network)});
  if (!options.terrain.empty()) {
    survey->terrain = read_terrain(options.terrain, survey->network);
  }
  return survey;
}

void fly_to_files(sim::Simulation& simulation, sim::RunFiles& files, WallTime start,
                  double seconds) {
  sim::Slice slice;
  sim::Slice coming;
  std::size_t receptions = 0;
  SteadyTime report_at = net::steady_now() + kProgressEvery;
  for (bool more = true; more; std::swap(slice, coming)) {
    tbb::parallel_invoke([&] { more = simulation.next(coming); }, [&] { files.append(slice); });
    receptions += slice.receptions.size();
    if (net::steady_now() >= report_at) {
      report_at = report_at + kProgressEvery;
      spdlog::info("{:.0f} of {} s flown", to_seconds(coming.until - start), seconds);
    }
  }
  spdlog::info("{} receptions in {} s", receptions, seconds);
}

void fly_live(const SimOptions& options, const sim::World& world, sim::Simulation& simulation,
              std::optional<sim::RunFiles>& files, WallTime start) {
  station::PlayOptions play = options.play;
  play.only = simulation.stations();
  std::optional<sim::RunningScore> score;
  std::optional<Scoreboard> scoreboard;
  if (options.score) {
    scoreboard.emplace(score.emplace(world, start));
  }
  sim::ReceptionStream stream(simulation, [&](const sim::Slice& slice) {
    if (files) {
      files->append(slice);
    }
    if (score) {
      score->add(slice.replies);
    }
  });
  if (options.beast_port != 0) {
    serve_beast_ports(world, start, stream, options.beast_port, options.out);
  } else if (!station::play(net::read_centres(options.clusters), play, world.network().stations,
                            [&](Reception& reception) { return stream.next(reception); })) {
    spdlog::warn("stopped before the end of the run");
  }
  scoreboard.reset();
  if (score && !score->saw_reports()) {
    throw Error("no report came on standard input: pipe wam feed into this command");
  }
  if (score) {
    fmt::print("{}", score->summary());
  }
}

void run_sim(const SimOptions& options) {
  check(options);
  const tbb::global_control threads(tbb::global_control::max_allowed_parallelism, options.threads);
  const sim::World world(sim::load_scenario(options.scenario), options.seed, options.seconds,
                         read_survey(options));
  const WallTime start{options.start_ns.value_or(options.live() ? (net::wall_now() + kLiveLead).ns
                                                                : world.default_start_ns())};
  std::optional<sim::RunFiles> files;
  if (!options.out.empty()) {
    using enum sim::RunFiles::Contents;
    files.emplace(options.out, world, start,
                  options.no_receptions || options.tape ? kNoReceptions : kEverything);
  }
  sim::Simulation simulation(world, start, options.seconds,
                             {options.share[0] - 1, options.share[1]});
  if (options.live()) {
    fly_live(options, world, simulation, files, start);
  } else if (options.tape) {
    sim::ReceptionStream stream(simulation, [&](const sim::Slice& slice) { files->append(slice); });
    station::write_tape(options.out / station::kTapeFile,
                        [&](Reception& reception) { return stream.next(reception); });
  } else {
    fly_to_files(simulation, *files, start, options.seconds);
  }
}

std::string scenario_help() {
  std::string help = "A TOML file, or one of:";
  for (const sim::BuiltInScenario& scenario : sim::built_in_scenarios()) {
    help += fmt::format(" {}", scenario.name);
  }
  return help;
}

}  // namespace

void add_sim_command(CLI::App& app) {
  const auto options = std::make_shared<SimOptions>();
  CLI::App* command = app.add_subcommand("sim", "Simulate aircraft, beacons and stations");
  command->add_option("SCENARIO", options->scenario, scenario_help())->required();
  command->add_option("--seed", options->seed, "Chooses the map, the traffic and the faults")
      ->capture_default_str();
  command->add_option("--seconds", options->seconds, "How long to fly; 0 gives just the network")
      ->check(CLI::Range(0.0, sim::kLongestRunS))
      ->capture_default_str();
  CLI::Option* network = command->add_option("--network", options->network,
                                             "Fly over the network description in this folder");
  command->add_option("--terrain", options->terrain, "A GeoTIFF of the ground's height")
      ->needs(network);
  CLI::Option* out = command->add_option("--out", options->out, "Write the run to this folder");
  command->add_flag("--overwrite", options->overwrite, "Even if the folder holds a survey")
      ->needs(out);
  command->add_flag("--no-receptions", options->no_receptions, "Leave receptions.csv out")
      ->needs(out);
  CLI::Option* cluster = add_centres_option(*command, options->clusters)
                             ->description(
                                 "Fly live into this cluster, made from the same seed's network; "
                                 "twice for two centres");
  CLI::Option* tape =
      command->add_flag("--tape", options->tape, "Write the receptions for wam play --tape")
          ->needs(out)
          ->excludes(cluster);
  command
      ->add_option("--beast-port", options->beast_port,
                   "Fly live onto loopback ports from this one up, listed in beast.csv")
      ->check(CLI::Range(1, 65'535))
      ->needs(out)
      ->excludes(cluster, tape);
  command->add_flag("--score", options->score,
                    "Keep a running score of the live feed on standard input");
  command->add_option("--start-ns", options->start_ns, "When the run starts (live default: now)")
      ->check(CLI::Range(std::int64_t{1} << 50, kLatestTimeNs / 2));
  command->add_option("--share", options->share, "Be only the Ith of N parts of the stations")
      ->delimiter('/')
      ->expected(2)
      ->type_name("I/N")
      ->needs(cluster);
  command
      ->add_flag("--connections-per-station", options->play.connections_per_station,
                 "Give each station connections of its own, as real agents have")
      ->needs(cluster);
  command->add_option("--threads", options->threads, "The output does not depend on it")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  command->callback([options] { run_sim(*options); });
}

}  // namespace wam::cli
