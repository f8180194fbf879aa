#include "engine/mode_ac/grouping/waiting_room.h"

#include <hwy/contrib/sort/vqsort.h>
#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <tuple>
#include <utility>

#include "engine/prefetch.h"

namespace wam::engine {
namespace {

using Stage = Waiting::Stage;

// In either list: a second of one code from a whole continent, none of it grouped.
constexpr std::size_t kMostWaiting = 200'000;
static_assert(kMostWaiting < 1U << kRowBits);

// After a longer step of the time, an old reception's low bits could pass for a new one's.
constexpr Duration kLongestStep = 2s;
static_assert(2 * kOldestReport + kLongestStep < Duration{std::int64_t{1} << 32});

template <class T>
T* room_for(std::size_t count, std::vector<T>& kept) {
  kept.resize(std::max(kept.size(), count));
  return kept.data();
}

// No two are equal, so every processor gives one order.
void sort_keys(std::span<SortKey> keys) {
  constexpr std::size_t kFewestForVectors = 32;
  if (keys.size() < kFewestForVectors) {
    boost::sort::pdqsort_branchless(keys.begin(), keys.end());
  } else {
    thread_local const hwy::Sorter sorter;
    sorter(keys.data(), keys.size(), hwy::SortAscending());
  }
}

// Of a reception that came twice, what has had its turn stays.
std::span<Waiting> without_repeats(std::span<Waiting> run, RefusalCounts& refusals) {
  std::size_t count = 0;
  for (const Waiting& one : run) {
    std::size_t other = count;
    while (other > 0 && one.after(run[other - 1]) < kSameReception &&
           run[other - 1].station() != one.station()) {
      --other;
    }
    if (other > 0 && run[other - 1].station() == one.station() &&
        run[other - 1].stamp / 2 == one.stamp / 2) [[unlikely]] {
      run[other - 1].stage = std::max(run[other - 1].stage, one.stage);
      ++refusals[Refusal::kRepeat];
    } else {
      run[count++] = one;
    }
  }
  return run.first(count);
}

struct Calibrated {
  NetworkTime time;
  StationTime arrival;  // As its station would have stamped Mode S.
  StationIndex station = 0;
};

// For a reception that no row covers.
[[gnu::noinline]] std::optional<Calibrated> calibrated_in_full(const ModeAcReception& reception,
                                                               const ClockTable& clocks,
                                                               RefusalCounts& refusals) {
  const std::optional<StationIndex> station = clocks.sites().index_of(reception.station);
  const Duration late =
      station && !clocks.mode_ac_late().empty() ? clocks.mode_ac_late()[*station] : 0ns;
  const auto result = clocks.calibrate(reception.station, reception.arrival - late, 0);
  if (const auto* reason = std::get_if<NoArrival>(&result)) {
    const bool unknown =
        *reason == NoArrival::kUnknownStation || *reason == NoArrival::kDisabledStation;
    ++refusals[unknown ? Refusal::kUnknownStation : Refusal::kStaleCalibration];
    return std::nullopt;
  }
  return Calibrated{std::get<Arrival>(result).time(), reception.arrival - late,
                    std::get<Arrival>(result).station()};
}

// What a look has not taken, sorted out by its stage.
class Remains {
 public:
  explicit Remains(WaitingColumns& fresh) : fresh_(fresh) {}

  // Few are still new. A branch on the other stages would be mispredicted.
  void add(std::span<const Waiting> some) {
    fresh_.make_room(some.size());
    Waiting* const list = room_for(count_ + some.size(), memory());
    std::size_t count = count_;
    for (const Waiting& one : some) {
      list[count] = one;
      count += static_cast<int>(one.stage == Stage::kDue) |
               static_cast<int>(one.stage == Stage::kLeftOver);
      if (one.stage == Stage::kNew) [[unlikely]] {
        fresh_.set(fresh_.size++, one);
      }
    }
    count_ = count;
  }
  // Valid until the next look on this thread.
  [[nodiscard]] std::span<Waiting> left_over() const { return {memory().data(), count_}; }

 private:
  static std::vector<Waiting>& memory() {
    thread_local std::vector<Waiting> list;
    return list;
  }

