// What the commands that read history have in common.
#pragma once

#include <CLI/CLI.hpp>
#include <chrono>
#include <vector>

#include "admin/cluster_folders.h"
#include "recording/history/history.h"

namespace wam::cli {

void add_time_option(CLI::App& command, const char* name, std::optional<WallTime>& time,
                     const std::string& meaning);

struct HistoryOptions {
  std::vector<recording::Path> folders;
  recording::Path cluster_file;  // Or empty.
  recording::TimeRange times;

  // `this` must outlive `command`.
  void add_to(CLI::App& command);
  void add_sources_to(CLI::App& command);          // With no --from and --to.
  CLI::Option* add_folders_to(CLI::App& command);  // Nor --cluster.
};

// The history that the options name.
class OpenHistory {
 public:
  explicit OpenHistory(const HistoryOptions& options);

  [[nodiscard]] recording::History& operator*() const { return *history_; }
  [[nodiscard]] admin::ClusterFolders* cluster() const { return cluster_.get(); }  // Or null.

 private:
  std::unique_ptr<admin::ClusterFolders> cluster_;
  std::unique_ptr<recording::History> history_;
};

// Says on standard error, every few seconds, how far a command has got.
class TickProgress {
 public:
  void reached(const engine::Tick& tick);
  [[nodiscard]] double seconds() const { return to_seconds(Clock::now() - start_); }

 private:
  using Clock = std::chrono::steady_clock;

  Clock::time_point start_ = Clock::now();
  Clock::time_point shown_ = start_;
};

}  // namespace wam::cli
