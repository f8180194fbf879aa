#include "station/beast/stamp_clock.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "radio/reception.h"

namespace wam::station::beast {
namespace {

constexpr std::int64_t kCounterPeriod = std::int64_t{1} << 48;
constexpr std::int64_t kDayNs = Duration{24h}.count();
constexpr std::int64_t kSecondNs = 1'000'000'000;

// Far more than a receiver holds back or reorders, and yet a stamp made of garbage passes only once
// in 100,000 times for a counter, and once in 1,000 for GPS.
constexpr Duration kLargestJump = 120s;
// A slow crystal is no delay. None is as slow as this.
constexpr int kSlowestCrystalDivisor = 1000;
// GPS stamps cannot show a longer one.
constexpr Duration kLongestPause = 24h;
// Seconds of a busy receiver's Mode A/C replies, which cannot show a restart by themselves.
constexpr std::size_t kMostHeld = 1024;

// However wrong the wall clock is, a scale starts where it has room to run within the times that a
// node takes.
std::int64_t with_room(WallTime wall) {
  return std::clamp(wall.ns, 2 * kDayNs, kLatestTimeNs - 3650 * kDayNs);
}

// The value nearest to zero that equals `value` modulo `period`.
std::int64_t nearest(std::int64_t value, std::int64_t period) {
  return ((value + period / 2) % period + period) % period - period / 2;
}

}  // namespace

std::int64_t StampClock::period() const {
  return kind_ == StampKind::kGps ? kDayNs : kCounterPeriod;
}

Duration StampClock::length(std::int64_t units) const {
  // A tick is 250/3 ns. Dividing first keeps decades of them within 64 bits.
  return Duration{kind_ == StampKind::kGps ? units : units / 3 * 250 + units % 3 * 250 / 3};
}

// Empty unless the two are of one unbroken run.
std::optional<std::int64_t> StampClock::step(const Reading& from, const Reading& to) const {
  const std::int64_t units = nearest(to.units - from.units, period());
  const Duration room = pace_ == Pace::kLive ? to.at - from.at + from.held_back : Duration{};
  const bool fits = length(units) >= -kLargestJump && length(units) <= room + kLargestJump;
  return fits ? std::optional(units) : std::nullopt;
}

// The same, if a recording may have paused between them.
std::optional<std::int64_t> StampClock::pause(const Reading& from, const Reading& to) const {
  if (const auto units = step(from, to); units || pace_ == Pace::kLive) {
    return units;
  }
  const std::int64_t ahead = ((to.units - from.units) % period() + period()) % period();
  return length(ahead) < kLongestPause ? std::optional(ahead) : std::nullopt;
}

void StampClock::read(const Message& message, SteadyTime now, WallTime wall,
                      std::vector<TimedMessage>& timed) {
  Held newest{message, {static_cast<std::int64_t>(message.stamp), now}};
  Reading& reading = newest.reading;
  if (kind_ == StampKind::kGps) {
    const std::int64_t ns = reading.units & ((1 << 30) - 1);
    reading.units = (reading.units >> 30) * kSecondNs + ns;
    if (ns >= kSecondNs || reading.units >= kDayNs + kSecondNs) {  // There may be a leap second.
      return;
    }
  }
  if (const auto units = scale_ ? step(scale_->last, reading) : std::nullopt) {
    take(newest, *units, wall, timed);
    held_.clear();
    return;
  }
  const bool jumped = is_credible(newest) && (!scale_ || shows_a_jump(newest));
  held_.push_back(newest);
  if (jumped) {
    follow_jump(reading, wall, timed);
  } else if (held_.size() > kMostHeld) {
    held_.pop_front();
  }
}

// Whether it is surely a message. Three in line are, whatever lies between them.
bool StampClock::is_credible(const Held& newest) const {
  const auto precedes = [&](const Held& held) {
    return step(held.reading, newest.reading).value_or(0) != 0;
  };
  return !newest.message.is_near_garbage ||
         (held_.size() >= 2 && std::all_of(held_.end() - 2, held_.end(), precedes));
}

// It takes a clock that runs, which a mark does not. And dump1090-mutability can hold Mode A/C
// replies back for a long time, so those show only a jump ahead.
bool StampClock::shows_a_jump(const Held& newest) const {
  if (newest.message.frame.is_mode_ac() &&
      nearest(newest.reading.units - scale_->last.units, period()) < 0) {
    return false;
  }
  return std::ranges::any_of(
      held_, [&](const Held& held) { return step(held.reading, newest.reading).value_or(0) != 0; });
}

void StampClock::follow_jump(const Reading& newest, WallTime wall,
                             std::vector<TimedMessage>& timed) {
  const std::optional<Scale> before = scale_;
  if (former_ && step(former_->last, newest)) {
    scale_ = former_;
  } else if (!before || !pause(before->last, newest)) {
    start_scale(newest, wall);
  }
  former_ = before;
  for (const Held& held : std::exchange(held_, {})) {
    // A lone message between two pauses lies in order between its neighbours.
    const auto units = pause(scale_->last, held.reading);
    const bool is_lone = !held.message.is_near_garbage && units < pause(scale_->last, newest);
    if (units && (step(held.reading, newest) || is_lone)) {
      take(held, *units, wall, timed);
    }
  }
}

void StampClock::finish(WallTime wall, std::vector<TimedMessage>& timed) {
  for (const Held& held : std::exchange(held_, {})) {
    if (!scale_ || held.message.is_near_garbage) {
      continue;
    }
    if (const auto units = pause(scale_->last, held.reading)) {
      take(held, *units, wall, timed);
    }
  }
}

void StampClock::start_scale(const Reading& reading, WallTime wall) {
  const std::int64_t off_ns =
      kind_ == StampKind::kGps ? nearest(reading.units - with_room(wall), kDayNs) : 0;
  scale_ = {reading, {with_room(wall) + off_ns}};
}

// The wall clock may have been set since it picked the day. The margin over half a day keeps one
// that is just that far off from changing the day to and fro.
void StampClock::follow_date(WallTime wall) {
  if (kind_ != StampKind::kGps || pace_ != Pace::kLive) {
    return;
  }
  const std::int64_t off_ns = with_room(wall) - scale_->origin.ns - scale_->units_since_origin;
  if (std::abs(off_ns) > kDayNs * 3 / 4) {
    scale_->origin.ns += off_ns - nearest(off_ns, kDayNs);
  }
}

void StampClock::take(const Held& held, std::int64_t units, WallTime wall,
                      std::vector<TimedMessage>& timed) {
  const Reading before = std::exchange(scale_->last, held.reading);
  const Duration elapsed = held.reading.at - before.at;
  scale_->last.held_back = std::max(
      Duration{}, before.held_back + elapsed - elapsed / kSlowestCrystalDivisor - length(units));
  scale_->units_since_origin += units;
  follow_date(wall);
  timed.push_back({held.message, scale_->origin + length(scale_->units_since_origin)});
}

}  // namespace wam::station::beast