  WaitingColumns& fresh_;
  std::size_t count_ = 0;
};

}  // namespace

[[gnu::flatten]] void WaitingRoom::take_in(std::span<const ModeAcReception> receptions,
                                           const Context& context, RefusalCounts& refusals) {
  const NetworkTime now = context.now();
  std::size_t expired = left_over_.expire(now);
  if (std::chrono::abs(now - std::exchange(now_, now)) > kLongestStep) {
    expired += std::exchange(fresh_.size, 0);
  }
  if (expired > 0) {
    refusals[Refusal::kUngrouped] += expired;
  }
  if (fresh_.size + receptions.size() > kMostWaiting) {
    refusals[Refusal::kOverflow] += fresh_.size + receptions.size() - kMostWaiting;
    receptions = receptions.first(kMostWaiting - fresh_.size);
  }
  fresh_.make_room(receptions.size());
  const ClockTable& clocks = context.clocks();
  const std::span<const ClockRow> rows = clocks.clock_rows();
  const NetworkTime oldest = now - kOldestReport;
  std::uint32_t* const at_ns = fresh_.at_ns.data();
  std::uint32_t* const tags = fresh_.tag.data();
  std::uint32_t* const stamps = fresh_.stamp.data();
  std::size_t size = fresh_.size;
  std::size_t too_late = 0;
  const auto add = [&](const ModeAcReception& reception, const Calibrated& own) {
    if (static_cast<std::uint64_t>((own.time - oldest).count()) > 2 * kOldestReport.count())
        [[unlikely]] {
      ++too_late;
      return;
    }
    const Waiting waiting = Waiting::of(reception, own.station, own.arrival, own.time);
    at_ns[size] = waiting.at_ns;
    tags[size] = waiting.tag;
    stamps[size++] = waiting.stamp;
  };
  // Meanwhile those that wait come from memory, of which there are about twice as many.
  constexpr std::size_t kInALine = kCacheLineBytes / sizeof(std::uint32_t);
  const std::size_t expected = size + receptions.size();
  for (std::size_t first = 0, fetched = 0; first < receptions.size(); first += kInALine) {
    for (int line = 0; line < 4 && fetched < expected; ++line, fetched += kInALine) {
      prefetch_line(at_ns + fetched);
      prefetch_line(tags + fetched);
      prefetch_line(stamps + fetched);
    }
    for (const ModeAcReception& reception :
         receptions.subspan(first, std::min(kInALine, receptions.size() - first))) {
      const ClockRow& row = rows[reception.station & (rows.size() - 1)];
      if (row.covers(reception.station, reception.arrival)) [[likely]] {
        add(reception, {row.to_network(reception.arrival),
                        reception.arrival - Duration{row.late_ns}, row.station});
      } else if (const auto own = calibrated_in_full(reception, clocks, refusals)) {
        add(reception, *own);
      }
    }
  }
  if (too_late > 0) {
    refusals[Refusal::kTooLate] += too_late;
  }
  fresh_.size = size;
}

std::span<const Waiting> WaitingRoom::look(NetworkTime horizon, const Visitor& visit,
                                           RefusalCounts& refusals, const Filter& filter,
                                           std::size_t fewest) {
  Ripe ripe = take_ripe(horizon, refusals);
  if (filter) {
    filter(ripe);
  }
  left_over_.prefetch_newest();
  // A *run* has one code, and no gap as long as a reply's flight.
  thread_local std::vector<Waiting> all_sorted;
  thread_local std::vector<std::uint32_t> all_starts;
  thread_local std::vector<std::uint32_t> all_visited;
  Waiting* const sorted = room_for(ripe.size(), all_sorted);
  std::uint32_t* const starts = room_for(ripe.size() + 1, all_starts);
  std::uint32_t* const visited = room_for(ripe.size(), all_visited);
  std::uint32_t runs = ripe.size() > 0 ? 1 : 0;
  starts[0] = 0;
  for (std::uint32_t place = 0; place < ripe.size(); ++place) {
    ripe.copy(place, sorted[place]);
    starts[runs] = place;
    runs +=
        static_cast<int>(ripe.ns_between(std::max(place, 1U) - 1, place) >= kLongestFlight.count());
  }
  starts[runs] = static_cast<std::uint32_t>(ripe.size());
  const Duration met_earlier = looked_through_ + kLongestFlight - horizon;
  std::size_t visits = 0;
  for (std::uint32_t run = 0; run < runs; ++run) {
    const Duration first = sorted[starts[run]].after(horizon);
    visited[visits] = run;
    visits += (static_cast<int>(starts[run + 1] - starts[run] >= fewest) |
               static_cast<int>(first < met_earlier)) &
              static_cast<int>(first <= 0ns);
  }

  Remains remains(fresh_);
  Waiting* done = sorted;
  for (const std::uint32_t run : std::span(visited, visits)) {
    const std::span<Waiting> own(sorted + starts[run], sorted + starts[run + 1]);
    const std::span<Waiting> joined = without_repeats(with_earlier_leftovers(own), refusals);
    visit(joined);
    if (joined.data() != own.data() || joined.size() != own.size()) {
      remains.add({done, own.data()});
      remains.add(joined);
      done = own.data() + own.size();
    }
  }
  remains.add({done, sorted + ripe.size()});
  looked_through_ = horizon;

  const std::span<Waiting> left_over = remains.left_over();
  if (left_over_.size() + left_over.size() > kMostWaiting) {
    refusals[Refusal::kOverflow] += left_over.size();
  } else {
    left_over_.keep(left_over, now_);
  }
  return {left_over.begin(),
          std::ranges::remove(left_over, Stage::kLeftOver, &Waiting::stage).begin()};
}

// Valid until the next call on this thread.
Ripe WaitingRoom::take_ripe(NetworkTime horizon, RefusalCounts& refusals) {
  thread_local WaitingColumns kept_for_memory;
  thread_local std::vector<SortKey> all_keys;
  WaitingColumns& ripe = kept_for_memory;
  const std::size_t total = fresh_.size;
  ripe.size = 0;
  ripe.make_room(total);
  SortKey* const keys = room_for(ripe.at_ns.size(), all_keys);
  const NetworkTime oldest = now_ - kOldestReport;
  const auto ns_until = [oldest](NetworkTime time) {
    return static_cast<std::uint32_t>(std::max(time - oldest, 0ns).count());
  };
  take_earliest(fresh_,
                {static_cast<std::uint32_t>(oldest.ns), ns_until(horizon + kLongestFlight),
                 ns_until(now_ + kOldestReport + 1ns)},
                ripe, keys);
  if (const std::size_t stale = total - ripe.size - fresh_.size) {
    refusals[Refusal::kUngrouped] += stale;
  }
  sort_keys({keys, ripe.size});
  return {{keys, ripe.size}, &ripe, horizon};
}

// Valid until the next call on this thread.
std::span<Waiting> WaitingRoom::with_earlier_leftovers(std::span<Waiting> run) {
  const NetworkTime from = run.front().time(now_) - kLongestFlight;
  if (from >= looked_through_) {
    return run;
  }
  thread_local std::vector<Waiting> recalled;
  thread_local std::vector<Waiting> joined;
  left_over_.recall(run.front().code(), from, run.back().time(now_) + kLongestFlight, recalled);
  if (recalled.empty()) {
    return run;
  }
  joined.resize(run.size() + recalled.size());
  std::ranges::merge(recalled, run, joined.begin(), [](const Waiting& one, const Waiting& other) {
    return one.after(other) < 0ns;
  });
  return joined;
}

void WaitingRoom::prefetch() const {
  for (const auto* column : {&fresh_.at_ns, &fresh_.tag, &fresh_.stamp}) {
    prefetch_line(column->data());
    prefetch_line(column->data() + fresh_.size);
  }
  left_over_.prefetch(looked_through_);
}

void WaitingRoom::write(serial::Writer& writer) const {
  writer.put(std::tie(now_, looked_through_, left_over_));
  writer.varint(fresh_.size);
  for (const auto* column : {&fresh_.at_ns, &fresh_.tag, &fresh_.stamp}) {
    writer.raw(column->data(), fresh_.size * sizeof(std::uint32_t));
  }
}

void WaitingRoom::read(serial::Reader& reader) {
  *this = {};
  auto saved = std::tie(now_, looked_through_, left_over_);
  reader.get(saved);
  const std::uint64_t size = reader.varint();
  if (size > std::min<std::uint64_t>(kMostWaiting, reader.left()) || now_.ns < 0 ||
      looked_through_.ns < 0) {
    reader.fail();
    return;
  }
  fresh_.make_room(size);
  fresh_.size = size;
  for (auto* column : {&fresh_.at_ns, &fresh_.tag, &fresh_.stamp}) {
    reader.raw(column->data(), size * sizeof(std::uint32_t));
  }
  highest_loaded_ = left_over_.highest_station();
  for (std::size_t row = 0; row < size; ++row) {
    highest_loaded_ = std::max<StationIndex>(highest_loaded_, fresh_[row].station());
  }
}

}  // namespace wam::engine
