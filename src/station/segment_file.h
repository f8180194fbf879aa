// A spool's segment as it is stored: its names, its records, and the places where it lies.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "recording/file_system.h"
#include "station/held_folder.h"
#include "station/run.h"

namespace wam::station {

using ClusterId = std::uint64_t;  // Settings::cluster, by which a spool knows a centre.

constexpr Format kSpoolFormat{{'W', 'S', 'P'}, 1};

struct SegmentContents {
  std::vector<Run> runs;  // Of every sound record.
  std::uint64_t sound_bytes = 0;
};
[[nodiscard]] SegmentContents read_segment(ByteView bytes);  // Safe on any bytes.

struct SegmentCopy {
  std::shared_ptr<const HeldFolder> folder;
  std::uint64_t number = 0;
  std::uint64_t bytes = 0;
  std::optional<ClusterId> label;  // A centre that has saved all of it. An empty file says so.

  [[nodiscard]] std::string name() const;
  [[nodiscard]] std::string label_name(ClusterId centre) const;
  [[nodiscard]] recording::Path path() const { return folder->path() / name(); }
  void remove_from(recording::FileSystem& disk) const;
};

struct SegmentFile {
  std::uint64_t number = 0;
  std::optional<ClusterId> label;  // As for a copy, of all that any of them holds.
  std::uint64_t bytes = 0;         // Of the largest copy.
  // There are several if a disk has returned as another device, or a move was cut short. Any of
  // them may be incomplete or unreadable, so none stands for the others.
  std::vector<SegmentCopy> copies;
  Bytes memory;  // While there is no copy.

  [[nodiscard]] bool is_in_memory() const { return copies.empty(); }
  // False if it was known.
  bool add(SegmentCopy copy);
};

// What a spool has written, and a loss of power could take. A sync can last seconds, so it is left
// to another thread.
struct Unsynced {
  std::set<std::pair<std::shared_ptr<const HeldFolder>, std::string>> files;
  std::set<std::shared_ptr<const HeldFolder>> folders;  // With a new name in them.
  std::vector<SegmentCopy> originals;  // Of copies among `files`. They go once all is synced.

  void add(Unsynced more);
  // Tries all of it, and then throws Error if any part failed.
  void sync(recording::FileSystem& disk) const;
};

}  // namespace wam::station
