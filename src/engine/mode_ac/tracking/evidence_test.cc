#include "engine/mode_ac/tracking/evidence.h"

#include <gtest/gtest.h>

namespace wam::engine {
namespace {

// One pass a second, as under several radars.
Evidence after(int passes, double odds, std::size_t stations) {
  Evidence evidence;
  WallTime now{1'800'000'000'000'000'000};
  for (int pass = 0; pass < passes; ++pass, now = now + 1s) {
    evidence.on_reply(now, odds, stations);
  }
  return evidence;
}

TEST(Evidence, PassesThatChanceGivesNeverAddUpToAnAircraft) {
  const Evidence evidence = after(20, 1e4, 6);
  EXPECT_FALSE(evidence.convinces(true));
  EXPECT_FALSE(evidence.holds());
}

TEST(Evidence, OnePassOfFewStationsIsNotEnoughAtAnyOdds) {
  EXPECT_FALSE(after(1, 1e30, 6).convinces(true));
  EXPECT_TRUE(after(3, 1e30, 6).convinces(true));
}

TEST(Evidence, UnderOneCodeItTakesBroadPasses) {
  EXPECT_FALSE(after(10, 1e30, 5).convinces(false));
  EXPECT_TRUE(after(10, 1e30, 6).convinces(false));
}

}  // namespace
}  // namespace wam::engine
