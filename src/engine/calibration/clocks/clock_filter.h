// Follows one station's clock against one beacon's time scale: a Kalman filter on offset and rate,
// whose rate takes a random walk. It learns the receiver's noise from the size of its innovations,
// and the oscillator's wander from their runs of one sign.
#pragma once

#include <cstdint>
#include <span>

#include "engine/calibration/time_map.h"

namespace wam::engine {

// When a beacon sent a reply, on a scale that only its own hearers share. See beacon_cell.h.
using CellTime = Instant<struct OfCell>;

struct TimePair {
  StationTime arrival;
  CellTime sent;
};

// The least-squares line through two or more pairs with distinct arrivals, anchored at their mean.
[[nodiscard]] TimeMap<StationTime, CellTime> fit_line(std::span<const TimePair> pairs);

struct ClockFilter {
  // Until more is known: the noisiest receivers of a professional network, and a hobby receiver's
  // oscillator, which is 166 ns off after 10 s.
  static constexpr float kFirstNoiseNs2 = 30 * 30;
  static constexpr float kFirstWanderNs2PerS3 = 80;
  static constexpr double kLeastNoiseNs2 = 3 * 3;

  TimeMap<StationTime, CellTime> map;
  double offset_ns2 = 0;  // The covariance at `map.from`.
  double cross_ns2_per_s = 0;
  double rate_ns2_per_s2 = 0;
  float noise_ns2 = kFirstNoiseNs2;
  float wander_ns2_per_s3 = kFirstWanderNs2PerS3;
  float trend = 0;  // The mean of the latest innovations, in standard deviations.
  std::uint8_t updates = 0;

  // Starts afresh from `pairs`, keeping what is known of noise and wander.
  void restart(std::span<const TimePair> pairs);

  // For stamps in steps of this size. A filter that had to learn that would refuse sound
  // measurements first, and take the rest for a wandering clock.
  void allow_for_rounding(double step_ns);

  // Of the line at `time`, without the receiver's noise.
  [[nodiscard]] double variance_ns2(StationTime time) const;
  [[nodiscard]] double rate_variance_ns2_per_s2(StationTime time) const;

  // `innovation_ns` is the send time by the other stations less map(arrival), and `others_ns2` is
  // its variance on their side. `arrival` may be a little before the last one.
  void update(StationTime arrival, double innovation_ns, double others_ns2);

  // For a measurement that was refused, so that a clock that has turned noisy is let back in.
  void note_outlier(double innovation_ns);
};

}  // namespace wam::engine
