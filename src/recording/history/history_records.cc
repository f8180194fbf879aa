// How History picks one chain of cuts from its folders, and the reports and checkpoints of that.
#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/error.h"
#include "recording/history/history.h"
#include "recording/history/time_text.h"
#include "recording/kept_settings.h"

namespace wam::recording {
namespace {

// A skip is recorded within seconds of its tick, unless the nodes that would report it are down.
constexpr TickNumber kSkipHorizon = 1h / engine::kTickLength;

// Adds what `read` gives for each folder, until no tick of the range is lacking.
template <class Item, class Folders, class Read>
std::vector<Item> merge(Folders& folders, TickNumber first, TickNumber last, Read read) {
  std::map<TickNumber, Item> by_tick;
  for (auto& folder : folders) {
    if (first <= last && by_tick.size() <= last - first) {
      for (Item& item : read(folder)) {
        by_tick.try_emplace(item.tick.number, std::move(item));
      }
    }
  }
  std::vector<Item> items;
  items.reserve(by_tick.size());
  for (auto& [tick, item] : by_tick) {
    items.push_back(std::move(item));
  }
  return items;
}

}  // namespace

History::Era History::era(std::uint32_t epoch) const {
  Era found{epoch};
  for (const Folder& folder : folders_) {
    std::optional<Cut> start = folder.cuts->first_of(epoch);
    if (start && (!found.start || start->tick.number < found.start->tick.number)) {
      found.start = std::move(start);
    }
  }
  return found;
}

// Across a gap, as between an archive and the nodes' folders, there is no hash to go by.
std::optional<History::Era> History::era_before(const Cut& start) const {
  const TickNumber tick = start.tick.number - 1;
  bool is_gap = true;
  std::optional<Position> newest;
  for (const Folder& folder : folders_) {
    for (const Cut& cut : folder.cuts->read_all(tick, tick)) {
      if (cut.epoch < start.epoch && cut.hash() == start.parent) {
        return era(cut.epoch);
      }
      is_gap = false;
    }
    const std::optional<Cut> before = tick > 0 ? folder.cuts->newest_before(tick) : std::nullopt;
    if (before && before->epoch < start.epoch) {
      newest = std::max(newest, std::optional(before->position()));
    }
  }
  return is_gap && newest ? std::optional(era(newest->epoch)) : std::nullopt;
}

// An epoch has one chain, so parent hashes need following only where epochs meet.
std::optional<std::uint32_t> History::epoch_of(TickNumber tick) const {
  const auto holds_tick = [&](const Era& one) {
    return one.start && one.start->tick.number <= tick;
  };
  while (!eras_end_ && eras_.back().start && !holds_tick(eras_.back())) {
    const std::optional<Era> earlier = era_before(*eras_.back().start);
    eras_end_ = !earlier;
    if (earlier) {
      eras_.push_back(*earlier);
    }
  }
  const auto found = std::ranges::find_if(eras_, holds_tick);
  return found == eras_.end() ? std::nullopt : std::optional(found->epoch);
}

std::vector<Cut> History::available_cuts(TickNumber first, TickNumber last) const {
  last = std::min(last, head_.tick.number);
  return merge<Cut>(folders_, first, last, [&](const Folder& folder) {
    std::vector<Cut> cuts = folder.cuts->read_all(first, last);
    std::erase_if(cuts, [&](const Cut& cut) { return cut.epoch != epoch_of(cut.tick.number); });
    return cuts;
  });
}

Cut History::cut(TickNumber tick) { return CutReader(*this, {tick, tick}).next().value(); }

std::vector<Skip> History::skips_in(TickRange range) {
  std::set<Skip> skips(archived_skips_.begin(), archived_skips_.end());
  const TickNumber end = std::min(head_.tick.number, range.last + kSkipHorizon);
  for (TickNumber first = range.first; first <= end; first = last_tick_of(span_of(first)) + 1) {
    for (const Cut& cut : available_cuts(first, std::min(end, last_tick_of(span_of(first))))) {
      skips.insert(cut.skips.begin(), cut.skips.end());
    }
  }
  std::erase_if(skips,
                [&](Skip skip) { return skip.tick < range.first || skip.tick > range.last; });
  return {skips.begin(), skips.end()};
}

std::vector<TickNumber> History::checkpoint_ticks(TickNumber first, TickNumber last) const {
  std::set<TickNumber> ticks;
  for (const Folder& folder : folders_) {
    const std::vector<TickNumber> held = folder.checkpoints->ticks(first, last);
    ticks.insert(held.begin(), held.end());
  }
  return {ticks.begin(), ticks.end()};
}

std::size_t History::folders_with_checkpoint(TickNumber first, TickNumber last) const {
  return static_cast<std::size_t>(std::ranges::count_if(folders_, [&](const Folder& folder) {
    return !folder.is_archive && !folder.checkpoints->ticks(first, last).empty();
  }));
}

std::optional<Checkpoint> History::checkpoint(TickNumber tick) {
  for (const Cut& cut : available_cuts(tick, tick)) {
    for (const Folder& folder : folders_) {
      std::optional<Checkpoint> found = folder.checkpoints->read(tick);
      if (found && found->cut == cut.hash() && found->engine_version == cut.engine_version) {
        return found;
      }
    }
  }
  return std::nullopt;
}

std::optional<Settings> History::kept_settings_by(TickNumber tick) const {
  std::optional<Settings> newest;
  for (const Folder& folder : folders_) {
    // One that ends before the tick cannot know of a later change.
    if (folder.head && folder.head->tick.number >= tick) {
      auto kept = recording::kept_settings_by(files_, folder.path, tick, folder.on_read_error);
      if (kept && (!newest || kept->since > newest->since)) {
        newest = std::move(kept);
      }
    }
  }
  return newest;
}

std::vector<engine::Publication> History::available_publications(TickNumber first,
                                                                 TickNumber last) const {
  std::map<TickNumber, WallTime> times;
  for (const Cut& cut : available_cuts(first, last)) {
    times.emplace(cut.tick.number, cut.tick.time);
  }
  return merge<engine::Publication>(folders_, first, last, [&](const Folder& folder) {
    const TickNumber end = folder.is_archive ? std::min(last, folder.last_published.number) : last;
    std::vector<engine::Publication> stored = folder.reports->read(first, end);
    std::erase_if(stored, [&](const engine::Publication& publication) {
      const auto time = times.find(publication.tick.number);
      return time != times.end() && time->second != publication.tick.time;
    });
    return stored;
  });
}

std::optional<Cut> CutReader::next() {
  if (range_.empty()) {
    return std::nullopt;
  }
  const TickNumber tick = range_.first++;
  const TickNumber batch_end = std::min(range_.last, last_tick_of(span_of(tick)));
  if (ahead_.empty()) {
    std::ranges::move(history_.available_cuts(tick, batch_end), std::back_inserter(ahead_));
  }
  if (ahead_.empty() || ahead_.front().tick.number != tick) {
    const TickNumber last = ahead_.empty() ? batch_end : ahead_.front().tick.number - 1;
    history_.fail_missing(fmt::format("the cuts of ticks {} to {}", tick, last), tick);
  }
  Cut cut = std::move(ahead_.front());
  ahead_.pop_front();
  if (last_hash_ && cut.parent != *last_hash_) {
    throw Error(
        "the cut of tick {} ({}) does not follow the one before: the folders hold different "
        "histories",
        tick, time_text(cut.tick.time));
  }
  last_hash_ = cut.hash();
  return cut;
}

}  // namespace wam::recording
