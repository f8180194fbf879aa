#include "feed/joining/tracks.h"

#include <algorithm>

#include "engine/publishing/ledger.h"

namespace wam::feed::joining {
namespace {

using engine::Ledger;
using engine::Target;

// The number of a track that has just ended rests afresh, since that may have resumed unsaved.
Numbers take_numbers(TrackMemory& memory, SteadyTime now) {
  for (const auto& [key, track] : memory.tracks) {
    if (track.shown && track.number == 0 && memory.now - track.shown->at < kOnDisplayFor) {
      memory.numbers.resting[track.shown->number] = now;
    }
  }
  return {std::exchange(memory.numbers, {}), memory.reserved, memory.usable, memory.now, now};
}

}  // namespace

TrackMemory Tracks::take_news() {
  TrackMemory news{
      .now = memory_.now, .spare_ids = memory_.spare_ids, .preferred = memory_.preferred};
  if (!new_numbers_.empty()) {
    std::ranges::copy_if(memory_.tracks, std::inserter(news.tracks, news.tracks.end()),
                         [&](const auto& it) { return new_numbers_.contains(it.second.number); });
    new_numbers_.clear();
  }
  return news;
}

Tracks::Tracks(TrackMemory memory, SteadyTime now)
    : memory_(std::move(memory)), numbers_(take_numbers(memory_, now)), resumed_(now) {
  memory_.now = now;
  memory_.judgement.reset();
  for (auto& [key, track] : memory_.tracks) {
    for (const CentreIndex centre : {0, 1}) {
      std::optional<View>& view = track.views[centre];
      if (!view) {
        continue;
      }
      // News may have a target that has since passed from another track.
      const auto [entry, is_new] = by_target_[centre].try_emplace(view->target, key);
      if (std::optional<View>& first = memory_.tracks.at(entry->second).views[centre];
          !is_new && first->seen < view->seen) {
        first.reset();
        entry->second = key;
      } else if (!is_new) {
        view.reset();
      }
    }
    by_cell_.emplace(track.cell, key);
    next_key_ = key + 1;
  }
  memory_.spare_ids += memory_.reserved;
  sweep();
}

TrackMemory Tracks::memory() const {
  TrackMemory all = memory_;
  all.numbers = numbers_.holdings();
  all.reserved = numbers_.reserved();
  all.usable = numbers_.usable();
  return all;
}

void Tracks::advance(SteadyTime now) {
  if (now - std::exchange(memory_.now, std::max(now, memory_.now)) > kOnDisplayFor) {
    resumed_ = now;
    sweep();
  }
}

// It may have let one slot pass.
bool Tracks::is_followed(const Track& track, CentreIndex centre) const {
  const std::optional<View>& view = track.views[centre];
  return view && !view->ended && view->branch == branches_[centre].value_or(view->branch) &&
         memory_.now - view->seen < 2 * engine::slot_length(view->airspace) + engine::kOldestReport;
}

// The feed's own absence is not the aircraft's: each has its chance to be reported again.
bool Tracks::is_long_past(SteadyTime time) const {
  return memory_.now - time > Ledger::kLongestSilence && memory_.now - resumed_ > kOnDisplayFor;
}

bool Tracks::is_over(const Track& track) const {
  const std::optional<View>& source = track.views[track.shown->centre];
  return is_long_past(track.shown->at) ||
         ((!source || source->ended) && !is_followed(track, other_than(track.shown->centre)));
}

std::vector<Tracks::Key> Tracks::around(const Cell& cell) const {
  std::vector<Key> keys;
  for (const int x : {cell[0] - 1, cell[0], cell[0] + 1}) {
    for (const int y : {cell[1] - 1, cell[1], cell[1] + 1}) {
      for (auto next = by_cell_.lower_bound({{x, y, cell[2] - 1}, 0});
           next != by_cell_.end() && next->first <= Cell{x, y, cell[2] + 1}; ++next) {
        keys.push_back(next->second);
      }
    }
  }
  return keys;
}

void Tracks::forget_view(Key key, CentreIndex centre) {
  if (const auto view = std::exchange(memory_.tracks.at(key).views[centre], std::nullopt)) {
    by_target_[centre].erase(view->target);
  }
}

// It has no views left.
void Tracks::forget(Key key) {
  Track& track = memory_.tracks.at(key);
  end(track);
  if (track.shown) {
    memory_.names.release(track.name, memory_.now);
    if (!is_mode_ac(track.name) && memory_.now - track.shown->at > kOnDisplayFor) {
      memory_.names.resting.erase(track.name);  // None of its replies can come again.
    }
  }
  by_cell_.erase({track.cell, key});
  memory_.tracks.erase(key);
}

void Tracks::on_edit(CentreIndex centre) {
  for (auto& [key, track] : memory_.tracks) {
    if (std::optional<View>& view = track.views[centre]) {
      view->is_evidence = false;
    }
  }
}

void Tracks::on_end(CentreIndex centre, const Target& target) {
  if (const auto known = by_target_[centre].find(target); known != by_target_[centre].end()) {
    Track& track = memory_.tracks.at(known->second);
    track.views[centre]->ended = true;
    if (track.number != 0 && is_over(track)) {
      end(track);
    }
  }
}

void Tracks::end(Track& track) {
  if (const std::uint32_t number = std::exchange(track.number, 0); number != 0) {
    ends_.push_back({track.name, number});
    lapsed_.erase(number);
    numbers_.release(number, memory_.now);
  }
}

void Tracks::sweep() {
  const auto is_older = [this](SteadyTime time, Duration age) { return memory_.now - time > age; };
  lapsed_.clear();
  for (auto next = memory_.tracks.begin(); next != memory_.tracks.end();) {
    auto& [key, track] = *next++;
    if (track.number != 0 && is_older(track.shown->at, Numbers::kLapsesAfter)) {
      numbers_.lapse(track.number);
      lapsed_[track.number] = key;
    }
    if (track.number != 0 && is_over(track)) {
      end(track);
    }
    for (const CentreIndex centre : {0, 1}) {
      if (track.views[centre] && is_long_past(track.views[centre]->seen)) {
        forget_view(key, centre);
      }
    }
    if (!track.views[0] && !track.views[1]) {
      forget(key);
    }
  }
  // By then no reply of its last bearer can come again, and an aircraft may want its address back.
  std::erase_if(memory_.names.resting, [&](const auto& it) {
    return is_older(it.second, is_mode_ac(it.first) ? Ledger::kNumberRest : 0s);
  });
  numbers_.sweep(memory_.now);
}

}  // namespace wam::feed::joining
