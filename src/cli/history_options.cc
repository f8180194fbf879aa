#include "cli/history_options.h"

#include <spdlog/spdlog.h>
#include <string>

#include "base/error.h"
#include "recording/history/time_text.h"

namespace wam::cli {

void add_time_option(CLI::App& command, const char* name, std::optional<WallTime>& time,
                     const std::string& meaning) {
  const auto set = [name, &time](const std::string& text) {
    time = recording::parse_time(text);
    if (!time) {
      throw Error("{} {}: give UTC as in 2027-01-15T08:00:00Z, or nanoseconds since 1970", name,
                  text);
    }
  };
  command.add_option_function<std::string>(name, set, meaning)->type_name("TIME");
}

CLI::Option* HistoryOptions::add_folders_to(CLI::App& command) {
  return command.add_option(
      "DATA", folders, "The nodes' data folders, any one of which may be missing, or an archive");
}

void HistoryOptions::add_sources_to(CLI::App& command) {
  add_folders_to(command);
  command
      .add_option("--cluster", cluster_file,
                  "Read the running nodes' folders, in place of DATA or as well")
      ->type_name("FILE");
}

void HistoryOptions::add_to(CLI::App& command) {
  add_sources_to(command);
  add_time_option(command, "--from", times.from,
                  "Start at this tick time: 2027-01-15T08:00:00Z, or nanoseconds since 1970");
  add_time_option(command, "--to", times.to, "Stop before this tick time");
}

OpenHistory::OpenHistory(const HistoryOptions& options) {
  const auto warn = [](const std::string& sentence) { spdlog::warn("{}", sentence); };
  recording::FileSystem& local = recording::real_file_system();
  if (!options.cluster_file.empty()) {
    cluster_ = std::make_unique<admin::ClusterFolders>(
        net::read_cluster_file(options.cluster_file), local, warn,
        [](const std::string& sentence) { spdlog::info("{}", sentence); });
    history_ = cluster_->history(options.folders);
  } else if (!options.folders.empty()) {
    history_ = std::make_unique<recording::History>(local, options.folders, warn);
  } else {
    throw CLI::RequiredError("DATA or --cluster");
  }
}

void TickProgress::reached(const engine::Tick& tick) {
  if (Clock::now() - shown_ >= 2s) {
    shown_ = Clock::now();
    spdlog::info("at {}", recording::time_text(tick.time));
  }
}

}  // namespace wam::cli
