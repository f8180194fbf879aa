#include "engine/mode_ac/grouping/ripe.h"

#include <hwy/contrib/sort/vqsort.h>
#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>

namespace wam::engine {
namespace {

// No two are equal, so every processor gives one order.
void sort_keys(std::span<SortKey> keys) {
  constexpr std::size_t kFewestForVectors = 32;
  if (keys.size() < kFewestForVectors) {
    boost::sort::pdqsort_branchless(keys.begin(), keys.end());
  } else {
    thread_local const hwy::Sorter sorter;
    // AVX2 can compare only signed numbers.
    sorter(reinterpret_cast<std::int64_t*>(keys.data()), keys.size(), hwy::SortAscending());
  }
}

// Seconds, if their codes differ.
std::uint64_t ns_between(SortKey earlier, SortKey later) {
  return (later >> kRowBits) - (earlier >> kRowBits);
}

}  // namespace

void Ripe::take(WaitingColumns& waiting, NetworkTime oldest, Ages ages, NetworkTime horizon,
                std::span<const PlaceRow> stations) {
  oldest_ = oldest;
  horizon_ = horizon;
  stations_ = stations.data();
  unsorted_.size = repeats_ = size_ = 0;
  make_room(waiting.size);
  take_earliest(waiting, ages, unsorted_, keys_.data());
  fresh_rows_ = unsorted_.size;
  sort_keys({keys_.data(), fresh_rows_});
  static_cast<void>(place_keys(static_cast<std::uint32_t>(fresh_rows_)));
}

Run Ripe::join(Run run, std::span<const Waiting> earlier) {
  make_room(run.size() + earlier.size());
  SortKey* next = &keys_[size_];
  std::uint32_t place = run.first;
  for (const Waiting& one : earlier) {
    const SortKey key = key_of(one.code(), static_cast<std::uint32_t>(one.after(oldest_).count()),
                               static_cast<std::uint32_t>(unsorted_.size));
    unsorted_.set(unsorted_.size++, one);
    for (; place < run.end && keys_[place] < key; ++place) {
      *next++ = keys_[place];
    }
    *next++ = key;
  }
  std::copy(&keys_[place], &keys_[run.end], next);
  std::fill(&columns_.x_m[run.first], &columns_.x_m[run.end], Columns::kTakenM);
  repeats_ -= run.size() - run.free;
  return place_keys(run.size() + static_cast<std::uint32_t>(earlier.size()));
}

void Ripe::make_room(std::size_t more) {
  unsorted_.make_room(more);
  if (const std::size_t room = size_ + more + kWidestScan + 1; keys_.size() < room) {
    const auto grow = [room](auto&... lists) { (lists.resize(room), ...); };
    grow(keys_, columns_, places_, starts_);
  }
}

// Gives places to so many more keys, which are in order.
Run Ripe::place_keys(std::uint32_t count) {
  const Stretch places{size_, size_ + count};
  size_ = places.end;
  fill(columns_, places, keys_.data(), unsorted_.tag.data(), stations_);
  const Gaps gaps = list_gaps(keys_.data(), places, places_.data(), &starts_[1]);
  run_count_ = count > 0 ? gaps.long_count + 1 : 0;
  starts_[0] = places.first;
  starts_[run_count_] = places.end;
  for (const std::uint32_t place : std::span(places_).first(gaps.short_count)) {
    count -= static_cast<std::uint32_t>(drop_if_repeat(place, places.first));
  }
  repeats_ += places.size() - count;
  return {places, count};
}

// Of a reception that came twice, what has had its turn stays.
bool Ripe::drop_if_repeat(std::uint32_t place, std::uint32_t first) {
  for (std::uint32_t other = place;
       other-- > first && ns_between(keys_[other], keys_[place]) < kSameReception.count();) {
    if (columns_.station[other] == columns_.station[place] && columns_.is_free(other) &&
        (*this)[other].stamp / 2 == (*this)[place].stamp / 2) {
      columns_.x_m[had_its_turn(place) ? other : place] = Columns::kTakenM;
      return true;
    }
  }
  return false;
}

std::span<Run> Ripe::runs(std::uint32_t fewest, NetworkTime early) {
  runs_.resize(std::max(runs_.size(), run_count_));
  std::size_t count = 0;
  for (std::size_t i = 0; i < run_count_; ++i) {
    const Stretch run{starts_[i], starts_[i + 1]};
    runs_[count] = {run, run.size()};
    count += (static_cast<int>(run.size() >= fewest) | static_cast<int>(time(run.first) < early)) &
             static_cast<int>(is_due(run.first));
  }
  for (Run& run : std::span(runs_).first(repeats_ > 0 ? count : 0)) {
    run.free = static_cast<std::uint32_t>(list_free(columns_, run, places_.data()));
  }
  return {runs_.data(), count};
}

std::span<const std::uint32_t> Ripe::free() {
  return {places_.data(), list_free(columns_, {0, size_}, places_.data())};
}

}  // namespace wam::engine
