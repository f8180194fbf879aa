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
  gap_at = advance > kLongestGap ? *through : gap_at;

  // Just after a jump, the clock in force is still the old one.
  if (known && std::chrono::abs(*through - clock.station_at) < kImpossiblyLate) {
    const Duration delay =
        std::clamp(now - clock.to_network(*through), Duration{0}, kImpossiblyLate) +
        std::min(advance, kLongestBatch);
    const Duration excess = delay - usual_delay.value_or(delay);
    usual_delay = usual_delay.value_or(delay) + excess / (excess > 0ns ? 3 : 12);
  }
}

void Delivery::note_heard_again(const HandOver& hand_over) {
  if (hand_overs && hand_over.lead() > hand_overs->recent.lead() + 2 * kLeap) {
    lead_behind = hand_over.lead();
    batches_behind = kBatchesToShowAStep;
  }
}

// A step back that all of a beacon's hearers take would pass for a backlog. But a backlog keeps its
// order, a link that reorders has no steady delay, and after repeats the next measurement is
// prompt.
void Delivery::note(const HandOver& hand_over) {
  const std::optional<Duration> lead_before =
      hand_overs ? hand_overs->remembered.lead() : forgotten_lead;
  const bool stepped_back = std::exchange(batches_behind, 0) == kBatchesToShowAStep &&
                            lead_before &&
                            std::min(hand_over.lead(), lead_behind) > *lead_before + kLeap &&
                            hand_over.lead() > lead_behind - kLeap;
  if (stepped_back) {
    stepped_lead = std::min(hand_over.lead(), lead_behind);
    stepped_at = hand_over.at + hand_over.transit;
  } else if (!stamp_is_behind(hand_over)) {
    stepped_lead.reset();
    stepped_at.reset();
  }
  if (hand_overs && !stepped_back) {
    hand_overs->note(hand_over, gap_at);
  } else {
    hand_overs = {hand_over, hand_over};
  }
}

}  // namespace wam::engine
