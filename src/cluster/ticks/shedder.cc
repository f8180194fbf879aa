#include "cluster/ticks/shedder.h"

#include <algorithm>

namespace wam::cluster {
namespace {

using engine::Shedding;

// A healthy cluster lags by about 100 ms, and by twice that at a checkpoint.
constexpr Duration kCalmLag = 250ms;
// Busy nodes work off a passing stall by themselves. Starved ones only fall further behind.
constexpr Duration kLagOfAStall = 375ms;
// Starved gateways end one burst by themselves, such as what agents send again when a node dies.
// A cut's order would come after that, and last for seconds.
constexpr Duration kLongestBurst = 200ms;
constexpr Duration kBurstsApart = 1s;
// Of the 1.5 s promised, a report may have used 750 ms before its tick.
constexpr Duration kLongestWait = 700ms;
// An overloaded engine is slow, but moves. One that stands still keeps its nodes busy too, and less
// traffic would mend nothing. So rationing does not begin after the first, and ends after the
// second.
constexpr Duration kStandsStillAfter = 250ms;
constexpr Duration kStuckAfter = 1s;
// While nothing is short, the share rises by a point in this time at least.
constexpr Duration kIdlePerPoint = 12ms;
constexpr Duration kMildLevelsHold = 1s;

// A window that is not filled says nothing against the present share.
int least_share_pct(const engine::Tick& last, const Credit::Reading& now, Pressure pressure) {
  const int present_pct = 100 - last.put_off_pct;
  if (pressure == Pressure::kIdle) {
    return std::min(present_pct + static_cast<int>(length_after(last) / kIdlePerPoint), 100);
  }
  return now.queue < 0s ? present_pct : 0;
}

}  // namespace

void Shedder::on_cut(const engine::Tick& tick, engine::TickNumber published) {
  first_tick_ = first_tick_.value_or(tick.number);
  credit_.on_tick(tick, published);
  const Duration now = credit_.end_of_newest();
  needed_at_ = tick.time == needs_its_level_ ? now : std::min(needed_at_, now);
  if (tick.time == proposed_lagging_) {
    lags_since_ = now - lag_has_lasted(now);
    lagged_at_ = now;
  }
}

Duration Shedder::lag_has_lasted(Duration now) const {
  const bool goes_on = lags_since_ && now - lagged_at_ < kBurstsApart && now >= lagged_at_;
  return goes_on ? now - *lags_since_ : 0s;
}

Duration Shedder::decide(engine::Tick& tick, engine::TickNumber published, Pressure pressure,
                         Duration round_trip) {
  if (!credit_.is_followed_by(tick)) {
    return {};
  }
  const engine::Tick& last = credit_.newest();
  const bool starved = pressure == Pressure::kStarved;
  const Credit::Reading now = credit_.read(tick, published, starved, round_trip);
  const Duration standstill = starved ? 0s : now.standstill;
  const bool gateways_ration = starved && now.overdrawn;
  const bool lags = now.queue > (gateways_ration ? kCalmLag : kLagOfAStall);
  // By Little's law. Only whole ticks take so long, and they are steady enough to have a pace.
  const bool has_pace = now.whole && (lags || (starved && last.put_off_pct > 0));
  const bool too_late = now.lag > kLongestWait * (has_pace ? std::min(now.pace, 1.0) : 1);
  proposed_lagging_ = lags ? std::optional(tick.time) : std::nullopt;
  const bool is_no_burst = lags && (lag_has_lasted(now.now) > kLongestBurst || !gateways_ration);
  // A lag that shrinks by itself is no overload, and nor is computing again what a restart lost.
  const bool begins = pressure != Pressure::kIdle && is_no_burst && now.pace < 1 &&
                      standstill < kStandsStillAfter && published >= first_tick_;

  int share_pct = 100;
  if ((begins || last.put_off_pct > 0) && standstill < kStuckAfter) {
    // What is taken in while ticks are too late would be thrown away.
    share_pct =
        std::max(too_late ? kLeastSharePct : now.share_pct, least_share_pct(last, now, pressure));
  }
  tick.put_off_pct = static_cast<std::uint8_t>(100 - share_pct);

  if (too_late) {
    tick.shedding = Shedding::kReports;
  } else if (lags || tick.put_off_pct > 0) {
    tick.shedding = Shedding::kSurplus;
  } else {
    tick.shedding = now.queue > kCalmLag ? Shedding::kBacklog : Shedding::kNothing;
  }
  // The milder levels are held for a while, so that a lasting overload does not make them flicker.
  const Shedding held = std::min(last.shedding, Shedding::kSurplus);
  needs_its_level_ = tick.shedding >= held ? std::optional(tick.time) : std::nullopt;
  if (now.now - needed_at_ < kMildLevelsHold) {
    tick.shedding = std::max(tick.shedding, held);
  }
  return now.recent_queue;
}

}  // namespace wam::cluster
