#include "engine/mode_ac/grouping/waiting_room.h"

#include <algorithm>
#include <tuple>
#include <utility>
#include <variant>

#include "engine/prefetch.h"

namespace wam::engine {
namespace {

// In either list: a second of one code from a whole continent, none of it grouped.
constexpr std::size_t kMostWaiting = 200'000;
static_assert(2 * kMostWaiting < 1U << kRowBits);

// After a longer step of the time, an old reception's low bits could pass for a new one's.
constexpr Duration kLongestStep = 2s;
static_assert(2 * kOldestReport + kLongestStep < Duration{std::int64_t{1} << 32});

// For a reception that no row covers.
std::variant<Waiting, Refusal> calibrated_in_full(const ModeAcReception& reception,
                                                  const Context& context) {
  const ClockTable& clocks = context.clocks();
  const std::optional<StationIndex> station = clocks.sites().index_of(reception.station);
  if (!station) {
    return Refusal::kUnknownStation;
  }
  const StationTime heard =
      reception.arrival - (clocks.mode_ac_late().empty() ? 0ns : clocks.mode_ac_late()[*station]);
  const auto result = clocks.calibrate_at(*station, heard, 0);
  if (const auto* reason = std::get_if<NoArrival>(&result)) {
    return *reason == NoArrival::kDisabledStation ? Refusal::kUnknownStation
                                                  : Refusal::kStaleCalibration;
  }
  const NetworkTime time = std::get<Arrival>(result).time();
  if (std::chrono::abs(time - context.now()) > kOldestReport) {
    return Refusal::kTooLate;
  }
  return Waiting::of(reception, *station, heard, time);
}

}  // namespace

void WaitingRoom::take_in(std::span<const ModeAcReception> receptions, const Context& context,
                          RefusalCounts& refusals) {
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
  thread_local std::vector<std::uint32_t> others;
  others.resize(std::max(others.size(), receptions.size() + kWidestScan));
  const std::size_t count =
      calibrate_by_rows(receptions, context.clocks().clock_rows(), now - kOldestReport,
                        2 * kOldestReport.count(), fresh_, others.data());
  for (const std::uint32_t other : std::span(others).first(count)) {
    const auto result = calibrated_in_full(receptions[other], context);
    if (const auto* waiting = std::get_if<Waiting>(&result)) {
      fresh_.set(fresh_.size++, *waiting);
    } else {
      ++refusals[std::get<Refusal>(result)];
    }
  }
}

std::span<const Waiting> WaitingRoom::look(NetworkTime horizon, const Context& context,
                                           std::uint32_t fewest, const Visitor& visit,
                                           RefusalCounts& refusals) {
  thread_local Ripe ripe;
  take_ripe(horizon, context, ripe, refusals);
  const std::span<Run> runs = ripe.runs(fewest, looked_through_);
  std::size_t count = 0;
  for (const Run run : runs) {
    runs[count] = with_earlier_leftovers(ripe, run);
    count += static_cast<std::size_t>(runs[count].free >= fewest);
  }
  if (ripe.repeats() > 0) {
    refusals[Refusal::kRepeat] += ripe.repeats();
  }
  visit(ripe, runs.first(count));
  looked_through_ = horizon;
  return put_back(ripe, refusals);
}

void WaitingRoom::take_ripe(NetworkTime horizon, const Context& context, Ripe& ripe,
                            RefusalCounts& refusals) {
  const std::size_t total = fresh_.size;
  const NetworkTime oldest = now_ - kOldestReport;
  const auto ns_until = [oldest](NetworkTime time) {
    return static_cast<std::uint32_t>(std::max(time - oldest, 0ns).count());
  };
  left_over_.prefetch_newest();
  ripe.take(fresh_, oldest,
            {static_cast<std::uint32_t>(oldest.ns), ns_until(horizon + kLongestFlight),
             ns_until(now_ + kOldestReport + 1ns)},
            horizon, context.clocks().place_rows());
  if (const std::size_t stale = total - ripe.taken_in() - fresh_.size) {
    refusals[Refusal::kUngrouped] += stale;
  }
}

Run WaitingRoom::with_earlier_leftovers(Ripe& ripe, Run run) {
  if (ripe.time(run.first) >= looked_through_) {
    return run;
  }
  const NetworkTime from = ripe.time(run.first) - kLongestFlight;
  thread_local std::vector<Waiting> recalled;
  left_over_.recall(ripe.code(run.first), std::max(from, now_ - kOldestReport),
                    ripe.time(run.end - 1) + kLongestFlight, recalled);
  return recalled.empty() ? run : ripe.join(run, recalled);
}

// Returns those that have just had their turn, valid until the next call on this thread.
std::span<const Waiting> WaitingRoom::put_back(Ripe& ripe, RefusalCounts& refusals) {
  thread_local std::vector<Waiting> memory;
  const std::span<const std::uint32_t> free = ripe.free();
  memory.resize(std::max(memory.size(), free.size()));
  fresh_.make_room(free.size());
  const std::span<Waiting> room(memory.data(), free.size());
  auto next = room.begin();
  auto again = room.end();
  for (const std::uint32_t place : free) {
    if (ripe.had_its_turn(place)) [[unlikely]] {
      *--again = ripe[place];
    } else if (ripe.is_due(place)) [[likely]] {
      *next++ = ripe[place];
    } else {
      fresh_.set(fresh_.size++, ripe[place]);
    }
  }
  for (const std::span<const Waiting> some : {std::span(again, room.end()), {room.begin(), next}}) {
    if (left_over_.size() + some.size() > kMostWaiting) {
      refusals[Refusal::kOverflow] += some.size();
    } else {
      left_over_.keep(some, now_);
    }
  }
  return {room.begin(), next};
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
