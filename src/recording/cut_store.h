// The cuts in one data folder, dead forks included. Thread-safe.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "recording/cut.h"
#include "recording/span_index.h"

namespace wam::recording {

class CutStore {
 public:
  CutStore(FileSystem& files, const Path& data_folder, const OnReadError& on_error = {});

  void append(std::span<const Cut> cuts);  // Synced on return.

  [[nodiscard]] std::optional<Cut> head() const;
  // Rising, and without those that a cut of a higher epoch voids.
  [[nodiscard]] std::vector<Cut> read(TickNumber first, TickNumber last) const;
  // Every cut in the range, with repeats and dead forks. Of two for a tick, the winner is later.
  [[nodiscard]] std::vector<Cut> read_all(TickNumber first, TickNumber last) const;
  [[nodiscard]] std::optional<Cut> first_of(std::uint32_t epoch) const;
  [[nodiscard]] std::optional<Cut> newest_before(TickNumber end) const;
  [[nodiscard]] TickNumber first_tick() const;  // 0 if there is no cut.
  // The last tick here whose time is at most `time`, or 0. Where time was set back, the later ticks
  // count.
  [[nodiscard]] TickNumber last_tick_by(WallTime time) const;

  [[nodiscard]] SpanFiles& files() { return files_; }
  void forget() const { index_.forget(); }

 private:
  template <class Visit>
  void each(Span span, Visit visit) const;
  // Of the ticks from `first` and before `end`, among which time rises. Below `first` if none.
  [[nodiscard]] TickNumber last_tick_by(WallTime time, TickNumber first, TickNumber end) const;
  // The highest epoch that has a cut at or before this one's tick.
  [[nodiscard]] std::uint32_t epoch_reached_by(const Cut& cut) const;

  SpanFiles files_;
  SpanIndex<Cut> index_;
};

}  // namespace wam::recording
