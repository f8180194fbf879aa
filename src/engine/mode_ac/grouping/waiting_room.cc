#include "engine/mode_ac/grouping/waiting_room.h"

#include <hwy/contrib/sort/vqsort.h>
#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <tuple>
#include <utility>

#include "engine/cadence.h"
#include "engine/prefetch.h"

namespace wam::engine {
namespace {

using Stage = Waiting::Stage;

// A sort key holds the code, the nanoseconds since the oldest time allowed, and a place in a list.
constexpr int kPlaceBits = 20;
constexpr std::uint64_t kPlaceCount = std::uint64_t{1} << kPlaceBits;
constexpr int kTimeBits = 32;
static_assert(kOldestReport + kLongestFlight < Duration{std::int64_t{1} << kTimeBits});

// No two are equal, so every processor gives one order.
void sort_keys(std::span<std::uint64_t> keys) {
  constexpr std::size_t kFewestForVectors = 32;
  if (keys.size() < kFewestForVectors) {
    boost::sort::pdqsort_branchless(keys.begin(), keys.end());
  } else {
    thread_local const hwy::Sorter sorter;
    sorter(keys.data(), keys.size(), hwy::SortAscending());
  }
}

constexpr auto is_gone = [](const Waiting& waiting) { return waiting.stage == Stage::kGone; };

// Of a reception that came twice, what has had its turn stays.
std::span<Waiting> without_repeats(std::span<Waiting> run, RefusalCounts& refusals) {
  std::size_t count = 0;
  for (const Waiting& one : run) {
    std::size_t other = count;
    while (other > 0 && one.time - run[other - 1].time < kSameReception &&
           run[other - 1].station != one.station) {
      --other;
    }
    if (other > 0 && run[other - 1].station == one.station && run[other - 1].arrival == one.arrival)
        [[unlikely]] {
      run[other - 1].stage = std::max(Stage{run[other - 1].stage}, Stage{one.stage});
      ++refusals[Refusal::kRepeat];
    } else {
      run[count++] = one;
    }
  }
  return run.first(count);
}

// Each time is written as a difference from the one before, which halves the bytes.
void write_list(const std::vector<Waiting>& list, serial::Writer& writer) {
  writer.varint(list.size());
  NetworkTime last;
  for (const Waiting& waiting : list) {
    writer.put(std::tuple(waiting.time - std::exchange(last, waiting.time),
                          waiting.arrival.ns - waiting.time.ns, waiting.station,
                          waiting.signal_centi_dbfs,
                          static_cast<Code>(waiting.code + (waiting.ident ? kCodeCount : 0))));
  }
}

std::vector<Waiting> read_list(Stage stage, serial::Reader& reader) {
  using Written = std::tuple<std::int64_t, std::int64_t, StationIndex, std::int16_t, Code>;
  const auto sum = [&reader](std::int64_t from_ns, std::int64_t step_ns) {
    std::int64_t sum_ns = 0;
    if (__builtin_add_overflow(from_ns, step_ns, &sum_ns) || sum_ns < 0) {
      reader.fail();
    }
    return sum_ns;
  };
  std::vector<Waiting> list;
  NetworkTime time;
  for (const auto& [after_ns, ahead_ns, station, signal, code] :
       reader.next<std::vector<Written>>()) {
    time.ns = sum(time.ns, after_ns);
    list.push_back(Waiting{time,
                           {sum(time.ns, ahead_ns)},
                           station,
                           signal,
                           static_cast<Code>(code % kCodeCount),
                           stage,
                           code >= kCodeCount});
  }
  return list;
}

}  // namespace

std::span<Waiting> first_run(std::span<Waiting> sorted) {
  std::size_t end = 1;
  while (end < sorted.size() && sorted[end].code == sorted[0].code &&
         sorted[end].time - sorted[end - 1].time < kLongestFlight) {
    ++end;
  }
  return sorted.first(end);
}

std::span<const Waiting> WaitingRoom::look(NetworkTime now, NetworkTime horizon,
                                           const Visitor& visit, RefusalCounts& refusals,
                                           const Filter& filter, std::size_t fewest) {
  thread_local std::vector<Waiting> kept_for_memory;
  std::vector<Waiting>& leftovers = kept_for_memory;
  leftovers.clear();
  NetworkTime earliest = now;
  std::span<Waiting> rest = take_ripe(now - kOldestReport, horizon);
  if (filter) {
    rest = filter(rest);
  }
  while (!rest.empty()) {
    const bool is_visited =
        may_begin_run(rest, fewest) || rest.front().time - kLongestFlight < looked_through_;
    std::span<Waiting> run = is_visited ? first_run(rest) : rest.first(1);
    rest = rest.subspan(run.size());
    if (is_visited && run.front().stage == Stage::kDue) {
      run = without_repeats(with_earlier_leftovers(run), refusals);
      visit(run);
    }
    earliest = std::min(earliest, run.front().time);
    for (const Waiting& waiting : run) {
      if (waiting.stage != Stage::kGone) {
        (waiting.stage == Stage::kNew ? fresh_ : leftovers).push_back(waiting);
      }
    }
  }
  keep(leftovers, earliest, refusals);
  looked_through_ = horizon;
  std::erase_if(leftovers, [](const Waiting& waiting) { return waiting.stage != Stage::kDue; });
  return leftovers;
}

// By code, and then by time. Valid until the next call on this thread.
std::span<Waiting> WaitingRoom::take_ripe(NetworkTime oldest, NetworkTime horizon) {
  static_assert(kMostWaiting < kPlaceCount);
  thread_local std::vector<std::uint64_t> all_keys;
  thread_local std::vector<Waiting> all_ripe;
  thread_local std::vector<Waiting> all_sorted;
  if (all_keys.size() < fresh_.size()) {
    all_keys.resize(fresh_.size());
    all_ripe.resize(fresh_.size());
    all_sorted.resize(fresh_.size());
  }
  const std::span<Waiting> fresh = fresh_;
  std::uint64_t* const keys = all_keys.data();
  Waiting* const ripe = all_ripe.data();
  Waiting* const sorted = all_sorted.data();

  // Written without a branch on the time, which would be mispredicted.
  const auto since_ns = [oldest](const Waiting& waiting) {
    return static_cast<std::uint64_t>((waiting.time - oldest).count());
  };
  const auto ripe_ns =
      static_cast<std::uint64_t>(std::max(horizon + kLongestFlight - oldest, 0ns).count());
  std::size_t count = 0;
  std::size_t kept = 0;
  for (const Waiting& waiting : fresh) {
    const std::uint64_t since = since_ns(waiting);
    keys[count] = (std::uint64_t{waiting.code} << kTimeBits | since) << kPlaceBits | count;
    const bool is_ripe = since < ripe_ns;
    ripe[count] = waiting;
    fresh[kept] = waiting;
    count += static_cast<std::size_t>(is_ripe);
    kept += static_cast<std::size_t>(!is_ripe);
  }
  fresh_.resize(kept);
  for (Waiting& waiting : std::span(ripe, count)) {
    waiting.stage = static_cast<Stage>(waiting.time <= horizon);
  }
  sort_keys({keys, count});
  for (std::size_t i = 0; i < count; ++i) {
    sorted[i] = ripe[keys[i] % kPlaceCount];
  }
  return {sorted, count};
}

// Takes them out of their list. Valid until the next call on this thread.
std::span<Waiting> WaitingRoom::with_earlier_leftovers(std::span<Waiting> run) {
  const NetworkTime from = run.front().time - kLongestFlight;
  if (from >= looked_through_) {
    return run;
  }
  thread_local std::vector<Waiting> recalled;
  thread_local std::vector<Waiting> joined;
  recalled.clear();
  for (auto kept = std::ranges::upper_bound(left_over_, from, {}, &Waiting::time);
       kept != left_over_.end() && kept->time < run.back().time + kLongestFlight; ++kept) {
    if (kept->code == run.front().code && kept->stage != Stage::kGone) {
      recalled.push_back(*kept);
      kept->stage = Stage::kGone;
    }
  }
  if (recalled.empty()) {
    return run;
  }
  joined.resize(run.size() + recalled.size());
  std::ranges::merge(recalled, run, joined.begin(), {}, &Waiting::time, &Waiting::time);
  return joined;
}

// Only what is new is sorted, and then merged with the part of the old that it reaches into.
void WaitingRoom::keep(std::span<const Waiting> leftovers, NetworkTime changed_from,
                       RefusalCounts& refusals) {
  auto changed = left_over_.end();
  while (changed != left_over_.begin() && (changed - 1)->time >= changed_from) {
    --changed;
  }
  const std::ptrdiff_t unchanged = changed - left_over_.begin();
  left_over_.erase(std::remove_if(changed, left_over_.end(), is_gone), left_over_.end());
  if (left_over_.size() + leftovers.size() > kMostWaiting) {
    refusals[Refusal::kOverflow] += leftovers.size();
    return;
  }
  thread_local std::vector<std::uint64_t> keys;
  keys.clear();
  for (const Waiting& waiting : leftovers) {
    keys.push_back(static_cast<std::uint64_t>((waiting.time - changed_from).count()) << kPlaceBits |
                   keys.size());
  }
  sort_keys(keys);
  // From the back, which needs no other memory and stops where the new ones do.
  std::ptrdiff_t old = std::ssize(left_over_);
  left_over_.resize(left_over_.size() + leftovers.size());
  for (auto place = left_over_.rbegin(); !keys.empty(); ++place) {
    const Waiting& last = leftovers[keys.back() % kPlaceCount];
    if (old > unchanged && last.time < left_over_[old - 1].time) {
      *place = left_over_[--old];
    } else {
      *place = last;
      place->stage = Stage::kLeftOver;
      keys.pop_back();
    }
  }
}

void WaitingRoom::prefetch() const {
  constexpr std::size_t kAhead = 32;  // The processor fetches the rest of a list by itself.
  engine::prefetch(std::span(fresh_).last(std::min(fresh_.size(), kAhead)));
  engine::prefetch(std::span(left_over_).last(std::min<std::size_t>(left_over_.size(), 1)));
}

void WaitingRoom::expire(NetworkTime now, RefusalCounts& refusals) {
  const auto stale = [now](const Waiting& waiting) {
    return std::chrono::abs(now - waiting.time) > kOldestReport;
  };
  if (const std::size_t dropped = std::erase_if(fresh_, stale) + std::erase_if(left_over_, stale)) {
    refusals[Refusal::kUngrouped] += dropped;
  }
}

void WaitingRoom::write(serial::Writer& writer) const {
  writer.put(looked_through_);
  write_list(fresh_, writer);
  write_list(left_over_, writer);
}

void WaitingRoom::read(serial::Reader& reader) {
  reader.get(looked_through_);
  fresh_ = read_list(Stage::kNew, reader);
  left_over_ = read_list(Stage::kLeftOver, reader);
  for (const auto* list : {&fresh_, &left_over_}) {
    for (const Waiting& waiting : *list) {
      highest_loaded_ = std::max(highest_loaded_, waiting.station);
    }
  }
  if (fresh_.size() > kMostWaiting || !std::ranges::is_sorted(left_over_, {}, &Waiting::time)) {
    reader.fail();
  }
}

}  // namespace wam::engine
