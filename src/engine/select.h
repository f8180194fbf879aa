// Picks values by a test whose answers come in no order, so that a branch on it would often be
// mispredicted.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

namespace wam::engine {

// Sets `chosen` to those of `values` that pass `test`, in their order.
template <class T, class Test>
void select(std::span<const T> values, std::vector<const T*>& chosen, Test test) {
  chosen.resize(values.size());
  std::size_t count = 0;
  for (const T& value : values) {
    chosen[count] = &value;
    count += static_cast<std::size_t>(test(value));
  }
  chosen.resize(count);
}

// How many of `sorted` have a `key` under `bound`: a binary search with no such branch.
template <class List, class Key, class Projection>
[[gnu::always_inline]] inline std::uint32_t count_before(const List& sorted, Key bound,
                                                         Projection key) {
  std::size_t first = 0;
  for (std::size_t length = sorted.size() + 1; length > 1; length -= length / 2) {
    const std::size_t middle = first + length / 2;
    first = std::invoke(key, sorted[middle - 1]) < bound ? middle : first;
  }
  return static_cast<std::uint32_t>(first);
}

}  // namespace wam::engine
