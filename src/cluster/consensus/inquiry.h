// Disks that have all been set back, or emptied, look like those of an ordinary start. So after
// each stop the cluster weighs the marks of history that others have kept, before it makes a
// report. journal/asking-the-stations.md has the reasons.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "cluster/ingest/messages.h"
#include "cluster/peers/view.h"
#include "recording/cut.h"

namespace wam::cluster {

// A report takes four stations, so no one of them can hide what two know.
constexpr std::size_t kWitnesses = 2;

class Inquiry {
 public:
  enum class Finding : std::uint8_t {
    kGoOn,
    kWait,   // No receptions yet: stations that know more may be about to connect.
    kDoubt,  // Ticks may have been lost. `seq` must leap.
    kBreak,  // They have been.
  };

  // Into the history that `lineage` leads to `last`. It must not be empty, and outlive this.
  Inquiry(const View& view, const recording::Lineage& lineage, const recording::Cut& last);

  [[nodiscard]] Finding weigh(std::span<const StationMark> marks) const;
  // What a leap in `cut` must pass: the highest reading of the seq clock that anybody shows.
  [[nodiscard]] std::uint64_t highest_seen(std::span<const StationMark> marks,
                                           const recording::Cut& cut) const;

  // History lacks its tick, and `seq` has not leapt past it.
  [[nodiscard]] bool is_lost(const HistoryMark& mark) const;
  [[nodiscard]] bool is_believed_alone(const HistoryMark& mark) const;
  // Whether a station may have the present mark for this one. It then loses no evidence, and gains
  // no say about a stop that it did not see.
  [[nodiscard]] bool may_replace(const HistoryMark& mark) const;
  [[nodiscard]] bool saw_last_stop(const HistoryMark& mark) const;
  [[nodiscard]] bool is_vouched_for() const;  // By stations that saw the last stop begin.
  // Whether the next report goes on from disks that no stations have vouched for.
  [[nodiscard]] bool goes_on_unvouched() const;
  // Whether a consumer says that it had the tick. No disk may know that it was published.
  [[nodiscard]] bool was_consumed_before_last_stop(TickNumber tick) const;
  // Whether one station's word still makes `seq` leap.
  [[nodiscard]] bool hears_one_alone() const;

 private:
  [[nodiscard]] bool vouches(const HistoryMark& mark, TickNumber first_after) const;
  [[nodiscard]] bool lacks(const HistoryMark& mark) const;
  [[nodiscard]] std::uint64_t seen_by(const HistoryMark& mark) const;
  [[nodiscard]] std::uint64_t seen_at(const Peer& peer) const;
  [[nodiscard]] bool outruns_leap(std::uint64_t seen) const;
  [[nodiscard]] bool has_leapt_past(const FeedNews& feed) const;
  [[nodiscard]] bool was_lost_in_last_stop(const FeedNews& feed) const;

  const View& view_;
  const recording::Lineage& lineage_;
  TickNumber last_;
  std::uint64_t seq_clock_;  // No report of this history has a higher number.
  WallTime now_;             // By the clock that is furthest ahead.
  std::optional<WallTime> newest_report_;
  std::optional<std::uint64_t> landing_;  // Of a leap that no report has followed yet.
  const recording::Branch* parting_ = &lineage_.back();  // The first with such a leap, if any.
  bool is_waiting_ = false;
  std::optional<TickNumber> open_stop_;  // The first tick after it.
};

}  // namespace wam::cluster
