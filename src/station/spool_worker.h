// All of an agent's use of its disk, on two threads of its own. So a disk that is slow, or hangs,
// never delays a fresh reception, and a slow sync never delays a write.
#pragma once

#include <condition_variable>
#include <exception>
#include <future>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "station/centre_notes.h"
#include "station/spool_desk.h"

namespace wam::station {

class SpoolWorker {
 public:
  // What a crash of the agent can lose, if it is not yet acknowledged either.
  static constexpr Duration kWriteEvery = 100ms;
  static constexpr Duration kSyncEvery = 1s;
  static constexpr Duration kStartPatience = 2s;

  struct Health {
    DiskErrors sync_errors;
    Duration stalled{};  // How long the disk has kept a write or a sync waiting.
  };

  // Waits for the disk up to kStartPatience. Throws Error if another agent has the folder. So does
  // health(), if that shows only later.
  SpoolWorker(recording::FileSystem& disk, recording::Path folder, std::uint64_t most_bytes,
              std::optional<net::MountTables> mounts = {});
  ~SpoolWorker() { finished_.valid() ? finished_.wait() : finish(); }
  SpoolWorker(const SpoolWorker&) = delete;
  SpoolWorker& operator=(const SpoolWorker&) = delete;

  [[nodiscard]] SpoolDesk& desk() { return desk_; }
  [[nodiscard]] Health health();
  // Writes and syncs all that it has been given, however long that takes. Then the counts are
  // final.
  void finish();
  // Once, in its place. False if the disk takes longer than `patience`. Destroying this would then
  // wait.
  [[nodiscard]] bool finish_within(Duration patience);

  // An earlier agent's, each time that they are found: at the start, or when a slow or late disk
  // comes. Those of the refuge come first. Nothing is written over them until they have been taken,
  // and notes given since.
  [[nodiscard]] std::vector<CentreNote> take_found_notes();
  void keep_notes(std::vector<CentreNote> notes);

 private:
  void write(const std::stop_token& stop, std::uint64_t most_bytes);
  void write_rounds(const std::stop_token& stop, Spool& spool);
  void sync(const std::stop_token& stop);
  void look_for_notes(NotesFile& file);
  void tend_notes(NotesFile& own, std::optional<NotesFile>& in_refuge);
  template <class Action>
  bool attempt(Action action);

  recording::FileSystem& disk_;
  const recording::Path folder_;
  const std::optional<net::MountTables> mounts_;
  SpoolDesk desk_;

  std::mutex mutex_;
  std::condition_variable_any stopping_;
  std::condition_variable started_;
  int starting_ = 2;  // Threads.
  std::future<void> finished_;
  std::exception_ptr failure_;
  Unsynced unsynced_;
  bool is_in_refuge_ = false;
  std::vector<CentreNote> found_notes_;
  std::optional<std::vector<CentreNote>> notes_to_keep_;
  DiskErrors sync_errors_;
  SteadyTime write_began_;  // Each thread's last round.
  SteadyTime sync_began_;

  std::jthread syncer_;
  std::jthread writer_;
};

}  // namespace wam::station
