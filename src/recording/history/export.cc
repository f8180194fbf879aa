#include "recording/history/export.h"

#include <fmt/core.h>
#include <algorithm>

namespace wam::recording {

void RepeatFilter::filter(const engine::Traffic& traffic, const ReceptionSink& sink) {
  std::span<const Reception> rest(traffic.receptions);
  for (const engine::Batch& batch : traffic.batches) {
    const std::uint64_t first = batch.first_number;
    const std::uint64_t end = first + std::min<std::uint64_t>(batch.count, ~first);
    const auto pass = [&](std::uint64_t from, std::uint64_t to) {
      if (from < to) {
        sink(rest.subspan(from - first, to - from));
      }
    };
    Ranges& seen = seen_[{batch.station, batch.stream}];
    auto joined = seen.upper_bound(first);
    if (joined == seen.begin() || std::prev(joined)->second < first) {
      joined = seen.emplace_hint(joined, first, first);
    } else {
      --joined;
    }
    // Grow the range that the batch starts in, across any others that it reaches.
    for (auto next = std::next(joined); next != seen.end() && next->first <= end;
         next = seen.erase(next)) {
      pass(std::exchange(joined->second, next->second), next->first);
    }
    pass(joined->second, end);
    joined->second = std::max(joined->second, end);
    rest = rest.subspan(batch.count);
  }
}

namespace {

// Of ticks that are no longer kept, whatever some folder still has. Returns how many blocks.
std::uint64_t read_remains(History& history, TickRange range,
                           const std::function<void(const engine::Traffic&)>& visit) {
  std::uint64_t blocks = 0;
  for (const Span span : history.spans_with_blocks()) {
    const TickNumber first = std::max(range.first, first_tick_of(span));
    const TickNumber last = std::min(range.last, last_tick_of(span));
    for (const Cut& cut :
         first <= last ? history.available_cuts(first, last) : std::vector<Cut>{}) {
      for (const BlockId id : cut.blocks()) {
        if (const auto traffic = history.available_traffic(id, cut)) {
          visit(*traffic);
          ++blocks;
        }
      }
    }
  }
  return blocks;
}

}  // namespace

void read_receptions(History& history, const TimeRange& times, const ReceptionSink& sink,
                     const std::function<void(const engine::Tick&)>& on_tick) {
  RepeatFilter repeats;
  const auto visit = [&](const engine::Traffic& block) { repeats.filter(block, sink); };
  TickNumber next = 1;
  for (const TickRange part : history.parts_of(times, &Floors::receptions)) {
    if (const auto blocks = times.from ? 0 : read_remains(history, {next, part.first - 1}, visit)) {
      history.notify(fmt::format(
          "some folder still had {} blocks from before tick {}; they are included, and may not be "
          "all that there were",
          blocks, part.first));
    }
    CutReader cuts(history, part);
    while (const std::optional<Cut> cut = cuts.next()) {
      history.each_block(*cut, visit);
      on_tick(cut->tick);
    }
    next = part.last + 1;
  }
  if (next > history.head().tick.number) {
    history.require_nothing_after_head();
  }
}

}  // namespace wam::recording
