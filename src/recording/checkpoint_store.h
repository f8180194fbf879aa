// The checkpoints in one data folder, a file each. Thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "recording/checkpoint.h"
#include "recording/file_system.h"
#include "recording/layout.h"
#include "recording/read_error.h"

namespace wam::recording {

class CheckpointStore {
 public:
  // Only lists the folder, which need not exist.
  CheckpointStore(FileSystem& files, const Path& data_folder, OnReadError on_error = {});

  void save(const Checkpoint& checkpoint);  // Synced on return.
  void remove(TickNumber tick);
  void move(TickNumber tick, const Path& folder);  // Out of the store. Synced on return.
  void remove_unfinished();

  // Rising. Some may be damaged.
  [[nodiscard]] std::vector<TickNumber> ticks(TickNumber first = 0,
                                              TickNumber last = ~TickNumber{0}) const;
  [[nodiscard]] std::optional<Checkpoint> read(TickNumber tick) const;
  // Its last read failed, so it may be sound or not.
  [[nodiscard]] bool is_unreadable(TickNumber tick) const;
  [[nodiscard]] std::uint64_t bytes() const;
  [[nodiscard]] std::uint64_t bytes_of(TickNumber tick) const;

 private:
  [[nodiscard]] Path path(TickNumber tick) const { return folder_ / FileName{tick}.text(); }

  FileSystem& files_;
  Path folder_;
  OnReadError on_error_;
  std::vector<Path> unfinished_;
  std::mutex saving_;
  mutable std::mutex mutex_;  // Never held while waiting for the disk.
  std::map<TickNumber, std::uint64_t> sizes_;
  mutable std::set<TickNumber> unreadable_;
  std::uint64_t bytes_ = 0;
};

}  // namespace wam::recording
