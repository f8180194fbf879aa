// Watches one station's link: how far it has delivered, how late it usually is, and what its
// agent's wall clock says about the station's clock.
#pragma once

#include <cstdint>
#include <optional>

#include "engine/calibration/clock_table.h"
#include "engine/calibration/health/hand_overs.h"
#include "engine/tick.h"

namespace wam::engine {

// The limit for a usable station, as in docs/scoring.md.
constexpr Duration kLongestUsableDelay = 1s;

struct Delivery {
  std::optional<WallTime> heard_at;    // The last tick that brought anything.
  std::optional<StationTime> through;  // The newest stamp so far.
  std::optional<Duration> usual_delay;
  std::optional<HandOvers> hand_overs;  // Since the clock last jumped.
  // Batches that were behind `through`, by the lead of the last: how many in a row had that lead
  // since the last beacon measurement.
  Duration lead_behind{};
  std::uint8_t batches_behind = 0;

  // A batch that brings nothing newer only counts towards a step back. `clock` may be unknown.
  void note(const Batch& batch, const StationClock& clock, WallTime tick_time, NetworkTime now);
  void note(const HandOver& hand_over);

  // For when the stamps have jumped.
  void forget_stamps() {
    through.reset();
    hand_overs.reset();
    usual_delay.reset();
  }
};

}  // namespace wam::engine
