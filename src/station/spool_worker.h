// All of an agent's use of its disk, on two threads of its own. So a disk that is slow, or hangs,
// never delays a fresh reception, and a slow sync never delays a write.
#pragma once

#include <condition_variable>
#include <exception>
#include <future>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "station/spool.h"

namespace wam::station {

// The members as the cluster last named them. They outlast a restart of the agent, by which time
// every node of its cluster file may have been replaced. A new cluster file starts afresh.
struct NodesFile {
  Digest cluster_file = 0;
  cluster::NodeList nodes;
};

class SpoolWorker {
 public:
  // What a crash of the agent can lose, if it is not yet acknowledged either.
  static constexpr Duration kWriteEvery = 100ms;
  static constexpr Duration kSyncEvery = 1s;
  static constexpr Duration kStartPatience = 2s;

  struct News {
    std::vector<Run> loaded;  // For the sender.
    bool has_more = true;     // There may be runs that only the spool has.
    Spool::Counters counters;
    Duration stalled{};  // How long the disk has kept a write or a sync waiting.
  };

  // Waits for the disk up to kStartPatience. Throws Error if another agent has the folder. So does
  // exchange(), if that shows only later.
  SpoolWorker(recording::FileSystem& disk, recording::Path folder, std::uint64_t most_bytes);
  ~SpoolWorker() { finished_.valid() ? finished_.wait() : finish(); }
  SpoolWorker(const SpoolWorker&) = delete;
  SpoolWorker& operator=(const SpoolWorker&) = delete;

  void append(const std::vector<Run>& runs);
  void settle(const Run& run, Outcome outcome);
  // `wants_more` asks for a cold segment, which a later call brings.
  [[nodiscard]] News exchange(bool wants_more);
  // Writes and syncs all that it has been given, however long that takes. Then the counts are
  // final.
  void finish();
  // Once, in its place. False if the disk takes longer than `patience`. Destroying this would then
  // wait.
  [[nodiscard]] bool finish_within(Duration patience);

  [[nodiscard]] std::optional<NodesFile> kept_nodes();  // By an earlier agent.
  void keep_nodes(NodesFile nodes);

 private:
  struct Work {
    std::vector<Run> runs;
    std::vector<std::pair<cluster::ReceptionRange, Outcome>> settled;
  };

  void write(const std::stop_token& stop, std::uint64_t most_bytes);
  void write_rounds(const std::stop_token& stop, Spool& spool);
  void sync(const std::stop_token& stop);
  template <class Action>
  bool attempt(Action action);

  recording::FileSystem& disk_;
  const recording::Path folder_;

  std::mutex mutex_;
  std::condition_variable_any stopping_;
  std::condition_variable started_;
  int starting_ = 2;  // Threads.
  std::future<void> finished_;
  std::exception_ptr failure_;
  Work work_;
  News news_;
  bool wants_more_ = false;
  std::uint64_t unspooled_ = 0;  // Receptions lost while the disk hung.
  Unsynced unsynced_;
  std::optional<NodesFile> kept_nodes_;
  std::optional<NodesFile> nodes_to_keep_;
  Spool::Counters sync_counters_;
  SteadyTime write_began_;  // Each thread's last round.
  SteadyTime sync_began_;

  std::jthread syncer_;
  std::jthread writer_;
};

}  // namespace wam::station
