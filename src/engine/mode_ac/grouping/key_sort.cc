// A radix sort on the top of the times and then on the codes leaves little for an insertion sort.
// Highway's quicksort takes three times as long without AVX-512 (journal/lanes-on-avx2.md).
#include "engine/mode_ac/grouping/key_sort.h"

#include <algorithm>
#include <array>
#include <bit>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <numeric>
#include <utility>
#include <vector>

namespace wam::engine {
namespace {

constexpr std::size_t kFewestForRadix = 24;
constexpr int kMostDigitBits = 10;

// By a set of bits, with no branch on them.
void sort_different(std::span<Code> codes) {
  std::array<std::uint64_t, kCodeCount / 64> words{};
  std::uint64_t used = 0;
  for (const Code code : codes) {
    words[code / 64] |= std::uint64_t{1} << code % 64;
    used |= std::uint64_t{1} << code / 64;
  }
  for (Code& code : codes) {
    const int word = std::countr_zero(used);
    code = static_cast<Code>(64 * word + std::countr_zero(words[word]));
    words[word] &= words[word] - 1;
    used &= used - static_cast<std::uint64_t>(words[word] == 0);
  }
}

// `starts` has the first place for each digit.
void scatter(std::span<const SortKey> keys, auto digit_of, std::uint32_t* starts, SortKey* to) {
  for (const SortKey key : keys) {
    to[starts[digit_of(key)]++] = key;
  }
}

// Copies `keys` to `to`. False if it gave up sorting them on the way, since they were far from it.
bool insert_in_order(std::span<const SortKey> keys, SortKey* to) {
  std::ptrdiff_t moves_left = 4 * std::ssize(keys);
  SortKey greatest = 0;
  for (std::size_t i = 0; i < keys.size(); ++i) {
    const SortKey key = keys[i];
    std::size_t place = i;
    if (key < greatest) [[unlikely]] {
      for (; place > 0 && key < to[place - 1] && --moves_left > 0; --place) {
        to[place] = to[place - 1];
      }
    }
    to[place] = key;
    greatest = std::max(greatest, key);
  }
  return moves_left > 0;
}

bool radix_sort(std::span<SortKey> keys) {
  thread_local std::vector<SortKey> memory;
  thread_local std::array<std::uint32_t, kCodeCount> by_code;  // All zero between calls.
  memory.resize(std::max(memory.size(), keys.size()));
  const std::span<SortKey> spare(memory.data(), keys.size());

  std::array<Code, kCodeCount + 1> codes;
  std::size_t code_count = 0;
  std::uint32_t first_ns = UINT32_MAX;
  std::uint32_t last_ns = 0;
  for (const SortKey key : keys) {
    first_ns = std::min(first_ns, ns_of(key));
    last_ns = std::max(last_ns, ns_of(key));
    codes[code_count] = code_of(key);
    code_count += static_cast<std::size_t>(by_code[code_of(key)]++ == 0);
  }
  sort_different(std::span(codes).first(code_count));
  for (std::uint32_t start = 0; const Code code : std::span(codes).first(code_count)) {
    start += std::exchange(by_code[code], start);
  }

  const int bits = std::min(static_cast<int>(std::bit_width(keys.size())) - 1, kMostDigitBits);
  const int low_at = std::max(static_cast<int>(std::bit_width(last_ns - first_ns)) - 2 * bits, 0);
  const std::uint32_t digits = 1U << bits;
  const auto low_of = [=](SortKey key) { return (ns_of(key) - first_ns) >> low_at & (digits - 1); };
  const auto high_of = [=](SortKey key) { return (ns_of(key) - first_ns) >> (low_at + bits); };
  std::array<std::uint32_t, 1 << kMostDigitBits> by_low;
  std::array<std::uint32_t, 1 << kMostDigitBits> by_high;
  std::fill_n(by_low.begin(), digits, 0);
  std::fill_n(by_high.begin(), digits, 0);
  for (const SortKey key : keys) {
    ++by_low[low_of(key)];
    ++by_high[high_of(key)];
  }
  for (std::uint32_t digit = 0, low = 0, high = 0; digit < digits; ++digit) {
    low += std::exchange(by_low[digit], low);
    high += std::exchange(by_high[digit], high);
  }

  scatter(keys, low_of, by_low.data(), spare.data());
  scatter(spare, high_of, by_high.data(), keys.data());
  scatter(
      keys, [](SortKey key) { return code_of(key); }, by_code.data(), spare.data());
  for (const Code code : std::span(codes).first(code_count)) {
    by_code[code] = 0;
  }
  return insert_in_order(spare, keys.data());
}

}  // namespace

void sort_keys(std::span<SortKey> keys) {
  if (keys.size() < kFewestForRadix || !radix_sort(keys)) {
    boost::sort::pdqsort_branchless(keys.begin(), keys.end());
  }
}

}  // namespace wam::engine
