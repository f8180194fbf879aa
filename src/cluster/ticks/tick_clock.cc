#include "cluster/ticks/tick_clock.h"

#include <algorithm>

#include "engine/tick.h"

namespace wam::cluster {
namespace {

constexpr int kSlewDivisor = 20;  // 5%
constexpr Duration kLongestDelivery = 1s;
constexpr Duration kJumpBeyond = 250ms;

}  // namespace

void TickClock::anchor(WallTime time, SteadyTime at) {
  const WallTime own = anchor_ ? read(at) : time;
  anchor_ = {own > time && own - time < kLongestDelivery ? own : time, at};
}

void TickClock::set_witnesses(std::vector<WallTime> readings, SteadyTime at, std::size_t needed) {
  std::ranges::sort(readings);
  most_are_past_ = {readings[(readings.size() - 1) / 2], at};
  most_are_short_of_ = {readings[readings.size() / 2], at};
  enough_witnesses_ = readings.size() >= needed;
}

void TickClock::limit_jumps(std::optional<WallTime> stations_time, SteadyTime at) {
  stations_time_ = stations_time ? std::optional(Reading{*stations_time, at}) : std::nullopt;
}

WallTime TickClock::read(SteadyTime at) const {
  const WallTime low = most_are_past_.carried_to(at);
  if (!anchor_) {
    return low;
  }
  const WallTime carried = anchor_->carried_to(at);
  if (!enough_witnesses_) {
    return carried;
  }
  const WallTime target = stations_time_ ? std::min(low, stations_time_->carried_to(at)) : low;
  if (target - carried > kJumpBeyond) {
    return target;
  }
  const WallTime goal = std::clamp(carried, low, most_are_short_of_.carried_to(at));
  const Duration slew = std::max(at - anchor_->at, Duration{0}) / kSlewDivisor;
  return std::clamp(goal, carried - slew, carried + slew);
}

WallTime next_on_grid(WallTime time, Duration phase) {
  const Duration past_line = Duration{(time - phase).ns} % engine::kTickLength;
  return time - past_line + engine::kTickLength;
}

}  // namespace wam::cluster
