#include "sim/scoring/intervals.h"

#include <gmock/gmock.h>

namespace wam::sim {
namespace {

// Of an aircraft near an airport, each of whose replies is reported.
std::vector<int> reports_in_each_slot(const std::vector<Duration>& replies) {
  TrueFlight flight;
  std::vector<Sighting> sightings;
  for (const Duration sent : replies) {
    flight.samples.push_back({.time = WallTime{} + sent, .heard_by = 5});
    sightings.push_back({WallTime{} + sent, true});
  }
  const std::vector<Zone> zones(replies.size(), {.terminal = true});
  const std::vector<Interval> intervals = due_intervals(
      flight, zones, sightings, {WallTime{}, WallTime{} + 1min}, Ties::kToFewestRepeats);
  std::vector<int> counts(intervals.size());
  std::ranges::transform(intervals, counts.begin(), &Interval::reports);
  return counts;
}

// Mode A/C replies come only as radars sweep by, so many grids miss none of them.
TEST(DueIntervals, SparseReportsOneToASlotAreNotTakenForChatter) {
  EXPECT_THAT(reports_in_each_slot({10'200ms, 10'800ms, 13'600ms, 13'750ms, 16'100ms}),
              testing::ElementsAre(1, 1, 1, 1, 1));  // Its slots begin at 700 ms.
}

TEST(DueIntervals, SparseReportsThatNoGridPartsAreChatter) {
  EXPECT_THAT(reports_in_each_slot({10'200ms, 10'300ms, 13'600ms, 13'750ms, 16'900ms, 16'950ms}),
              testing::UnorderedElementsAre(1, 1, 2, 2));
}

}  // namespace
}  // namespace wam::sim
