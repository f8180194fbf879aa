#include "engine/calibration/health/delivery.h"

#include <algorithm>
#include <utility>

namespace wam::engine {
namespace {

// A stamp this far ahead of the present was wrong, and must not hold back those that follow.
constexpr Duration kImpossiblyEarly = 100ms;
// A stamp this far behind is no backlog: the clock or the agent's wall clock has been set.
constexpr Duration kImpossiblyLate = 60s;
// Beyond this, a gap between batches means that the station heard nothing.
constexpr Duration kLongestBatch = 50ms;
constexpr std::uint8_t kBatchesToShowAStep = 3;

}  // namespace

void Delivery::note(const Batch& batch, const StationClock& clock, WallTime tick_time,
                    NetworkTime now) {
  const bool known = clock.is_known();
  if (through && batch.last_arrival <= *through && known &&
      clock.to_network(*through) < now + kImpossiblyEarly) {
    if (*through - batch.last_arrival > kImpossiblyLate) {
      heard_at = tick_time;
    }
    const Duration lead{batch.last_delivered.ns - batch.last_arrival.ns};
    const bool steady = std::chrono::abs(lead - std::exchange(lead_behind, lead)) < kLinkSpread;
    batches_behind = steady ? std::min<std::uint8_t>(batches_behind + 1, kBatchesToShowAStep) : 1;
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

// A step back that all of a beacon's hearers take would pass for a backlog. But a backlog keeps its
// order, a link that reorders has no steady delay, and after repeats the next measurement is
// prompt.
void Delivery::note(const HandOver& hand_over) {
  const bool stepped_back =
      std::exchange(batches_behind, 0) == kBatchesToShowAStep && hand_overs &&
      std::min(hand_over.lead(), lead_behind) > hand_overs->remembered.lead() + kLeap &&
      hand_over.lead() > lead_behind - kLeap;
  if (hand_overs && !stepped_back) {
    hand_overs->note(hand_over);
  } else {
    hand_overs = {hand_over, hand_over};
  }
}

}  // namespace wam::engine
