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
// The least lead creeps up by one part in this many, to follow a clock that is 100 ppm slow.
constexpr int kLeadCreep = 4000;
// A link's least delay may yet fall by this much, with the wait for a tick.
constexpr Duration kLinkSlack = 50ms;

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

  const Duration lead{batch.last_delivered.ns - batch.last_arrival.ns};
  const Duration by_tick{tick_time.ns - batch.last_arrival.ns};
  if (wall_lead && lead < *wall_lead + kImpossiblyLate) {
    const Duration creep = advance / kLeadCreep;
    tick_lead = std::min(by_tick, tick_lead + creep);
    // A batch that was held up is late by the tick too. If not, the wall clock has been put
    // forward.
    const Duration held_up = by_tick - tick_lead + kLinkSlack;
    wall_lead = std::clamp(*wall_lead + creep, lead - held_up, lead);
  } else {
    wall_lead = lead;
    tick_lead = by_tick;
  }

  // Just after a jump, the clock in force is still the old one.
  if (known && std::chrono::abs(*through - clock.station_at) < kImpossiblyLate) {
    const Duration delay =
        std::clamp(now - clock.to_network(*through), Duration{0}, kImpossiblyLate) +
        std::min(advance, kLongestBatch);
    const Duration excess = delay - usual_delay.value_or(delay);
    usual_delay = usual_delay.value_or(delay) + excess / (excess > 0ns ? 3 : 12);
  }
}

}  // namespace wam::engine
