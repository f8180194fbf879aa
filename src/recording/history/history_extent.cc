// Which ticks History keeps, and which of them a range of times means.
#include <algorithm>

#include "base/error.h"
#include "recording/history/history.h"
#include "recording/history/time_text.h"
#include "recording/whole_file.h"

namespace wam::recording {

// Any node's floor shows what has expired, unless it is only where its archive began, and another
// node holds more.
TickNumber History::floor_of_nodes(TickNumber Floors::*floor) const {
  TickNumber expired = 0;
  TickNumber highest = 0;
  TickNumber oldest_held = head_.tick.number + 1;
  for (const Folder& folder : folders_) {
    if (folder.is_archive) {
      continue;
    }
    const TickNumber own = folder.floors.*floor;
    highest = std::max(highest, own);
    expired = std::max(expired, folder.began_on_archive ? 0 : own);
    if (folder.head) {
      expired = std::max(expired, folder.head->floors.*floor);
      oldest_held = std::min(oldest_held, std::max(own, folder.first_cut));
    }
  }
  return std::max(expired, std::min(highest, oldest_held));
}

bool History::has_yet_to_fetch_its_start() const {
  const Floors expired = head_.floors.at_least({1, 1});
  // An archive has no reports of its first tick.
  return std::ranges::any_of(folders_, &Folder::began_on_archive) &&
         (floors_.receptions > expired.receptions || floors_.reports > expired.reports + 1);
}

std::vector<TickRange> History::kept(TickNumber Floors::*floor) const {
  std::vector<TickRange> stretches;
  TickRange of_nodes{floor_of_nodes(floor), 0};
  for (const Folder& folder : folders_) {
    if (folder.head && folder.is_archive) {
      stretches.push_back({folder.floors.*floor, folder.head->tick.number});
      for (const EarlierStretch& stretch : folder.earlier) {
        stretches.push_back({stretch.floors.*floor, stretch.last});
      }
    } else if (folder.head) {
      of_nodes.last = std::max(of_nodes.last, folder.head->tick.number);
    }
  }
  if (of_nodes.last != 0) {
    stretches.push_back(of_nodes);
  }
  std::ranges::sort(stretches, {}, &TickRange::first);
  std::vector<TickRange> joined;
  for (TickRange stretch : stretches) {
    stretch.last = std::min(stretch.last, head_.tick.number);
    if (!joined.empty() && stretch.first <= joined.back().last + 1) {
      joined.back().last = std::max(joined.back().last, stretch.last);
    } else {
      joined.push_back(stretch);
    }
  }
  return joined;
}

std::vector<TickRange> History::parts_of(const TimeRange& times, TickNumber Floors::*floor) {
  const TickRange all = ticks_of(times, floors_.*floor);
  std::vector<TickRange> parts;
  for (TickRange part : times.from ? std::vector{all} : kept(floor)) {
    part.last = std::min(part.last, all.last);
    if (!part.empty() && !parts.empty()) {
      notify_(fmt::format("ticks {} to {} have expired, and were not archived",
                          parts.back().last + 1, part.first - 1));
    }
    if (!part.empty()) {
      parts.push_back(part);
    }
  }
  return parts;
}

TickRange History::ticks_of(const TimeRange& times, TickNumber floor) {
  if (times.from && times.to && *times.from >= *times.to) {
    throw Error("the time range ends before it starts");
  }
  TickRange range{times.from ? last_tick_before(*times.from) + 1 : floor, head_.tick.number};
  if (times.to && *times.to <= head_.tick.time) {
    range.last = last_tick_before(*times.to);
    static_cast<void>(cut(range.last + 1));  // Or the range might only seem to end here.
  }
  if (!times.from && floor > 1) {
    notify_(fmt::format("what came before tick {} has expired, or was not archived", floor));
  }
  if (range.empty() && range.last >= floor && range.first <= head_.tick.number) {
    notify_(fmt::format("no tick lies in the time range; the cluster made none between {} and {}",
                        time_text(cut(range.last).tick.time),
                        time_text(cut(range.first).tick.time)));
  } else if (range.empty() && range.last < head_.tick.number) {
    notify_("no tick lies in the time range, which ends before the first that is here");
  } else if (range.empty() || (times.to && *times.to > head_.tick.time)) {
    notify_(fmt::format("{}the recording ends at {}",
                        range.empty() ? "no tick lies in the time range; " : "",
                        time_text(head_.tick.time)));
  }
  return range;
}

TickNumber History::last_tick_before(WallTime time) {
  TickNumber tick = 0;
  for (const Folder& folder : folders_) {
    tick = std::max(tick, folder.cuts->last_tick_by(time - 1ns));
  }
  // A dead fork may have reached further by then than history did.
  tick = std::min(tick, head_.tick.number);
  while (tick > 0 && cut(tick).tick.time >= time) {
    --tick;
  }
  return tick;
}

void History::require_nothing_after_head() const {
  if (last_published_.number > head_.tick.number) {
    fail_missing(
        fmt::format("the cuts after tick {} ({}), though reports go on to {}", head_.tick.number,
                    time_text(head_.tick.time), time_text(last_published_.time)),
        head_.tick.number);
  }
}

void History::fail_missing(const std::string& what, TickNumber tick,
                           TickNumber Floors::*floor) const {
  for (const TickRange stretch : kept(floor)) {
    if (tick < stretch.first) {
      throw Error("no folder has {}: what came before tick {} has expired, or was not archived",
                  what, stretch.first);
    }
    if (tick <= stretch.last) {
      break;
    }
  }
  for (const Folder& folder : folders_) {
    const auto now =
        read_value<Floors>(files_, folder.path / kFloorsFile, kFloorsFormat, [](const Error&) {});
    if (now && tick < (*now).*floor && tick >= folder.floors.*floor) {
      throw Error("no folder has {}: it has expired since this command began", what);
    }
  }
  throw Error("missing or damaged in every folder: {}", what);
}

}  // namespace wam::recording
