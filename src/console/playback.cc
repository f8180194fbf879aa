#include "console/playback.h"

#include <algorithm>

namespace wam::console {
namespace {

constexpr Duration kReelLength = 20s;
constexpr std::size_t kMostReels = 12;  // Six who play at once, each with the next in hand.
constexpr Duration kReelLasts = 1min;
constexpr Duration kFailureLasts = 10s;  // Repair may fill a hole.
constexpr Duration kStoredWithin = 2s;

}  // namespace

std::optional<RecordedMoment> Playback::at(WallTime time, WallTime now) {
  if (time >= now - kStoredWithin) {
    return RecordedMoment{.time = time, .why_empty = "That is not recorded yet."};
  }
  tidy(now);
  const Reel* reel = find_or_read(time, now);
  if (reel == nullptr) {
    return std::nullopt;
  }
  if (reel->to + kReelLength < now) {
    static_cast<void>(find_or_read(reel->to, now));
  }
  return reel->at(time);
}

void Playback::tidy(WallTime now) {
  std::erase_if(held_, [&](const Held& held) {
    const Reel& reel = held.reel;
    const bool ends_early =
        reel.ticks.empty() || reel.to - reel.ticks.back().second.tick.time > kStoredWithin / 2;
    return std::chrono::abs(now - held.used_at) > kReelLasts ||
           (ends_early && std::chrono::abs(now - held.read_at) > kFailureLasts);
  });
  if (coming_.valid() && coming_.wait_for(0s) == std::future_status::ready) {
    if (held_.size() == kMostReels) {
      held_.erase(std::ranges::min_element(held_, {}, &Held::used_at));
    }
    held_.push_back({coming_.get(), now, now});
  }
}

const Reel* Playback::find_or_read(WallTime time, WallTime now) {
  Recollections known;
  for (auto& [reel, read_at, used_at] : held_) {
    if (reel.from <= time && time < reel.to) {
      used_at = now;
      return &reel;
    }
    known.insert(known.end(), {reel.before, reel.long_before});
  }
  if (!coming_.valid()) {
    const WallTime from = time - Duration{time.ns} % kReelLength;
    const WallTime to = std::min(from + kReelLength, now - kStoredWithin);
    coming_ = std::async(std::launch::async, read_reel, data_, from, to, known, stop_.get_token());
  }
  return nullptr;
}

}  // namespace wam::console
