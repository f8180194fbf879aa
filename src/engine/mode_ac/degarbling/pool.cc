#include "engine/mode_ac/degarbling/pool.h"

#include <algorithm>

#include "engine/cadence.h"
#include "engine/mode_ac/grouping/waiting_room.h"

namespace wam::engine {
namespace {

// A station with fewer leftovers is far from any thick crowd, and needs no long memory.
constexpr double kQuietInflowPerS = 30;

// Stations take turns to be swept. The inflow is a running mean that spans 2.5 s.
constexpr std::size_t kSweepTicks = 16;
constexpr float kInflowKept = 0.85F;
constexpr float kInflowOfOnePerS = (1 - kInflowKept) / (kSweepTicks * to_seconds(kTickLength));

// A binary search with no branch to mispredict.
std::uint32_t count_before(std::span<const Pool::Entry> entries, NetworkTime time) {
  std::size_t first = 0;
  std::size_t length = entries.size();
  for (; length > 1; length -= length / 2) {
    first += entries[first + length / 2 - 1].time.ns < time.ns ? length / 2 : 0;
  }
  return static_cast<std::uint32_t>(
      first + static_cast<std::size_t>(length == 1 && entries[first].time < time));
}

}  // namespace

void Pool::begin_tick(const Context& context) {
  stations_.resize(context.sites().size());
  for (std::size_t i = context.tick().number % kSweepTicks; i < stations_.size();
       i += kSweepTicks) {
    stations_[i].inflow_per_s *= kInflowKept;
    // What is claimed stays for as long as a lane could hand it over again.
    const Duration kept = stations_[i].inflow_per_s > kQuietInflowPerS ? kMemory : kOldestReport;
    std::erase_if(stations_[i].entries, [kept, now = context.now()](const Entry& entry) {
      return std::chrono::abs(now - entry.time) > (entry.claimed() ? kOldestReport : kept);
    });
  }
}

void Pool::add(std::span<const Leftover> leftovers, const Context& context) {
  for (const Leftover& leftover : leftovers) {
    if (insert(leftover, context.now())) {
      stations_[leftover.station].inflow_per_s += kInflowOfOnePerS;
    }
  }
}

void Pool::add(const Plot& plot, const Context& context) {
  for (const Leftover& member : group_of(plot, context)) {
    insert(member, context.now());
  }
}

bool Pool::insert(const Leftover& leftover, NetworkTime now) {
  if (leftover.station >= stations_.size() || leftover.variance_ns2 == 0 ||
      leftover.time > now + kOldestReport || leftover.time < now - kMemory) {
    return false;
  }
  Station& station = stations_[leftover.station];
  std::vector<Entry>& entries = station.entries;
  const auto next = entries.begin() + first_from(leftover.station, leftover.time - kSameReception);
  if (entries.size() >= kMostKept ||
      (next != entries.end() && next->time <= leftover.time + kSameReception)) {
    return false;
  }
  entries.insert(next, {leftover.time, static_cast<float>(leftover.variance_ns2),
                        leftover.calibration_age_ms, leftover.code});
  station.oldest_news = std::min(station.oldest_news.value_or(leftover.time), leftover.time);
  return true;
}

void Pool::claim(std::span<const Place> places) {
  for (const Place place : places) {
    stations_[place.station].entries[place.row].pulses |= Entry::kClaimed;
  }
}

void Pool::claim(const Plot& plot, const Context& context) {
  for (const Leftover& member : group_of(plot, context)) {
    if (const std::optional<Place> place = find(member)) {
      claim({&*place, 1});
    }
  }
}

bool Pool::is_claimed(const Plot& plot, const Context& context) const {
  const auto claimed = [this](const Leftover& member) {
    const std::optional<Place> place = find(member);
    return place && (*this)[*place].claimed();
  };
  return 2 * std::ranges::count_if(group_of(plot, context), claimed) > std::ssize(plot.hearings);
}

float Pool::most_inflow_per_s() const {
  return stations_.empty()
             ? 0
             : std::ranges::max_element(stations_, {}, &Station::inflow_per_s)->inflow_per_s;
}

// An aircraft far from a crowd may share a station or two with it, and is not hidden by that.
Garbling Pool::garbling_around(const Plot& plot) const {
  constexpr std::ptrdiff_t kFewestBusy = 3;
  const auto exceeds = [&](float limit_per_s) {
    return std::ranges::count_if(plot.hearings, [&](const Hearing& hearing) {
             return inflow_per_s(hearing.station) > limit_per_s;
           }) >= kFewestBusy;
  };
  if (!exceeds(kHeavyInflowPerS)) {
    return Garbling::kSlight;
  }
  return exceeds(kThickInflowPerS) ? Garbling::kThick : Garbling::kHeavy;
}

void Pool::mark_read() {
  for (Station& station : stations_) {
    station.oldest_news.reset();
  }
}

Leftover Pool::leftover_at(Place place) const {
  const Entry& entry = (*this)[place];
  return {entry.time, place.station, static_cast<std::uint32_t>(entry.variance_ns2),
          entry.calibration_age_ms, entry.code()};
}

// Most times that are asked for are recent, so the search gallops back from the end.
std::uint32_t Pool::first_from(StationIndex station, NetworkTime time) const {
  const std::span<const Entry> entries = at(station);
  std::size_t back = 1;
  while (back <= entries.size() && entries[entries.size() - back].time >= time) {
    back *= 4;
  }
  const auto tail = entries.last(std::min(back - 1, entries.size()));
  return static_cast<std::uint32_t>(entries.size() - tail.size()) + count_before(tail, time);
}

std::uint32_t Pool::first_from(StationIndex station, NetworkTime time, std::uint32_t row) const {
  const std::span<const Entry> rest = at(station).subspan(row);
  std::size_t ahead = 8;
  while (ahead < rest.size() && rest[ahead].time < time) {
    ahead *= 4;
  }
  return row + count_before(rest.first(std::min(ahead, rest.size())), time);
}

std::optional<Pool::Place> Pool::find(const Leftover& leftover) const {
  const Place place{leftover.station, first_from(leftover.station, leftover.time - kSameReception)};
  return place.row < at(place.station).size() &&
                 (*this)[place].time <= leftover.time + kSameReception
             ? std::optional(place)
             : std::nullopt;
}

}  // namespace wam::engine
