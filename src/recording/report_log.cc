#include "recording/report_log.h"

#include <map>
#include <set>

namespace wam::recording {
namespace {

std::optional<engine::Publication> decode(const StoredBody& body) {
  const auto bytes = body.read();
  return bytes ? serial::decode<engine::Publication>(*bytes, body.extent.edition) : std::nullopt;
}

}  // namespace

ReportLog::ReportLog(FileSystem& files, const Path& data_folder, const OnReadError& on_error)
    : files_(files, data_folder / kReportsFolder, on_error), index_(files_, kReportsFormat) {}

void ReportLog::append(std::span<const engine::Publication> publications, Sync when) {
  std::map<Span, Bytes> by_span;
  for (const engine::Publication& publication : publications) {
    const Key key{publication.tick.number, publication.first_seq, publication.reports.size()};
    add_record(by_span[span_of(key.tick)], kReportsFormat, serial::encode(key),
               serial::encode(publication));
  }
  for (const auto& [span, records] : by_span) {
    files_.append(span, 0, records, when);
  }
}

ReportLog::Copies ReportLog::copies_between(TickNumber first, TickNumber last) const {
  Copies copies;
  for (const Span span : files_.spans(span_of(first), span_of(last))) {
    index_.each(span, [&](const Key& key, const StoredBody& body) {
      if (key.tick >= first && key.tick <= last) {
        copies[key.tick].push_back(body);
      }
    });
  }
  return copies;
}

std::vector<TickNumber> ReportLog::sound_ticks(TickNumber first, TickNumber last) const {
  std::vector<TickNumber> ticks;
  for (const auto& [tick, bodies] : copies_between(first, last)) {
    if (std::ranges::any_of(bodies,
                            [](const StoredBody& body) { return body.read().has_value(); })) {
      ticks.push_back(tick);
    }
  }
  return ticks;
}

std::vector<engine::Publication> ReportLog::read(TickNumber first, TickNumber last) const {
  std::vector<engine::Publication> publications;
  for (const auto& [tick, bodies] : copies_between(first, last)) {
    for (const StoredBody& body : std::views::reverse(bodies)) {
      if (auto sound = decode(body)) {
        publications.push_back(std::move(*sound));
        break;
      }
    }
  }
  return publications;
}

std::vector<engine::Publication> ReportLog::read_from_seq(std::uint64_t seq,
                                                          std::size_t limit) const {
  std::optional<TickNumber> first;
  for (const Span span :
       index_.spans_around([&](const Key& key) { return key.first_seq <= seq; })) {
    index_.each(span, [&](const Key& key, const StoredBody&) {
      if (seq >= key.first_seq && seq - key.first_seq < key.reports) {
        first = key.tick;
      }
    });
  }
  if (!first || limit == 0) {
    return {};
  }
  auto publications = read(*first, *first + std::min<TickNumber>(limit - 1, ~*first));
  std::size_t consecutive = 0;
  while (consecutive < publications.size() &&
         publications[consecutive].tick.number == *first + consecutive) {
    ++consecutive;
  }
  publications.resize(consecutive);
  return publications;
}

std::optional<engine::Publication> ReportLog::read_before_seq(std::uint64_t seq) const {
  const auto is_before = [&](const Key& key) { return key.first_seq < seq; };
  TickNumber last = 0;
  for (const Span span : index_.spans_around(is_before)) {
    index_.each(span, [&](const Key& key, const StoredBody&) {
      last = is_before(key) ? std::max(last, key.tick) : last;
    });
  }
  std::vector<engine::Publication> found = read(last, last);
  return found.empty() ? std::nullopt : std::optional(std::move(found.front()));
}

bool ReportLog::set_aside(Span span, TickNumber common, std::span<const engine::Tick> ours,
                          const Path& folder) {
  if (ours.empty() && first_tick_of(span) > common) {
    files_.replace(span, folder, [] {});
    return true;
  }
  std::set<std::pair<TickNumber, WallTime>> times;
  for (const engine::Tick& tick : ours) {
    times.emplace(tick.number, tick.time);
  }
  return set_aside(span, common + 1, folder, [&](const engine::Tick& tick) {
    return tick.number > common && !times.contains({tick.number, tick.time});
  });
}

bool ReportLog::set_aside(Span span, TickNumber first, const Path& folder,
                          const std::function<bool(const engine::Tick&)>& is_foreign) {
  const auto holds_foreign = [&](const StoredBody& body) {
    const auto publication = decode(body);
    return publication && is_foreign(publication->tick);
  };
  const Copies later = copies_between(std::max(first, first_tick_of(span)), last_tick_of(span));
  if (std::ranges::none_of(later, [&](const auto& copies) {
        return std::ranges::any_of(copies.second, holds_foreign);
      })) {
    return false;
  }
  const Copies all = copies_between(first_tick_of(span), last_tick_of(span));
  files_.replace(span, folder, [&] {
    for (const auto& [tick, bodies] : all) {
      for (const StoredBody& body : bodies) {
        if (const auto publication = decode(body); publication && !is_foreign(publication->tick)) {
          append({&*publication, 1}, Sync::kLater);
        }
      }
    }
  });
  return true;
}

std::optional<engine::Tick> ReportLog::last() const {
  const std::vector<Span> spans = files_.spans();
  for (const Span span : std::views::reverse(spans)) {
    std::set<TickNumber, std::greater<>> ticks;
    index_.each(span, [&](const Key& key, const StoredBody&) { ticks.insert(key.tick); });
    for (const TickNumber tick : ticks) {
      if (const auto sound = read(tick, tick); !sound.empty()) {
        return sound.front().tick;
      }
    }
  }
  return std::nullopt;
}

}  // namespace wam::recording
