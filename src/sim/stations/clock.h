// A station's clock: its offset, a rate that wanders, and what faults do to it.
#pragma once

#include <cstdint>
#include <optional>

#include "geo/time.h"
#include "sim/world/world.h"

namespace wam::sim {

// The same time, as a receiver with a 12 MHz counter would stamp it.
[[nodiscard]] StationTime in_whole_ticks(StationTime time);

// How far a receiver's satellite time is from UTC, through any jamming and spoofing.
class SatelliteTime {
 public:
  // `interference` is what reaches this receiver.
  SatelliteTime(const Interference& interference, bool poor_holdover, Random random);

  void advance(double now_s);
  [[nodiscard]] double error_ns(double at_s) const;

 private:
  Interference interference_;
  Random random_;
  double holdover_ns_per_s_;  // One standard deviation of the rate at which holding over begins.
  double now_s_ = 0;
  double locked_ns_;
  double strayed_ns_ = 0;  // Since lock was lost.
  double drift_ns_per_s_;
  double released_s_;  // From the spoofer's time.
};

class Clock {
 public:
  // `wander_factor` is on how far the oscillator strays in a given time.
  Clock(ClockKind kind, Random random, WallTime start, double wander_factor = 1);

  // For ClockKind::kGnss.
  void follow(const SatelliteTime& satellites) { satellites_ = satellites; }

  // Moves on to `now_s`. Call it about once a slice, and read only near that time.
  void advance(double now_s);
  [[nodiscard]] StationTime read(double at_s) const;

  void step(double by_s) { error_ns_ += by_s * 1e9; }
  void change_rate(double by_ratio) { drift_ns_per_s_ += by_ratio * 1e9; }
  // A counter starts again from zero, and the others are set to within milliseconds of UTC.
  void restart();

 private:
  ClockKind kind_;
  Random random_;
  double wander_factor_;
  std::int64_t zero_ns_;  // The reading at the start of the run, less error_ns_.
  std::optional<SatelliteTime> satellites_;
  double now_s_ = 0;
  double error_ns_ = 0;
  double drift_ns_per_s_ = 0;
  double ageing_ns_per_s2_ = 0;
};

}  // namespace wam::sim
