// The cluster's history, pieced together from data folders or archives, which it only reads. A
// folder may be absent, empty, old or damaged, and its node may be running. Whatever is in none of
// them is an Error that names it. So is a read that fails, except in one node's folder among
// several. Not thread-safe.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "recording/archive_label.h"
#include "recording/block_store.h"
#include "recording/checkpoint_store.h"
#include "recording/cut_store.h"
#include "recording/recording.h"
#include "recording/report_log.h"

namespace wam::recording {

// Takes a sentence for the user, about something that is not an error.
using Notify = std::function<void(const std::string&)>;

// The ticks whose time is at least `from` and before `to`.
struct TimeRange {
  std::optional<WallTime> from;
  std::optional<WallTime> to;
};

struct TickRange {
  TickNumber first = 1;
  TickNumber last = 0;

  [[nodiscard]] bool empty() const { return last < first; }
};

// A block that has been read and has passed its checksum, but may not be unpacked yet.
struct FoundBlock {
  BlockId id;
  std::shared_ptr<PackReader> pack;  // Null if it is unpacked.
  std::size_t place = 0;             // In the pack.
  SharedBytes unpacked;

  [[nodiscard]] std::size_t about_how_many() const;
  // Call one of these once, and for the blocks of a pack in the order in which they were found.
  [[nodiscard]] SharedBytes take();
  [[nodiscard]] std::optional<engine::Traffic> decode();
};

// A pack as it is stored, which has passed its checksum.
struct FoundPack {
  std::vector<BlockId> ids;
  Bytes body;
};

struct FoundBlocks {
  std::vector<FoundBlock> blocks;  // In the order in which the engine takes them.
  // Neither these nor any found later share a pack with those found before.
  bool begin_afresh = false;
};

enum class Source : std::uint8_t {
  kFolders,
  // Those of running nodes, which may die while they are read. History then ends with the last tick
  // that two of them hold, and reads may fail in any that are fewer than half.
  kCluster,
};

class History {
 public:
  // Throws Error if the folders hold no cut, or belong to different clusters or histories.
  History(FileSystem& files, std::span<const Path> folders, Notify notify,
          Source source = Source::kFolders);
  History(const History&) = delete;
  History& operator=(const History&) = delete;

  [[nodiscard]] const Cut& head() const { return head_; }
  [[nodiscard]] const Settings& newest_settings() const { return settings_; }
  // The stretches that should be here whole, rising and apart: those of the archives, and what
  // retention has left to the nodes. There is at least one.
  [[nodiscard]] std::vector<TickRange> kept(TickNumber Floors::*floor = &Floors::receptions) const;
  [[nodiscard]] Floors floors() const { return floors_; }  // Where the first of those starts.
  // Whether those begin later than the cluster's history, because a node began on an archive.
  [[nodiscard]] bool has_yet_to_fetch_its_start() const;
  void notify(const std::string& sentence) const { notify_(sentence); }

  // 0 if there is none. Where time was set back, the later ticks count.
  [[nodiscard]] TickNumber last_tick_before(WallTime time);
  // An open start is `floor`, and an open end is the head.
  [[nodiscard]] TickRange ticks_of(const TimeRange& times, TickNumber floor);
  // The same, but with an open start it leaves out what lies between the stretches that are kept.
  [[nodiscard]] std::vector<TickRange> parts_of(const TimeRange& times, TickNumber Floors::*floor);
  // Throws the Error for something of `tick` that no folder has, which may have expired.
  [[noreturn]] void fail_missing(const std::string& what, TickNumber tick,
                                 TickNumber Floors::*floor = &Floors::receptions) const;
  // Throws if reports show that the cluster went on after the last cut that is here.
  void require_nothing_after_head() const;

  // Those that lead to the head, rising. There may be holes.
  [[nodiscard]] std::vector<Cut> available_cuts(TickNumber first, TickNumber last) const;
  [[nodiscard]] Cut cut(TickNumber tick);
  [[nodiscard]] SharedBytes block(BlockId id, const Cut& cut);            // A copy that decodes.
  [[nodiscard]] SharedBytes undecoded_block(BlockId id, const Cut& cut);  // Its checksum holds.
  // One of today's format and of the tick's span whose blocks are `wanted`, if a folder has it.
  [[nodiscard]] std::optional<FoundPack> pack(
      TickNumber tick, const std::function<bool(std::span<const BlockId>)>& wanted);
  [[nodiscard]] engine::Traffic traffic(BlockId id, const Cut& cut);
  [[nodiscard]] std::optional<engine::Traffic> available_traffic(BlockId id, const Cut& cut);
  [[nodiscard]] std::set<Span> spans_with_blocks();
  // In the order in which the engine takes them.
  void each_block(const Cut& cut, const std::function<void(engine::Traffic)>& visit);
  // The same, leaving the decoding to the caller, who may do it on another thread.
  [[nodiscard]] FoundBlocks find_blocks(const Cut& cut);
  // Those for ticks in the range, from its own cuts and those of the hour after.
  [[nodiscard]] std::vector<Skip> skips_in(TickRange range);

