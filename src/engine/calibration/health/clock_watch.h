// Judges one station's clock by what became of its beacon receptions, over all its beacons.
#pragma once

#include <cstdint>
#include <optional>

#include "engine/calibration/clocks/beacon_cell.h"
#include "engine/calibration/health/health.h"
#include "engine/calibration/health/stamp_step.h"

namespace wam::engine {

struct ClockWatch {
  BeaconCounts counts;
  StampStep step;
  std::uint32_t jumps = 0;
  std::optional<WallTime> jumped_at;
  std::optional<WallTime> second_clock_at;  // When one was last found in its stream.
  std::optional<WallTime> surprised_at;     // When it last did what a small jump would do.
  // Since when others have agreed on its beacons while it could not.
  std::optional<WallTime> lost_since;
  std::uint8_t doubts = 0;  // Measurements refused since the last one accepted.
  float doubt_ns = 0;       // How far off the last of them was.

  void note(const ClockEvent& event, WallTime now);
  void note_jump(WallTime now);

  // Whether the clock may have jumped since its last accepted measurement.
  [[nodiscard]] bool in_doubt() const;
  // Whether its receptions seem to come from more than one clock.
  [[nodiscard]] bool is_mixed(WallTime now) const;
  // What one small outlier, most likely an echo, adds to the variance until the next measurement.
  [[nodiscard]] float doubt_ns2() const { return doubts > 0 ? doubt_ns * doubt_ns / 16 : 0; }
};

}  // namespace wam::engine
