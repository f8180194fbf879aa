#include "engine/calibration/health/delivery.h"

#include <algorithm>

namespace wam::engine {
namespace {

// A stamp this far ahead of the present was wrong, and must not hold back those that follow.
constexpr Duration kImpossiblyEarly = 100ms;
// A stamp this far behind is no backlog: the clock or the agent's wall clock has been set.
constexpr Duration kImpossiblyLate = 60s;
// Beyond this, a gap between batches means that the station heard nothing.
constexpr Duration kLongestBatch = 50ms;

}  // namespace

void Delivery::note(const Batch& batch, const StationClock& clock, WallTime tick_time,
                    NetworkTime now) {
  const bool known = clock.is_known();
  if (through && batch.last_arrival <= *through && known &&
      clock.to_network(*through) < now + kImpossiblyEarly) {
    if (*through - batch.last_arrival > kImpossiblyLate) {
      heard_at = tick_time;
    }
    return;
  }
  const Duration advance = std::clamp(batch.last_arrival - through.value_or(batch.last_arrival),
                                      Duration{0}, kImpossiblyLate);
  heard_at = tick_time;
  through = batch.last_arrival;

  // Just after a jump, the clock in force is still the old one.
  if (known && std::chrono::abs(*through - clock.station_at) < kImpossiblyLate) {
    const Duration delay =
        std::clamp(now - clock.to_network(*through), Duration{0}, kImpossiblyLate) +
        std::min(advance, kLongestBatch);
    const Duration excess = delay - usual_delay.value_or(delay);
    usual_delay = usual_delay.value_or(delay) + excess / (excess > 0ns ? 3 : 12);
  }
}

void Delivery::note(const HandOver& hand_over) {
  if (hand_overs) {
    hand_overs->note(hand_over);
  } else {
    hand_overs = {hand_over, hand_over};
  }
}

}  // namespace wam::engine
