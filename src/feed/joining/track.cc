#include "feed/joining/track.h"

#include <algorithm>

namespace wam::feed::joining {

bool is_mode_ac(const engine::Target& target) { return target.kind == engine::TargetKind::kModeAc; }

bool is_recent(WallTime then, WallTime now) { return std::chrono::abs(now - then) < kOnDisplayFor; }

Cell cell_of(const View& view) {
  constexpr float kCellM = 10'000;  // The fastest flight while it is followed.
  const Eigen::Vector3i cell = (view.state.ground_ecef_m / kCellM).array().floor().cast<int>();
  return {cell.x(), cell.y(), cell.z()};
}

bool was_shown_later(const Track& a, const Track& b) {
  return std::tie(a.shown->at, a.shown->time) > std::tie(b.shown->at, b.shown->time);
}

bool are_told_apart(const Track& track, const Track& other) {
  return std::ranges::any_of(std::array{0, 1}, [&](CentreIndex centre) {
    const std::optional<View>& one = track.views[centre];
    const std::optional<View>& two = other.views[centre];
    return one && two && one->state.time >= two->since && two->state.time >= one->since;
  });
}

void add_news(TrackMemory& memory, TrackMemory news) {
  memory.now = news.now;
  memory.spare_ids = news.spare_ids;
  memory.preferred = news.preferred;
  if (news.judgement) {
    memory.judgement = std::move(news.judgement);
  }
  for (auto& [key, track] : news.tracks) {
    Track& known = memory.tracks[key];
    if (known.number != 0 && known.number != track.number) {
      memory.numbers.release(known.number, news.now);
    }
    memory.names.held.insert(track.name);
    memory.numbers.held.insert(track.number);
    known = std::move(track);
  }
}

void move_in_time(TrackMemory& memory, SteadyTime then) {
  const Duration shift = then - std::exchange(memory.now, then);
  const auto move = [shift](SteadyTime& time) { time = time + shift; };
  for (auto& [key, track] : memory.tracks) {
    for (std::optional<View>& view : track.views) {
      if (view) {
        move(view->seen);
      }
    }
    if (track.shown) {
      move(track.shown->at);
    }
  }
  for (auto& [name, since] : memory.names.resting) {
    move(since);
  }
  for (auto& [number, since] : memory.numbers.resting) {
    move(since);
  }
}

}  // namespace wam::feed::joining
