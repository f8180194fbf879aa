#include "engine/mode_ac/degarbling/gated.h"

#include <gtest/gtest.h>
#include <algorithm>

namespace wam::engine {
namespace {

// Clusters a few metres wide and thousands of kilometres apart, with many ties.
TEST(Gated, SortsAsAStableSortWouldAtEverySize) {
  std::vector<Gated> all;
  for (std::uint16_t row = 0; row < 300; ++row) {
    std::vector<Gated> sorted = all;
    sort_by_send_time(sorted);
    std::vector<Gated> expected = all;
    std::ranges::stable_sort(expected, {}, &Gated::sent_m);
    ASSERT_TRUE(std::ranges::equal(sorted, expected, {}, &Gated::place, &Gated::place)) << row;
    all.push_back({(row * 7 % 11 - 5) * 3e6 + row * 5 % 13 * 0.7, row});
  }
}

}  // namespace
}  // namespace wam::engine
