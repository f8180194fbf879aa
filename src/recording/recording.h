// One node's data folder: blocks, cuts, checkpoints, reports and settings.
//
// Every method blocks on the disk and may be called from any thread. Appending blocks, appending
// cuts and everything else do not wait for each other's disk time. A write that fails throws Error;
// nothing of it then counts as saved, and a later write may succeed. A read gives what is sound and
// treats what is damaged as absent. If the disk fails it, and so something that was asked for may
// be here unread, it throws Error. Given a `failure`, it puts the cause there instead, and returns
// what it could read.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "engine/report.h"
#include "recording/block.h"
#include "recording/checkpoint.h"
#include "recording/cut.h"
#include "recording/file_system.h"
#include "recording/last_reports.h"
#include "recording/origin.h"

namespace wam::recording {

struct DiskUse {
  std::uint64_t used_bytes = 0;
  std::uint64_t free_bytes = 0;  // Less the reserve for cuts and checkpoints.
};

// What some stretch of history takes up.
struct Footprint {
  std::uint64_t reception_bytes = 0;  // With cuts and checkpoints.
  std::uint64_t report_bytes = 0;
};

class Recording {
 public:
  // Opens or makes the folder, whatever a crash left in it. Throws Error if another Recording has
  // it open, or its newest cuts cannot be read. `files` must outlive this.
  Recording(FileSystem& files, const std::filesystem::path& folder);
  ~Recording();
  Recording(const Recording&) = delete;
  Recording& operator=(const Recording&) = delete;

  // Synced on return. Throws rather than use the reserve.
  void append_blocks(std::span<const Block> blocks);
  // `tick` is that of the cut which names the block.
  [[nodiscard]] std::optional<Block> read_block(BlockId id, engine::TickNumber tick,
                                                std::string* failure = nullptr) const;

  // Synced on return. Cuts may come with gaps and more than once. Of two with one tick number the
  // higher epoch wins, then the later call; a cut also voids all later ticks of lower epochs.
  // If they are of a history that had `reached` a tick, and has been replaced, they are left out.
  void append_cuts(std::span<const Cut> cuts, const Lineage& of = {},
                   engine::TickNumber reached = 0);
  [[nodiscard]] std::optional<Cut> head() const;  // The cut with the highest position.
  // The cuts from `first` to `last` that are here, rising.
  [[nodiscard]] std::vector<Cut> read_cuts(engine::TickNumber first, engine::TickNumber last,
                                           std::string* failure = nullptr) const;

  // Synced on return, after the publications appended before it. Keeps the newest two, and older
  // ones thinly, as starting points for replay.
  void save_checkpoint(const Checkpoint& checkpoint);
  [[nodiscard]] std::optional<Checkpoint> newest_checkpoint() const;

  // Not synced, and may use half of the reserve. Ticks may come with gaps and more than once.
  void append_publications(std::span<const engine::Publication> publications);
  // Returns only once all that were appended with success are synced, whatever failed meanwhile.
  void sync_publications();
  // Up to `limit` publications of consecutive ticks, from the one that holds report `seq`.
  [[nodiscard]] std::vector<engine::Publication> read_publications(std::uint64_t seq,
                                                                   std::size_t limit) const;
  // The newest whose first seq is below `seq`.
  [[nodiscard]] std::optional<engine::Publication> publication_before(std::uint64_t seq) const;

  // Names the history that the node is in, and does not wait for the disk. From then on, cuts,
  // reports and checkpoints of a history that it has replaced are not here: they move to
  // `replaced/`.
  void follow(const Settings& settings);
  void set_aside_replaced();  // Now, for a node that has no use for reports. Never throws.
  void save_settings(const Settings& settings);  // Follows them too. Synced on return.
  // If their file is lost, the newest in the last checkpoint and the cuts since.
  [[nodiscard]] std::optional<Settings> settings() const;

  // The highest epoch that this node has agreed to found, or 0.
  void save_promise(std::uint32_t epoch);  // Synced on return. One call at a time.
  [[nodiscard]] std::uint32_t promise() const;

  // For a node, at its start: what the folder was when it was opened, which it stays until it is
  // set.
  [[nodiscard]] Origin note_origin();
  void set_origin(Origin origin);  // Synced on return, if the disk allows.

  void save_last_reports(const LastReports& last);  // Synced on return, as is their removal.
  void remove_last_reports();
  [[nodiscard]] std::optional<LastReports> last_reports() const;

  [[nodiscard]] DiskUse disk_use() const;

  // The rest is for upkeep, which makes one call at a time. What it writes is synced on return.

  // Moves the blocks of these settled cuts, which rise, from the intake into their lasting, smaller
  // form, together with any of `fetched`, and checks those that are there already. Returns the ones
  // of which there is no sound copy here. Blocks that are never packed are never deleted either.
  std::vector<BlockId> pack_blocks(std::span<const Cut> cuts, std::span<const Block> fetched = {},
                                   std::string* failure = nullptr);
  // Frees the space of what has been packed. `now` is a recent tick.
  void tidy_intake(engine::TickNumber now);

  [[nodiscard]] std::vector<engine::Publication> publications_between(
      engine::TickNumber first, engine::TickNumber last, std::string* failure = nullptr) const;
  [[nodiscard]] std::vector<engine::TickNumber> published_ticks(
      engine::TickNumber first, engine::TickNumber last, std::string* failure = nullptr) const;
  void restore_publications(std::span<const engine::Publication> publications);
  // The first sound one in the range.
  [[nodiscard]] std::optional<Checkpoint> checkpoint_between(engine::TickNumber first,
                                                             engine::TickNumber last,
                                                             std::string* failure = nullptr) const;
  // Makes later reads go to the disk, so that they notice new damage.
  void drop_caches() const;
  void uncache(engine::TickNumber tick) const;  // Drops the kernel's, of that tick's span.

  // The last tick here whose time is at most `time`, or 0.
  [[nodiscard]] engine::TickNumber last_tick_by(WallTime time) const;
  // The first tick of the last span with a checkpoint at or before `tick`, or 0.
  [[nodiscard]] engine::TickNumber replayable_span_start_by(engine::TickNumber tick) const;
  [[nodiscard]] engine::TickNumber first_tick() const;  // Of the oldest cut here, or 0.
  [[nodiscard]] Floors floors() const;                  // Does not wait for the disk.
  void delete_below(Floors floors);                     // The spans that lie wholly below them.
  void lower_floors(Floors floors);                     // To at most these.
  [[nodiscard]] std::optional<Settings> kept_settings_by(engine::TickNumber tick) const;
  void keep_settings(const Settings& settings);  // Those in force at the floor of the cuts.
  [[nodiscard]] Footprint footprint_from(engine::TickNumber span_start) const;

  // What audits have found of the ticks up to `last`, in upkeep's own encoding.
  void save_audit_log(const Bytes& log, engine::TickNumber last);
  // Empty if the folder has since lost files of those ticks, as a careless copy may have. It lists
  // every file.
  [[nodiscard]] Bytes audit_log() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace wam::recording
