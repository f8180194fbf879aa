#include "engine/cadence.h"

#include <gtest/gtest.h>

namespace wam::engine {
namespace {

constexpr WallTime kStart{1'800'000'000'000'000'000};

TEST(Cadence, ALateReportDoesNotMoveTheNextSlot) {
  Cadence cadence(0);
  EXPECT_TRUE(cadence.due(kStart + 700ms, Airspace::kEnRoute));
  cadence.reported(kStart + 700ms);
  EXPECT_EQ(cadence.next_due(Airspace::kTerminal), kStart + 1s);
  EXPECT_EQ(cadence.next_due(Airspace::kEnRoute), kStart + 5s);
}

TEST(Cadence, ReportsEitherSideOfASlotsEdgeKeepTheirDistance) {
  Cadence cadence(0);
  cadence.reported(kStart + 999ms);
  EXPECT_EQ(cadence.next_due(Airspace::kTerminal), kStart + 1015ms);
}

TEST(Cadence, EveryLongSlotBeginsWithAShortOne) {
  for (std::uint32_t key = 0; key < 100; ++key) {
    Cadence cadence(key);
    cadence.reported(kStart + 100ms);
    const Duration apart =
        cadence.next_due(Airspace::kEnRoute) - cadence.next_due(Airspace::kTerminal);
    EXPECT_EQ(apart % 1s, 0s);
  }
}

}  // namespace
}  // namespace wam::engine
