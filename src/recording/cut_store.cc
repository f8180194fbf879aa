#include "recording/cut_store.h"

#include <map>

namespace wam::recording {

CutStore::CutStore(FileSystem& files, const Path& data_folder, const OnReadError& on_error)
    : files_(files, data_folder / kCutsFolder, on_error), index_(files_, kCutFormat) {}

// A cut in a file of another span or epoch could be found by some searches and not by others.
template <class Visit>
void CutStore::each(Span span, Visit visit) const {
  index_.each(span, [&](const Cut& cut, const StoredBody& body) {
    if (span_of(cut.tick.number) == span && cut.epoch == body.name.epoch) {
      visit(cut);
    }
  });
}

void CutStore::append(std::span<const Cut> cuts) {
  std::map<std::pair<Span, std::uint32_t>, Bytes> by_file;
  for (const Cut& cut : cuts) {
    add_record(by_file[{span_of(cut.tick.number), cut.epoch}], kCutFormat, serial::encode(cut), {});
  }
  for (const auto& [file, records] : by_file) {
    files_.append(file.first, file.second, records, Sync::kNow);
  }
}

std::optional<Cut> CutStore::head() const {
  const auto epochs = files_.epochs();
  for (const auto& epoch : std::views::reverse(epochs)) {
    const std::vector<Span> spans = files_.spans(epoch.second.first, epoch.second.last);
    for (const Span span : std::views::reverse(spans)) {
      std::optional<Cut> best;
      each(span, [&](const Cut& cut) {
        if (cut.epoch == epoch.first && (!best || cut.tick.number >= best->tick.number)) {
          best = cut;
        }
      });
      if (best) {
        return best;
      }
    }
  }
  return std::nullopt;
}

std::vector<Cut> CutStore::read(TickNumber first, TickNumber last) const {
  std::map<TickNumber, Cut> winners;
  for (Cut& cut : read_all(first, last)) {
    winners[cut.tick.number] = std::move(cut);
  }
  if (winners.empty()) {
    return {};
  }
  std::uint32_t epoch_reached = epoch_reached_by(winners.begin()->second);
  std::vector<Cut> cuts;
  for (auto& [tick, cut] : winners) {
    if (cut.epoch >= epoch_reached) {
      epoch_reached = cut.epoch;
      cuts.push_back(std::move(cut));
    }
  }
  return cuts;
}

std::uint32_t CutStore::epoch_reached_by(const Cut& cut) const {
  std::uint32_t reached = cut.epoch;
  for (const auto& [epoch, reach] : files_.epochs()) {
    if (epoch > reached && reach.first <= span_of(cut.tick.number)) {
      const std::optional<Cut> start = first_of(epoch);
      reached = start && start->tick.number <= cut.tick.number ? epoch : reached;
    }
  }
  return reached;
}

std::vector<Cut> CutStore::read_all(TickNumber first, TickNumber last) const {
  std::vector<Cut> cuts;
  for (const Span span : files_.spans(span_of(first), span_of(last))) {
    each(span, [&](const Cut& cut) {
      if (cut.tick.number >= first && cut.tick.number <= last) {
        cuts.push_back(cut);
      }
    });
  }
  return cuts;
}

std::optional<Cut> CutStore::first_of(std::uint32_t epoch) const {
  const auto epochs = files_.epochs();
  const auto reach = epochs.find(epoch);
  if (reach == epochs.end()) {
    return std::nullopt;
  }
  std::optional<Cut> first;
  for (const Span span : files_.spans(reach->second.first, reach->second.last)) {
    each(span, [&](const Cut& cut) {
      if (cut.epoch == epoch && (!first || cut.tick.number < first->tick.number)) {
        first = cut;
      }
    });
    if (first) {
      break;
    }
  }
  return first;
}

TickNumber CutStore::first_tick() const {
  for (const Span span : files_.spans()) {
    if (const std::vector<Cut> cuts = read(first_tick_of(span), last_tick_of(span));
        !cuts.empty()) {
      return cuts.front().tick.number;
    }
  }
  return 0;
}

std::optional<Cut> CutStore::newest_before(TickNumber end) const {
  const std::vector<Span> spans = files_.spans(0, span_of(end - 1));
  for (const Span span : std::views::reverse(spans)) {
    std::vector<Cut> cuts = read(first_tick_of(span), std::min(end - 1, last_tick_of(span)));
    if (!cuts.empty()) {
      return std::move(cuts.back());
    }
  }
  return std::nullopt;
}

TickNumber CutStore::last_tick_by(WallTime time) const {
  TickNumber end = ~TickNumber{0};
  for (std::optional<Cut> newest = head(); newest; newest = newest_before(end)) {
    const TickNumber first = std::min(newest->rising_since, newest->tick.number);
    if (const TickNumber last = last_tick_by(time, first, end); last >= first) {
      return last;
    }
    end = first;
  }
  return 0;
}

TickNumber CutStore::last_tick_by(WallTime time, TickNumber first, TickNumber end) const {
  TickNumber last = 0;
  const auto by_then = [&](const Cut& cut) {
    return cut.tick.number < first || (cut.tick.number < end && cut.tick.time <= time);
  };
  for (const Span span : index_.spans_around(by_then)) {
    // The highest epoch comes last, and overrules a dead fork's later ticks.
    each(span, [&](const Cut& cut) {
      last = by_then(cut) ? std::max(last, cut.tick.number) : std::min(last, cut.tick.number - 1);
    });
  }
  return last;
}

}  // namespace wam::recording