  // Rising. Some may be damaged.
  [[nodiscard]] std::vector<TickNumber> checkpoint_ticks(TickNumber first, TickNumber last) const;
  // How many nodes' folders have any.
  [[nodiscard]] std::size_t folders_with_checkpoint(TickNumber first, TickNumber last) const;
  // Empty unless some folder has a sound one that belongs to this history, and is of the engine
  // whose reports counted then.
  [[nodiscard]] std::optional<Checkpoint> checkpoint(TickNumber tick);
  // As in kept_settings.h, of any folder.
  [[nodiscard]] std::optional<Settings> kept_settings_by(TickNumber tick) const;

  // Rising, and none that a cut shows to be of another history. There may be holes.
  [[nodiscard]] std::vector<engine::Publication> available_publications(TickNumber first,
                                                                        TickNumber last) const;
  [[nodiscard]] TickNumber last_published() const { return last_published_.number; }

 private:
  using Accept = std::function<bool(FoundBlock)>;  // False asks for another copy.

  struct Folder {
    Path path;
    OnReadError on_read_error;
    std::optional<ReportLog> reports;
    std::optional<CheckpointStore> checkpoints;
    std::optional<CutStore> cuts;
    std::unique_ptr<BlockStore> blocks;
    std::optional<SpanIndex<std::vector<BlockId>>> packs;  // Of `blocks`, once it is needed.
    std::deque<std::shared_ptr<PackReader>> readers;       // The newest first.
    Floors floors{1, 1};
    bool is_archive = false;
    bool began_on_archive = false;
    TickNumber first_cut = 0;
    std::vector<EarlierStretch> earlier;
    std::optional<Cut> head;
    Position settings_since;
    Lineage lineage;
    engine::Tick last_published;

    [[nodiscard]] bool read_on(BlockId id, const Accept& accept);
    [[nodiscard]] bool read_afresh(BlockId id, TickNumber tick, const Accept& accept);
  };
  struct Era {
    std::uint32_t epoch = 0;
    std::optional<Cut> start;  // The earliest that is here.
  };

  void do_without(const Folder& folder, const Error& error);
  [[nodiscard]] std::optional<Settings> settings_of(const Folder& folder) const;
  [[nodiscard]] TickNumber floor_of_nodes(TickNumber Floors::*floor) const;
  void read_labels();
  void find_ends();
  void end_where_two_folders_do();
  void require_one_history();
  [[nodiscard]] bool is_replaced(const Folder& folder, const Folder& other) const;
  [[nodiscard]] std::optional<Era> era_before(const Cut& start) const;
  [[nodiscard]] Era era(std::uint32_t epoch) const;
  [[nodiscard]] std::optional<std::uint32_t> epoch_of(TickNumber tick) const;
  void find_block(BlockId id, const Cut& cut, const Accept& accept);
  [[nodiscard]] bool search_folders(BlockId id, TickNumber tick, const Accept& accept);

  FileSystem& files_;
  Notify notify_;
  std::deque<Folder> folders_;
  std::size_t most_failing_ = 1;
  std::mutex failing_mutex_;
  std::set<const Folder*> failing_;  // Those in which reads have failed.
  Cut head_;
  Settings settings_;
  Floors floors_{1, 1};
  engine::Tick last_published_;
  std::vector<Skip> archived_skips_;
  mutable std::vector<Era> eras_;  // From the head's backwards, as far as has been needed.
  mutable bool eras_end_ = false;
};

// The cuts of a range, one at a time. Throws Error at a hole, or if one does not follow the last.
class CutReader {
 public:
  CutReader(History& history, TickRange range) : history_(history), range_(range) {}

  [[nodiscard]] std::optional<Cut> next();

 private:
  History& history_;
  TickRange range_;  // What is left.
  std::deque<Cut> ahead_;
  std::optional<Digest> last_hash_;
};

}  // namespace wam::recording
