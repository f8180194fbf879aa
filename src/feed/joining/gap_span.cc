#include "feed/joining/gap_span.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "recording/lineage.h"

namespace wam::feed::joining {
namespace {

// More than a tick can be late when it is shown, with the most by which two centres' times differ.
constexpr Duration kMargin = 10s;
constexpr engine::TickNumber kMarginTicks = kMargin / engine::kTickLength;
constexpr Duration kNearEnough = 10s;  // To read on from there is as quick as to search.

// The ticks and the stops that have followed it took time.
WallTime latest_time_of(engine::TickNumber tick, const Bookmark& present) {
  WallTime latest =
      present.time - static_cast<std::int64_t>(present.last_tick - tick) * engine::kTickLength;
  for (const recording::Branch& branch : present.lineage) {
    if (branch.first_tick > tick) {
      latest = latest - std::max<Duration>(branch.began - branch.after, 0s);
    }
  }
  return latest;
}

}  // namespace

GapSpan::GapSpan(const Gap& gap, CentreIndex centre, Bookmark present, const MachineTime& now)
    : present_(std::move(present)),
      from_(std::min(gap.from, gap.to)),
      // Only a tick with reports was surely near the stations' time, which both centres share.
      earliest_(gap.start.reported == WallTime{} ? from_ : std::min(from_, gap.start.reported)),
      to_(std::max({gap.from, gap.to, present_.time - (now - gap.noticed)})) {
  const recording::Lineage& lineage = present_.lineage;
  for (const Place& place : gap.start.places) {
    if (auto next = std::ranges::find(lineage, place.branch, &recording::Branch::id);
        next != lineage.end()) {
      ++next;
      has_lost_its_place_ = next != lineage.end() && next->first_tick <= place.tick;
      after_ = has_lost_its_place_ ? next->first_tick - 1 : place.tick;
    } else if (!after_ && place.centre == centre && !lineage.empty()) {
      // Unless the lineage no longer goes back so far.
      has_lost_its_place_ = lineage.front().first_tick <= place.tick;
    }
  }
  if (gap.start.seen.wall != WallTime{}) {
    const WallTime began = present_.time - (now - gap.start.seen);
    from_ = std::min(from_, began);
    earliest_ = std::min(earliest_, began);
    counted_from_ = *std::ranges::partition_point(
        std::views::iota(engine::TickNumber{0}, present_.last_tick + 1),
        [&](auto tick) { return latest_time_of(tick, present_) < began - kMargin; });
  }
  has_lost_its_place_ |= !after_ && std::ranges::any_of(lineage, [this](const auto& branch) {
    return recording::is_break(branch) && branch.after < to_ && branch.began > from_;
  });
}

engine::TickNumber GapSpan::first(engine::TickNumber least, const TimeOfTick& time_of) const {
  return after_ ? std::max(*after_, least + kMarginTicks) - kMarginTicks
                : std::min(std::max(counted_from_, least),
                           find_tick_before(earliest_ - kMargin, least,
                                            {present_.last_tick, present_.time}, time_of));
}

bool GapSpan::is_whole_from(const engine::Tick& tick) const {
  return !has_lost_its_place_ && (after_ ? tick.number <= *after_ + 1 : tick.time <= from_);
}

bool GapSpan::is_past(const engine::Tick& tick) const {
  return tick.number > present_.last_tick + kMarginTicks ||
         std::min(tick.time, latest_time_of(tick.number, present_)) > to_ + kMargin;
}

bool GapSpan::holds(const engine::Tick& tick) const {
  return (after_ || tick.number >= counted_from_ || tick.time >= earliest_ - kMargin) &&
         !is_past(tick);
}

// Time may yet be set back into the gap, but never past a report.
bool GapSpan::is_over_at(const engine::Publication& publication) const {
  return is_past(publication.tick) &&
         (!publication.reports.empty() || publication.tick.number >= present_.last_tick);
}

engine::TickNumber find_tick_before(WallTime time, engine::TickNumber least,
                                    const engine::Tick& present, const TimeOfTick& time_of) {
  std::optional<engine::TickNumber> before;
  engine::TickNumber end = std::max(least, present.number);
  // The first guess is right unless the centre has stopped since.
  const auto since = static_cast<engine::TickNumber>(
      std::max<Duration>(present.time - time + kNearEnough / 2, 0s) / engine::kTickLength);
  for (engine::TickNumber tick = end - std::min(since, end - least); least < end;
       tick = least + (end - least) / 2) {
    const std::optional<WallTime> found = time_of(tick);
    if (found && *found <= time) {
      before = tick;
      least = time - *found < kNearEnough ? end : tick + 1;
    } else if (found || before) {
      end = tick;
    } else {
      least = tick + 1;  // It has expired.
    }
  }
  return before.value_or(end);
}

}  // namespace wam::feed::joining
