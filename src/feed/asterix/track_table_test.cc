#include "feed/asterix/track_table.h"

#include <gtest/gtest.h>

namespace wam::feed::asterix {
namespace {

TEST(TrackTable, ANumberThatWasPassedOnIsKeptThoughNoEndCame) {
  TrackTable table;
  ASSERT_NE(table.start({.id = 1}, 7, 0), nullptr);
  const TrackTable::Track* next = table.start({.id = 2}, 7, 2min / kStep);
  ASSERT_NE(next, nullptr);
  EXPECT_EQ(next->number, 7);
  EXPECT_EQ(table.live({.id = 1}), nullptr);
}

}  // namespace
}  // namespace wam::feed::asterix
