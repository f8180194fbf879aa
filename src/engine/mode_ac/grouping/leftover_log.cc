#include "engine/mode_ac/grouping/leftover_log.h"

#include <algorithm>
#include <array>
#include <bit>
#include <tuple>
#include <utility>

#include "engine/prefetch.h"
#include "engine/tick.h"

namespace wam::engine {
namespace {

constexpr Duration kPageLength = 100ms;
constexpr std::size_t kMostFetched = 256;

// A chain is for a slice of 8 ms and a class of codes. One slice's heads fill a cache line.
constexpr int kSliceBits = 23;
constexpr Duration kSlice{1 << kSliceBits};
constexpr std::size_t kSlices = 256;
constexpr std::size_t kClasses = 16;

std::size_t chain_of(std::uint32_t at_ns, Code code) {
  return (at_ns >> kSliceBits) % kSlices * kClasses + (code * 0x9E3779B1U >> 28);
}

}  // namespace

void LeftoverLog::make_room(std::size_t more) {
  if (size() + more <= ring_.size()) {
    return;
  }
  heads_.resize(kSlices * kClasses);
  const std::vector<Entry> old =
      std::exchange(ring_, std::vector<Entry>(std::bit_ceil(size() + more)));
  for (Number number = begin_; number != end_; ++number) {
    ring_[place_of(number)] = old[number & (old.size() - 1)];
  }
}

[[gnu::always_inline]] inline void LeftoverLog::append(const Waiting& one) {
  const Number number = end_++;
  Entry& entry = ring_[place_of(number)];
  entry.at_ns = one.at_ns;
  entry.tag = one.tag;
  entry.stamp = one.stamp;
  entry.before = std::exchange(heads_[chain_of(one.at_ns, one.code())], number);
}

void LeftoverLog::keep(std::span<const Waiting> more, NetworkTime now) {
  last_kept_ = static_cast<Number>(std::min(more.size(), kMostFetched));
  if (more.empty()) {
    return;
  }
  if (pages_.empty() || std::chrono::abs(now - pages_.back().opened) >= kPageLength) {
    pages_.push_back({now});
  }
  pages_.back().size += static_cast<std::uint32_t>(more.size());
  make_room(more.size());
  for (const Waiting& one : more) {
    append(one);
  }
}

void LeftoverLog::recall(Code code, NetworkTime after, NetworkTime before,
                         std::vector<Waiting>& recalled) {
  recalled.clear();
  for (std::int64_t slice = before.ns >> kSliceBits; size() > 0 && slice >= after.ns >> kSliceBits;
       --slice) {
    Number* link = &heads_[chain_of(static_cast<std::uint32_t>(slice << kSliceBits), code)];
    for (Number last = end_; is_between(*link, last);) {
      Entry& entry = ring_[place_of(last = *link)];
      const Waiting one{entry.at_ns, entry.tag, entry.stamp};
      if (one.code() == code && one.after(after) > 0ns && one.after(after) < before - after) {
        recalled.push_back(one);
        *link = std::exchange(entry.before, last);
        ++recalled_;
      } else {
        link = &entry.before;
      }
    }
  }
  std::ranges::reverse(recalled);
  const auto time = [after](const Waiting& one) { return one.after(after); };
  if (!std::ranges::is_sorted(recalled, {}, time)) {
    std::ranges::stable_sort(recalled, {}, time);
  }
}

std::size_t LeftoverLog::expire(NetworkTime now) {
  std::uint32_t dropped = 0;
  while (!pages_.empty() &&
         std::chrono::abs(now - pages_.front().opened) > kOldestReport + kPageLength) {
    dropped += pages_.front().size;
    pages_.erase(pages_.begin());
  }
  begin_ += dropped;
  const std::uint32_t counted_again = std::min(recalled_, dropped);
  recalled_ -= counted_again;
  return dropped - counted_again;
}

void LeftoverLog::prefetch(NetworkTime horizon) const {
  if (heads_.empty()) {
    return;
  }
  engine::prefetch(std::span(pages_));
  for (Duration later{}; later < kTickLength + 2 * kSlice; later += kSlice) {
    prefetch_line(&heads_[chain_of(static_cast<std::uint32_t>((horizon + later).ns), 0)]);
  }
}

// Those that the last look kept, and room for as many.
void LeftoverLog::prefetch_newest() const {
  constexpr Number kStep = kCacheLineBytes / sizeof(Entry);
  for (Number step = 0; step < 2 * last_kept_; step += kStep) {
    prefetch_line(&ring_[place_of(end_ - last_kept_ + step)]);
  }
}

std::uint16_t LeftoverLog::highest_station() const {
  std::uint16_t highest = 0;
  for (Number number = begin_; number != end_; ++number) {
    highest = std::max(highest, Waiting{.tag = ring_[place_of(number)].tag}.station());
  }
  return highest;
}

// A recalled entry is only named, by its place in the log.
void LeftoverLog::write(serial::Writer& writer) const {
  std::vector<Number> recalled;
  std::vector<std::array<std::uint32_t, 3>> rest(size());
  auto next = rest.begin();
  for (Number number = begin_; number != end_; ++number) {
    if (const Entry& entry = ring_[place_of(number)]; entry.before == number) {
      recalled.push_back(number - begin_);
    } else {
      *next++ = {entry.at_ns, entry.tag, entry.stamp};
    }
  }
  writer.put(std::tie(pages_, recalled_, recalled));
  writer.raw(rest.data(), (size() - recalled.size()) * sizeof(rest[0]));
}

void LeftoverLog::read(serial::Reader& reader) {
  *this = {};
  std::vector<Number> recalled;
  auto saved = std::tie(pages_, recalled_, recalled);
  reader.get(saved);
  auto next_recalled = recalled.begin();
  for (const Page& page : pages_) {
    if (page.opened.ns < 0) {
      reader.fail();
    }
    for (std::uint32_t left = page.size; left > 0 && reader.ok(); --left) {
      make_room(1);
      if (next_recalled != recalled.end() && *next_recalled == size()) {
        ring_[place_of(end_)] = {.before = end_};
        ++end_;
        ++next_recalled;
      } else {
        std::array<std::uint32_t, 3> words{};
        reader.raw(words.data(), sizeof words);
        append({words[0], words[1], words[2]});
      }
    }
  }
}

}  // namespace wam::engine
