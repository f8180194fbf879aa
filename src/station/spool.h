// Keeps one station's runs until every centre has acknowledged them.
//
// Runs are appended to numbered segments, once for all centres, and a segment is deleted when all
// its runs are settled at each. If a centre's sender does not hold all that it needs of one, as
// after a restart or a long outage, that sender loads it again whole. Its runs keep their ids, so
// the cluster ignores the repeats.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "station/outbox.h"
#include "station/spool_folder.h"

namespace wam::station {

// Names one sender to one centre, and never another, though that be to the same centre.
using Outlet = std::uint32_t;
using Outlets = std::map<Outlet, ClusterId>;

// A failing disk never throws: it is counted, and sending goes on without it. Not thread-safe.
class Spool {
 public:
  // A segment closes at whichever it reaches first. A sender must have room for one whole.
  static constexpr std::uint64_t kSegmentReceptions = 8192;
  static constexpr Duration kSegmentLength = 10s;
  static constexpr Duration kRetryFileAfter = 60s;  // One of which nothing could be read.
  // Of what the disk has refused: three minutes at 2,000 receptions/s.
  static constexpr std::uint64_t kMostBytesInMemory = 8'000'000;

  // Throws Error if another agent has the folder. So does append(), if that shows only later.
  Spool(recording::FileSystem& disk, recording::Path folder, std::uint64_t most_bytes,
        std::optional<net::MountTables> mounts = {});

  // A new centre needs all that is here, unless it is known to have it. Nothing is deleted until
  // there is an outlet.
  void set_outlets(const Outlets& outlets);

  // For runs that every outlet has just been given, in the order of their numbers. Call it often,
  // with none too: it closes segments when they are due.
  void append(const std::vector<Run>& runs, SteadyTime now);
  void settle(Outlet outlet, const cluster::ReceptionRange& run, Outcome outcome);
  // How many receptions the agent has heard, and cannot yet append. A kill would lose them.
  void set_withheld(std::uint64_t receptions) { withheld_ = receptions; }
  // Deletes what is settled, writes what the disk had refused, and keeps to the bounds. Call it as
  // often: it does only so much at a time.
  void tend();
  // The runs of the oldest segment that the outlet needs, if there is one. It must be given them.
  [[nodiscard]] std::vector<Run> load(Outlet outlet);
  void close_segment();
  // At the end, when what is only in memory is lost. Without it, the next spool counts that, and
  // goes on from these losses.
  void close();
  [[nodiscard]] Unsynced take_unsynced() { return folder_.take_unsynced(); }

  [[nodiscard]] bool has_more_for(Outlet outlet) const;
  [[nodiscard]] LossesByCentre losses() const;  // Also for an absent centre.
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
  // It has served two, and now has one. That may be a slip, so the other counts as a dead one.
  [[nodiscard]] std::optional<ClusterId> absent_centre() const { return folder_.absent_centre(); }
  [[nodiscard]] bool is_in_refuge() const { return folder_.is_in_refuge(); }
  [[nodiscard]] const DiskErrors& errors() const { return folder_.errors(); }

 private:
  using Number = std::uint64_t;  // Of a segment.

  struct Segment {
    SegmentFile file;
    SteadyTime opened;
    // What it holds. Not known until an earlier agent's segment is loaded.
    std::uint64_t stream = 0;
    std::uint64_t first_number = 0;
    std::uint64_t end_number = 0;
    std::optional<std::uint64_t> receptions;

    void note(const Run& run);
  };

  struct Unreadable {
    SteadyTime retry_at;
    std::uint64_t lost = 0;  // As counted meanwhile.
  };

  struct Account {
    std::optional<Outlet> outlet;          // An absent centre has none.
    std::map<Number, std::uint64_t> lent;  // How many of its receptions the sender holds.
    std::set<Number> owed;                 // The sender lacks a part that is not settled.
    std::map<Number, Unreadable> unreadable;
    Losses losses;

    [[nodiscard]] bool needs(Number segment) const;
    [[nodiscard]] bool is_due(Number segment, SteadyTime now) const;
    void forget_unreadable(Number segment);
  };

  struct Loaded {
    std::vector<Run> runs;
    std::uint64_t lost = 0;
    bool failed = false;  // The disk gave an error.
  };

  void look();
  void adopt(SegmentCopy copy);
  void review_accounts();
  void open_account(ClusterId centre, Losses so_far);
  void write(const std::vector<Run>& runs);
  void open_segment(bool on_disk);
  [[nodiscard]] std::uint64_t receptions_in_open() const;
  [[nodiscard]] Loaded read(const Segment& segment);
  [[nodiscard]] bool is_saved_somewhere(Number segment) const;
  [[nodiscard]] bool is_in_use(Number segment) const;
  void tidy_up(std::size_t most);
  void bring_home(std::size_t most);
  [[nodiscard]] bool is_nothing_being_saved() const;
  [[nodiscard]] std::optional<Number> spare_segment() const;
  [[nodiscard]] bool make_room_for(Number segment);
  void keep_bounds();
  void note_losses();
  void drop(Number segment, std::uint64_t Losses::*count);
  void remove(Number segment);

  SpoolFolder folder_;
  std::uint64_t most_bytes_;
  SteadyTime now_;  // Of the last append().
  Outlets outlets_;
  std::map<ClusterId, Account> accounts_;
  LossesByCentre inherited_;  // For centres that have had no account yet.
  std::uint64_t withheld_ = 0;
  std::optional<SteadyTime> unanswered_since_;  // The first write since a centre saved anything.
  bool is_closing_ = false;
  std::map<Number, Segment> segments_;
  std::optional<Number> open_;
  std::set<Number> untidy_;  // They may be settled, at one centre or at all.
  std::set<Number> astray_;  // In memory, or under a mount.
  SteadyTime bring_home_at_;
  std::uint64_t bytes_ = 0;
  std::uint64_t bytes_in_memory_ = 0;
};

}  // namespace wam::station
