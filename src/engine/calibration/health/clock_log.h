// The last 25 s of one clock against one beacon's time scale, kept to answer one question:
// has the clock jumped, or is it only a poor one?
//
// The filter that follows a clock cannot say, because it takes any surprise for more wander. Here
// two stories compete by likelihood, each with the grade of oscillator that suits it best: wander
// alone, and wander with one step in time or in rate. The backward pass of a Kalman smoother gives
// the evidence for a step at every instant at once.
#pragma once

#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

#include "engine/calibration/clocks/clock_filter.h"
#include "engine/prefetch.h"

namespace wam::engine {

// Natural logarithms of the odds for a jump, against none.
struct JumpEvidence {
  double in_time = 0;
  double in_rate = 0;
};

class ClockLog {
 public:
  // A pair that is not later than the last is ignored.
  void add(const TimePair& pair);

  // For a jump since the last excuse(). `noise_ns2` is the variance of one pair. Oscillators that
  // wander more than `usual_wander_ns2_per_s3`, and more than a hobby receiver's, are taken as
  // rare.
  [[nodiscard]] JumpEvidence jump_evidence(double noise_ns2, double usual_wander_ns2_per_s3) const;

  // Whether it has run for some seconds up to `time`, so that a jump in them would show in it.
  [[nodiscard]] bool has_watched(StationTime time) const;

  void prefetch_entries() const { prefetch(std::span(entries_)); }

  // What is in the log so far is not to be held against the clock.
  void excuse() { excused_ = static_cast<std::uint8_t>(entries_.size()); }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.entries_, self.newest_, self.excused_);
  }

  // The mean of some pairs, less that of the entry before.
  struct Entry {
    std::int32_t after_us = 0;
    std::int32_t gained_ns = 0;  // By the beacon's scale on the clock.
    std::uint8_t pairs = 1;
  };

 private:
  std::vector<Entry> entries_;  // Oldest first.
  TimePair newest_;             // The mean of the last entry's pairs.
  std::uint8_t excused_ = 0;    // A count of entries.
};

}  // namespace wam::engine
