#include "engine/tiles/stamp_turns.h"

#include <gtest/gtest.h>

namespace wam::engine {
namespace {

Plot heard_from(StationIndex first) {
  Plot plot{.trust = Trust::kCertain};
  for (StationIndex station = first; station < first + 5; ++station) {
    plot.hearings.push_back({station});
  }
  return plot;
}

TEST(StampTurns, AFewPlotsAreTakenEachSecondAndAnyThatBringsANewStation) {
  StampTurns turns;
  for (const WallTime now : {WallTime{} + 1s, WallTime{} + 2s}) {
    turns.begin_tick(now, 100);
    int taken = 0;
    for (int i = 0; i < 500; ++i) {
      taken += static_cast<int>(turns.take(heard_from(60)));
    }
    EXPECT_EQ(taken, 16);
    EXPECT_TRUE(turns.take(heard_from(61)));
    EXPECT_FALSE(turns.take(heard_from(61)));
  }
}

}  // namespace
}  // namespace wam::engine
