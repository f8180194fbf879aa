// Where blocks are synced as they arrive, before any cut names them. They stay for a few seconds,
// until they have been packed. A block that no cut names is set aside and kept for the whole
// retention time, because a gateway that was paused may still have it cut. Thread-safe.
//
// A file whose blocks are all packed becomes a *spare*, which later blocks overwrite: that makes
// each sync cheaper. A crash may leave some of its old blocks, which then count as further copies.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "recording/block.h"
#include "recording/layout.h"
#include "recording/record_file.h"

namespace wam::recording {

class Intake {
 public:
  // Reads the labels of every file, and changes nothing. The folder need not exist.
  Intake(FileSystem& files, const Path& data_folder, OnReadError on_error = {});

  void append(std::span<const Block> blocks);  // Synced on return.
  void take_over();  // Syncs what a killed process may have left unsynced, and removes its spares.
  [[nodiscard]] SharedBytes read(BlockId id) const;  // Null if it is not here.
  [[nodiscard]] std::uint64_t bytes() const;

  // These three are for one thread at a time.
  void mark_packed(BlockId id);
  // Starts a new file, removes those whose blocks are all packed, and sets aside what has waited
  // for long. A file stays while any of it cannot be read. `now` is a recent tick.
  void tidy(TickNumber now);
  void remove_set_aside_before(TickNumber tick);

 private:
  // A file's name has the tick at which its blocks were set aside, or 0.
  struct Segment {
    std::uint64_t size = 0;
    std::set<BlockId> unpacked;
    std::optional<TickNumber> closed_at;
    std::optional<Error> unindexed;  // Why some of its labels could not be read.
    bool kept_unread = false;        // Some of its blocks could not be read to be set aside.
  };
  struct Location {
    FileName name;
    Extent body;
  };

  void index(const FileName& name, std::uint64_t size);
  void index_again();
  void write(Appender& appender, const FileName& name, std::span<const Block> blocks);
  // False if some could not be read.
  bool set_aside(const FileName& from, const std::set<BlockId>& ids, TickNumber now);
  [[nodiscard]] SharedBytes read_copies(BlockId id, const OnReadError& on_error) const;
  void open(const FileName& name);
  void keep_as_spare_or_remove(const FileName& name);
  void remove(const FileName& name);
  void forget(const FileName& name);

  FileSystem& files_;
  Path folder_;
  OnReadError on_error_;

  std::mutex writing_;
  std::optional<Appender> appender_;

  mutable std::mutex mutex_;           // Never held while waiting for the disk.
  std::optional<FileName> open_name_;  // Of the file that the next append goes to.
  std::optional<FileName> busy_name_;  // Of the file that an append is using now.
  std::map<FileName, Segment> segments_;
  std::multimap<BlockId, Location> locations_;
  std::optional<Error> unindexed_;  // Of some segment.
  std::vector<Path> spares_;
  std::uint64_t next_serial_ = 1;
  std::uint64_t first_own_serial_ = 1;
};

}  // namespace wam::recording
