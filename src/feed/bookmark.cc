#include "feed/bookmark.h"

#include <algorithm>
#include <ranges>

namespace wam::feed {

Duration operator-(const MachineTime& later, const MachineTime& earlier) {
  return !later.boot.empty() && later.boot == earlier.boot ? later.steady - earlier.steady
                                                           : later.wall - earlier.wall;
}

Bookmark bookmark_in_picture(std::uint64_t run, engine::TickNumber last_tick, WallTime time) {
  return {
      .next_seq = last_tick + 1, .last_tick = last_tick, .lineage = {{.id = run}}, .time = time};
}

// Every branch that a cluster publishes under has a first tick.
bool is_in_a_picture(const Bookmark& bookmark) {
  return bookmark.lineage.size() == 1 && bookmark.lineage.front().first_tick == 0;
}

WallTime time_of(const Bookmark& bookmark) {
  if (bookmark.time != WallTime{}) {
    return bookmark.time;
  }
  if (is_in_a_picture(bookmark)) {
    return bookmark.lineage.front().after;
  }
  for (const recording::Branch& branch : std::views::reverse(bookmark.lineage)) {
    if (branch.first_tick <= bookmark.last_tick) {
      return branch.began + static_cast<std::int64_t>(bookmark.last_tick - branch.first_tick) *
                                engine::kTickLength;
    }
  }
  return bookmark.lineage.empty() ? WallTime{} : bookmark.lineage.front().began;
}

std::optional<WallTime> told_until(const Bookmark& bookmark) {
  const WallTime time = std::max(bookmark.time, bookmark.told_until);
  return time != WallTime{} ? std::optional(time) : std::nullopt;
}

Gap gap_after(const Bookmark& bookmark, WallTime to) {
  Gap gap{.from = time_of(bookmark), .to = to, .start = bookmark.landmarks};
  if (!bookmark.lineage.empty() && !is_in_a_picture(bookmark)) {
    gap.start.places = {{bookmark.lineage.back().id, bookmark.last_tick}};
  }
  return gap;
}

}  // namespace wam::feed
