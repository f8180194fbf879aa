#include "engine/calibration/clocks/acquisition.h"

#include <gtest/gtest.h>
#include <vector>

namespace wam::engine {
namespace {

// Newest first, as acquire() gives them.
std::vector<TimePair> sent_at(const std::vector<Duration>& times) {
  std::vector<TimePair> pairs;
  pairs.reserve(times.size());
  for (const Duration time : times) {
    pairs.push_back({StationTime{} + time, CellTime{} + time});
  }
  return pairs;
}

TEST(Acquisition, ALongGapDoesNotMakeAPeriodicBeaconLookIrregular) {
  EXPECT_TRUE(is_periodic(sent_at({2000ms, 1800ms, 400ms, 200ms})));
  EXPECT_TRUE(is_periodic(sent_at({2600ms, 1200ms, 200ms})));
}

TEST(Acquisition, RandomGapsAreNotPeriodic) {
  EXPECT_FALSE(is_periodic(sent_at({2'013'377us, 1'800'912us, 400'151us})));
}

}  // namespace
}  // namespace wam::engine
