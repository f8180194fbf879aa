#include "engine/mode_ac/degarbling/gated.h"

#include <algorithm>
#include <array>
#include <utility>

namespace wam::engine {
namespace {

constexpr std::size_t kFewestForRadix = 20;
constexpr std::size_t kDigits = 3;
constexpr std::size_t kDigitBits = 7;
constexpr std::uint32_t kBase = 1U << kDigitBits;

// A radix sort, by send times that are rounded to a two-millionth of their span.
void sort_roughly(std::vector<Gated>& all) {
  struct Key {
    std::uint32_t rounded;
    std::uint32_t place;

    [[nodiscard]] std::uint32_t digit(std::size_t which) const {
      return (rounded >> which * kDigitBits) % kBase;
    }
  };
  thread_local std::vector<Key> room;
  thread_local std::vector<Gated> unsorted;

  double least_m = all.front().sent_m;
  double most_m = least_m;
  for (const Gated& one : all) {
    least_m = std::min(least_m, one.sent_m);
    most_m = std::max(most_m, one.sent_m);
  }
  const double per_m = (1U << kDigits * kDigitBits) / (most_m - least_m + 1);
  const auto count = static_cast<std::uint32_t>(all.size());
  room.resize(std::max(room.size(), 2 * all.size()));
  Key* from = room.data();
  Key* to = from + count;
  std::array<std::array<std::uint32_t, 4>, kBase>
      starts{};  // By a digit's value, and then by digit.
  for (std::uint32_t place = 0; place < count; ++place) {
    const Key key{static_cast<std::uint32_t>((all[place].sent_m - least_m) * per_m), place};
    from[place] = key;
#pragma GCC unroll 3
    for (std::size_t digit = 0; digit < kDigits; ++digit) {
      ++starts[key.digit(digit)][digit];
    }
  }
  std::array<std::uint32_t, 4> sums{};
  for (auto& start : starts) {
    for (std::size_t digit = 0; digit < sums.size(); ++digit) {
      sums[digit] += std::exchange(start[digit], sums[digit]);
    }
  }
  for (std::size_t digit = 0; digit < kDigits; ++digit) {
    for (std::uint32_t i = 0; i < count; ++i) {
      to[starts[from[i].digit(digit)][digit]++] = from[i];
    }
    std::swap(from, to);
  }
  unsorted.assign(all.begin(), all.end());
  std::transform(from, from + count, all.begin(),
                 [source = unsorted.data()](Key key) { return source[key.place]; });
}

}  // namespace

// Comparisons of send times are mispredicted every other time, so few are left to the end.
void sort_by_send_time(std::vector<Gated>& all) {
  if (all.size() >= kFewestForRadix) {
    sort_roughly(all);
  }
  for (std::size_t i = 1; i < all.size(); ++i) {
    const Gated one = all[i];
    std::size_t place = i;
    for (; place > 0 && one.sent_m < all[place - 1].sent_m; --place) {
      all[place] = all[place - 1];
    }
    all[place] = one;
  }
}

}  // namespace wam::engine
