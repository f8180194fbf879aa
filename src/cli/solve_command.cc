// wam solve: runs the engine on a folder of files, in one process.
#include <spdlog/spdlog.h>
#include <chrono>
#include <cstdio>
#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "commands.h"
#include "feed/report_json.h"
#include "geo/network_csv.h"
#include "net/log.h"
#include "net/output_file.h"
#include "recording/file_ticks.h"
#include "recording/pipeline.h"
#include "recording/run_summary.h"

namespace wam::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kProgressEvery = 2s;

const std::map<std::string, engine::Shedding> kLevels{{"nothing", engine::Shedding::kNothing},
                                                      {"surplus", engine::Shedding::kSurplus},
                                                      {"reports", engine::Shedding::kReports}};

struct SolveArguments {
  std::filesystem::path folder;
  int threads = 0;
  std::vector<std::string> spells;  // Each is a level and then its number of ticks.
};

// The level of each tick of one round.
std::vector<engine::Shedding> round_of(const std::vector<std::string>& spells) {
  std::vector<engine::Shedding> levels;
  for (std::size_t i = 0; i + 1 < spells.size(); i += 2) {
    levels.insert(levels.end(), std::stoul(spells[i + 1], nullptr, 0), kLevels.at(spells[i]));
  }
  return levels;
}

void solve(const SolveArguments& arguments) {
  const auto network = std::make_shared<const Network>(read_network(arguments.folder));
  const std::filesystem::path file = arguments.folder / "receptions.csv";
  recording::FileTicks ticks(file);
  std::error_code not_regular;
  const std::uintmax_t size = std::filesystem::file_size(file, not_regular);

  const std::vector<engine::Shedding> levels = round_of(arguments.spells);

  const Clock::time_point start = Clock::now();
  Clock::time_point shown = start;
  const auto source = [&] {
    if (Clock::now() - shown >= kProgressEvery) {
      shown = Clock::now();
      spdlog::info("{} receptions read{}", ticks.rows(),
                   not_regular ? "" : fmt::format(", {}%", 100 * ticks.bytes_read() / size));
    }
    std::optional<recording::FileTick> tick = ticks.next();
    if (tick && !levels.empty()) {
      tick->tick.shedding = levels[(tick->tick.number - 1) % levels.size()];
    }
    return tick ? std::optional(recording::order_of(std::move(*tick), network)) : std::nullopt;
  };

  recording::RunSummary summary;
  net::OutputFile out("-");
  std::string lines;
  const auto sink = [&](const recording::TickResult& result) {
    summary.add(result);
    lines.clear();
    for (const engine::Report& report : result.publication.reports) {
      feed::append_json(report, lines);
    }
    out.write(lines);
  };

  recording::Pipeline().run(source, sink, arguments.threads);
  const double seconds = to_seconds(Clock::now() - start);
  net::write_to_log(fmt::format("{} receptions in {:.2f} s: {:.0f} receptions/s\n{}", ticks.rows(),
                                seconds, static_cast<double>(ticks.rows()) / seconds,
                                summary.text()));
}

}  // namespace

void add_solve_command(CLI::App& app) {
  const auto arguments = std::make_shared<SolveArguments>();
  CLI::App* command = app.add_subcommand(
      "solve", "Run the engine on recorded receptions, as fast as it can, and print the reports");
  command
      ->add_option("DIR", arguments->folder,
                   "Folder with stations.csv, beacons.csv, airports.csv and receptions.csv")
      ->required();
  command
      ->add_option("--threads", arguments->threads,
                   "Threads to use; the reports are the same on any number (default: one per core)")
      ->check(CLI::Range(1, 1024));
  command
      ->add_option("--shed", arguments->spells,
                   "Shed as an overloaded cluster does, for so many ticks of 25 ms. Spells that "
                   "are given one after another repeat in turn")
      ->option_text("nothing|surplus|reports TICKS")
      ->type_size(2)
      ->allow_extra_args(false)
      ->check(CLI::IsMember(kLevels).application_index(0))
      ->check(CLI::Range(1, 100'000).application_index(1));
  command->callback([arguments] { solve(*arguments); });
}

}  // namespace wam::cli
