// Watches one station's link: how far it has delivered, how late it usually is, and what its
// agent's wall clock says about the station's clock.
#pragma once

#include <optional>

#include "engine/calibration/clock_table.h"
#include "engine/tick.h"

namespace wam::engine {

// The limit for a usable station, as in docs/scoring.md.
constexpr Duration kLongestUsableDelay = 1s;

struct Delivery {
  std::optional<WallTime> heard_at;    // The last tick that brought anything.
  std::optional<StationTime> through;  // The newest stamp so far.
  std::optional<Duration> usual_delay;
  // The least of late of the agent's wall time less the stamp. A reception cannot be handed over
  // before it is heard, so UTC is at most the stamp plus this.
  std::optional<Duration> wall_lead;
  // The same by the time of the tick, while there is a `wall_lead`. It is more than that by the
  // link's least delay, and by however slow the agent's wall clock is.
  Duration tick_lead{};

  // A batch that brings nothing newer changes nothing. `clock` may be unknown.
  void note(const Batch& batch, const StationClock& clock, WallTime tick_time, NetworkTime now);

  // For when the stamps have jumped.
  void forget_stamps() {
    through.reset();
    wall_lead.reset();
    usual_delay.reset();
  }
};

}  // namespace wam::engine
