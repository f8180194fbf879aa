#include "feed/asterix/track_table.h"

namespace wam::feed::asterix {

TrackTable::Track* TrackTable::live(const engine::Target& target) {
  const auto found = numbers_.find(target);
  Track* track = found != numbers_.end() ? &slots_[found->second].track : nullptr;
  return track != nullptr && track->live ? track : nullptr;
}

TrackTable::Track* TrackTable::start(const engine::Target& target, std::uint32_t engine_track,
                                     Step now) {
  Step last = 0;
  if (const auto known = numbers_.find(target); known != numbers_.end()) {
    Track& before = slots_[known->second].track;
    if (before.engine_track == engine_track) {
      before.live = true;
      return &before;
    }
    last = before.last;
  }
  for (std::uint32_t tried = 0; tried < kTrackNumbers && full_at_ != now; ++tried) {
    const auto number = static_cast<TrackNumber>((engine_track + tried) % kTrackNumbers);
    Slot& slot = slots_[number];
    // Whoever passed its own number on has let it rest, though the end came late or never.
    const bool is_passed_on = slot.track.engine_track == engine_track;
    if (!is_passed_on && (slot.track.live || (slot.ended && now - *slot.ended < kRest))) {
      continue;
    }
    if (const auto old = numbers_.find(slot.track.target);
        old != numbers_.end() && old->second == number) {
      numbers_.erase(old);
    }
    numbers_[target] = number;
    slot.track = {target, engine_track, number, last, true};
    return &slot.track;
  }
  full_at_ = now;
  return nullptr;
}

void TrackTable::end(Track& track, Step now) {
  track.live = false;
  slots_[track.number].ended = now;
}

std::vector<TrackTable::Track*> TrackTable::silent_since(Step time) {
  std::vector<Track*> silent;
  for (Slot& slot : slots_) {
    if (slot.track.live && slot.track.last < time) {
      silent.push_back(&slot.track);
    }
  }
  return silent;
}

}  // namespace wam::feed::asterix
