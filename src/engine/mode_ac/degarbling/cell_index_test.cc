#include "engine/mode_ac/degarbling/cell_index.h"

#include <gtest/gtest.h>
#include <random>
#include <vector>

namespace wam::engine {
namespace {

// Volleys with ties, far apart, in lists of every short length. Times of two seconds in nanoseconds
// are too fine for a float.
TEST(CellIndex, FindsWhatABinarySearchWould) {
  std::mt19937 random(5);
  std::vector<std::int32_t> values;
  std::vector<CellIndex::List> lists;
  CellIndex index;
  for (std::uint32_t length = 1; length < 80; ++length) {
    const auto first = static_cast<std::uint32_t>(values.size());
    for (std::int32_t value = 0; values.size() < first + length;) {
      value += static_cast<std::int32_t>(random() % 7 == 0 ? random() % 25'000'000 : random() % 40);
      values.push_back(value);
    }
    values.push_back(INT32_MAX);
    lists.push_back(index.add(values.data(), first, first + length));
  }
  for (const CellIndex::List& list : lists) {
    for (std::uint32_t place = list.first; place < list.end; ++place) {
      for (const std::int32_t off : {-1'000'000, -1, 0, 1, 1'000'000}) {
        const std::int32_t bound = values[place] + off;
        ASSERT_EQ(index.first_from(values.data(), list, bound),
                  std::lower_bound(&values[list.first], &values[list.end], bound) - values.data());
      }
    }
  }
}

}  // namespace
}  // namespace wam::engine
