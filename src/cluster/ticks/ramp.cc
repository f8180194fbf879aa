#include "cluster/ticks/ramp.h"

#include <algorithm>

#include "cluster/ticks/room.h"
#include "cluster/ticks/tick_length.h"

namespace wam::cluster {
namespace {

// Of the stations that are heard. The clocks are ready after 2 s, as the first fit is, and the
// share is whole at 6 s. Any sooner, and the work for new aircraft comes to a peak.
constexpr double kRisePerS = 0.25;
constexpr double kTimedEnough = 0.5;
// A track outlives its last reply by some seconds.
constexpr double kFallPerS = 0.1;
// Half of the replies keep nearly every track up, and so the other half then brings no burst.
constexpr double kReadyForTimes = 2;
// Any more between two ticks is a stop, in which the engine hears nothing.
constexpr Duration kLongestTick = 1s;
constexpr std::size_t kStationsOfAFix = 4;
// The blocks of so many were filled before their gateways knew to put anything off.
constexpr engine::TickNumber kTicksToReachGateways = 2;
// Nodes count the stations that are heard at slightly different times.
constexpr int kDoubtOfTheSharePct = 2;
constexpr engine::TickNumber kMostTicksUnseen = 20;

float towards(double warmth, double target, double stations, Duration time) {
  const double scale = std::max(stations, warmth) * to_seconds(time);
  return static_cast<float>(
      std::clamp(target, warmth - kFallPerS * scale, warmth + kRisePerS * scale));
}

// Its time is then that from which the tick's traffic counts.
Warmth as_it_begins(Warmth warmth, const recording::Cut& cut, double stations) {
  const bool is_reset =
      cut.rising_since > warmth.tick || (cut.upgrade && cut.upgrade->switch_at > warmth.tick);
  if (is_reset || warmth.tick == 0 || cut.tick.time < warmth.time) {
    return {.time = cut.tick.time};
  }
  const Duration stop = cut.tick.time - warmth.time;
  if (stop <= kLongestTick) {
    return warmth;
  }
  return {warmth.tick, cut.tick.time, towards(warmth.timed, 0, stations, stop),
          towards(warmth.tracked, 0, stations, stop)};
}

bool has_clocks(const Warmth& warmth, double stations) {
  return warmth.timed >= kTimedEnough * stations;
}

int share_pct_for(const Warmth& warmth, std::size_t stations) {
  constexpr double kFloatsError = 0.001;
  const auto heard = static_cast<double>(stations);
  if (stations <= kMostStationsOfASmallNetwork) {
    return 100;
  }
  const auto share_pct = static_cast<int>(100 * warmth.tracked / heard + kFloatsError);
  return has_clocks(warmth, heard) ? std::clamp(share_pct, kLeastSharePct, 100) : kLeastSharePct;
}

}  // namespace

bool reaches(const Warmth& warmth, const recording::Cut& cut) {
  return warmth.tick > 0 && warmth.tick <= cut.tick.number + kMostTicksUnseen &&
         cut.tick.number <= warmth.tick + kMostTicksUnseen;
}

Warmth warmth_after(const Warmth& before, const recording::Cut& cut, std::size_t stations) {
  const auto heard = static_cast<double>(stations);
  const Warmth begun = as_it_begins(before, cut, heard);
  const Duration length = cut.tick.time - begun.time;
  const double share =
      cut.tick.shedding == engine::Shedding::kReports ? 0 : 1 - cut.tick.put_off_pct / 100.0;
  const bool is_timed = has_clocks(begun, heard);
  const auto had = static_cast<float>(is_timed ? heard * share : 0);
  const bool holds_back =
      cut.tick.put_off_pct == 0
          ? begun.holds_back
          : 100 - cut.tick.put_off_pct >= share_pct_for(begun, stations) - kDoubtOfTheSharePct;
  return {cut.tick.number,
          cut.tick.time,
          towards(begun.timed, kReadyForTimes * heard, heard, length),
          towards(std::max(begun.tracked, had), kReadyForTimes * had, heard, length),
          stations >= kStationsOfAFix && (begun.serves || begun.tracked >= heard),
          cut.tick.put_off_pct == 0 ? cut.tick.number : begun.last_whole,
          holds_back};
}

void ramp_up(const Warmth& before, recording::Cut& cut, std::size_t stations) {
  engine::Tick& tick = cut.tick;
  const Warmth ready = as_it_begins(before, cut, static_cast<double>(stations));
  if (const int share_pct = share_pct_for(ready, stations); share_pct < 100) {
    tick.put_off_pct = std::max(tick.put_off_pct, static_cast<std::uint8_t>(100 - share_pct));
    // Until the clocks are ready, only stations that stayed could give reports.
    const bool goes_on = ready.serves && tick.number > ready.last_whole + kTicksToReachGateways;
    if (!goes_on && !has_clocks(ready, static_cast<double>(stations))) {
      tick.shedding = engine::Shedding::kReports;
    }
  }
}

}  // namespace wam::cluster
