// The last check on every report, and all that the feed's promises need to be remembered: the next
// seq, each target's last time, and the ids and track numbers in use. It outlives a reset and an
// upgrade of the engine, so its encoding is a stable format (docs/tracking.md#publishing).
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <span>
#include <tuple>
#include <vector>

#include "base/envelope.h"
#include "engine/refusal.h"
#include "engine/report.h"
#include "engine/target_table.h"

namespace wam::engine {

constexpr Format kLedgerFormat{{'L', 'D', 'G'}, 1};

class Ledger {
 public:
  // A track that nobody has ended, such as one of a lane that was reset, ends after this silence.
  static constexpr Duration kLongestSilence = 60s;
  // Longer than a display coasts a track, so that it never joins two aircraft under one number.
  static constexpr Duration kNumberRest = 60s;

  // Enough to know a Mode A/C aircraft again once its track has been lost.
  struct LastSeen {
    std::int32_t lat_e6 = 0;
    std::int32_t lon_e6 = 0;
    std::optional<std::uint16_t> squawk;
    std::optional<std::int32_t> pressure_alt_ft;
  };

  struct Entry {
    Target target;
    WallTime last_time;
    std::uint32_t track = 0;  // 0 once it has ended.
    std::optional<LastSeen> last_seen;
  };

  Ledger() = default;
  explicit Ledger(std::uint64_t first_seq) : next_seq_(first_seq) {}

  // Gives `report` its seq and track number, unless it would break a promise. Its `published` must
  // be the time of the tick.
  [[nodiscard]] std::optional<Refusal> admit(Report& report);

  // Takes in a report that was published, with its seq and track number, by any version's rules.
  void follow(const Report& report);
  void prefetch(const Target& target) const { entries_.prefetch(target); }  // For admit().

  // Does nothing unless `target` has a live track.
  void end(const Target& target, WallTime now, std::vector<TrackEnd>& ended);

  // Ends silent tracks, and forgets what can no longer matter. Call it about once a second.
  void sweep(WallTime now, std::vector<TrackEnd>& ended);

  // Goes on at `first_seq` or later, after reports that this has not seen. They may have taken
  // track numbers, so those that were next in line rest.
  void leap(std::uint64_t first_seq, WallTime now);

  void raise_seq_to(std::uint64_t least) { next_seq_ = std::max(next_seq_, least); }

  // For when tick time has jumped, so that it does not tell how long they have rested.
  void rest_numbers_afresh(WallTime now);

  [[nodiscard]] std::uint32_t& next_mode_ac_id() { return next_mode_ac_id_; }
  [[nodiscard]] std::uint64_t next_seq() const { return next_seq_; }
  [[nodiscard]] std::span<const Entry> entries() const { return entries_.rows(); }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.next_seq_, self.next_mode_ac_id_, self.highest_number_, self.free_numbers_,
                    self.resting_numbers_, self.entries_);
  }

 private:
  struct RestingNumber {
    std::uint32_t number = 0;
    WallTime since;
  };

  static void note(Entry& entry, const Report& report);
  std::uint32_t take_number();
  void end(Entry& entry, WallTime now, std::vector<TrackEnd>& ended);

  std::uint64_t next_seq_ = 1;
  std::uint32_t next_mode_ac_id_ = 1;
  std::uint32_t highest_number_ = 0;
  std::set<std::uint32_t> free_numbers_;
  std::deque<RestingNumber> resting_numbers_;  // Oldest first.
  TargetTable<Entry> entries_;
};

}  // namespace wam::engine
