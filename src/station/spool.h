// Keeps one station's runs on disk until they are acknowledged.
//
// Runs are appended to numbered segment files, and a segment is deleted once all its runs are
// settled. One that the sender does not hold in full, as after a restart or a long outage, is
// *cold*, and is loaded again whole. Its runs keep their ids, so the cluster ignores the repeats.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "recording/file_system.h"
#include "station/outbox.h"

namespace wam::station {

constexpr Format kSpoolFormat{{'W', 'S', 'P'}, 1};

struct SegmentContents {
  std::vector<Run> runs;  // Of every sound record.
  std::uint64_t sound_bytes = 0;
};
[[nodiscard]] SegmentContents read_segment(ByteView bytes);  // Safe on any bytes.

// What a spool has written, and a loss of power could take. A sync can last seconds, so it is left
// to another thread.
struct Unsynced {
  std::set<recording::Path> files;
  bool has_new_file = false;

  void add(Unsynced more);
  // Tries all of it, and then throws Error if any part failed.
  void sync(recording::FileSystem& disk) const;
};

// A failing disk never throws: it is counted, and sending goes on without it. Not thread-safe.
class Spool {
 public:
  // A segment closes at whichever it reaches first. The sender must have room for one whole.
  static constexpr std::uint64_t kSegmentReceptions = 8192;
  static constexpr Duration kSegmentLength = 10s;
  static constexpr Duration kRetryFolderAfter = 2s;
  static constexpr Duration kRetryFileAfter = 60s;  // One of which nothing could be read.

  struct Counters {
    std::uint64_t bytes = 0;
    std::uint64_t overflowed = 0;  // Receptions dropped, oldest first, to stay within the bound.
    // Receptions that neither disk nor memory could keep. Those in a damaged part of a file are
    // estimated from its size.
    std::uint64_t lost = 0;
    std::uint64_t disk_errors = 0;
    std::string last_error;
  };

  // Throws Error if another agent has the folder. So does append(), if that shows only later.
  Spool(recording::FileSystem& disk, recording::Path folder, std::uint64_t most_bytes);

  // For runs that the sender has just been given, in the order of their numbers. Call it often,
  // with none too: it closes segments when they are due.
  void append(const std::vector<Run>& runs, SteadyTime now);
  void settle(const cluster::ReceptionRange& run, Outcome outcome);
  // The runs of the oldest cold segment, if there is one. The sender must be given them.
  [[nodiscard]] std::vector<Run> load();
  // Deletes what is settled.
  void close_segment();
  // At the end, when what only the sender has is lost.
  void close();
  [[nodiscard]] Unsynced take_unsynced() { return std::exchange(unsynced_, {}); }

  [[nodiscard]] bool has_cold() const;
  [[nodiscard]] const Counters& counters() const { return counters_; }

 private:
  struct Segment {
    std::uint64_t bytes = 0;
    // What it holds. Not known until an earlier agent's segment is loaded.
    std::uint64_t stream = 0;
    std::uint64_t first_number = 0;
    std::uint64_t end_number = 0;
    std::uint64_t with_sender = 0;  // Receptions.
    bool incomplete = false;        // The sender lacks a part that is not settled.
    std::uint64_t lost = 0;         // Receptions, by its last reading.
    SteadyTime set_aside_until;

    [[nodiscard]] bool is_cold() const { return incomplete && with_sender == 0; }
    void lend(const Run& run);
  };
  using Segments = std::map<std::uint64_t, Segment>;

  template <class Action>
  bool attempt(Action action);
  [[nodiscard]] recording::Path path_of(std::uint64_t segment) const;
  [[nodiscard]] bool is_news(std::uint64_t segment) const;
  [[nodiscard]] bool folder_has_news() const;
  void take_folder();
  [[nodiscard]] Bytes salvage(std::uint64_t segment, std::uint64_t bytes);
  [[nodiscard]] std::vector<Run> read(Segments::iterator segment);
  [[nodiscard]] bool is_open(std::uint64_t segment) const;
  [[nodiscard]] Segments::iterator oldest_cold(SteadyTime due_by);
  [[nodiscard]] std::uint64_t receptions_in_open() const;
  [[nodiscard]] bool write(const std::vector<Run>& runs);
  void remove_if_settled(Segments::iterator segment);
  void remove(Segments::iterator segment);
  void keep_bound();

  recording::FileSystem& disk_;
  recording::Path folder_;
  std::uint64_t most_bytes_;
  std::unique_ptr<recording::FileLock> lock_;  // Without it, files are only read.
  SteadyTime now_;                             // Of the last append().
  SteadyTime retry_folder_at_;
  SteadyTime list_folder_at_;
  Segments segments_;
  std::map<std::uint64_t, Segment*> lent_;  // Those of which the sender holds any part.
  std::set<std::uint64_t> left_behind_;     // Done with, but their files could not be removed.
  std::uint64_t next_segment_ = 1;

  std::unique_ptr<recording::WritableFile> open_;  // Of the segment before next_segment_.
  SteadyTime opened_;
  Unsynced unsynced_;
  std::uint64_t unwritten_ = 0;  // Receptions that only the sender has.
  Counters counters_;
};

}  // namespace wam::station
