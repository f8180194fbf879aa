// Disks that have all been set back, or emptied, look like those of an ordinary start. So after
// each stop the cluster weighs the marks of history that others have kept, before it makes a
// report. journal/asking-the-stations.md has the reasons.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "cluster/ingest/messages.h"
#include "cluster/peers/view.h"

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

  // Into the history that `lineage` leads to tick `last`. It must not be empty, and outlive this.
  Inquiry(const View& view, const recording::Lineage& lineage, TickNumber last);

  [[nodiscard]] Finding weigh(std::span<const StationMark> marks) const;

  // History lacks its tick, and `seq` has not leapt since.
  [[nodiscard]] bool is_lost(const HistoryMark& mark) const;
  // Whether a station may have the present mark for this one. It then loses no evidence, and gains
  // no say about a stop that it did not see.
  [[nodiscard]] bool may_replace(const HistoryMark& mark) const;
  [[nodiscard]] bool saw_last_stop(const HistoryMark& mark) const;
  // Whether the next report goes on from disks that no stations have vouched for.
  [[nodiscard]] bool goes_on_unvouched() const;
  // Whether one station's word still makes `seq` leap.
  [[nodiscard]] bool hears_one_alone() const;

 private:
  [[nodiscard]] bool vouches(const HistoryMark& mark, TickNumber first_after) const;
  [[nodiscard]] bool is_believed_alone(const HistoryMark& mark) const;
  [[nodiscard]] bool was_lost_in_last_stop(TickNumber consumed) const;

  const View& view_;
  const recording::Lineage& lineage_;
  TickNumber last_;
  std::optional<WallTime> newest_report_;
  bool is_waiting_ = false;
  std::optional<TickNumber> open_stop_;  // The first tick after it.
};

}  // namespace wam::cluster
