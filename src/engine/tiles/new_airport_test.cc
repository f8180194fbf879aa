#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {
namespace {

// Of one aircraft, near an airport that is in the description from `added` on.
std::vector<Report> reports_if(Duration added) {
  using test_sky::place;
  Sky sky({place(110, -30, 20), place(185, -42, 310), place(198, 25, 90), place(115, 41, 700),
           place(154, -3, 150), place(132, -55, 220)});
  sky.adjust = [&](Context::Parts& parts) {
    if (parts.tick.time >= kStart + added) {
      Network network = Context(parts).network();
      network.airports.push_back({"New", place(155, 0, 10), 25});
      parts = ideal_parts(std::make_shared<const Sites>(std::make_shared<const Network>(network)),
                          parts.tick);
    }
  };
  const OldAircraft aircraft = straight({145, 5, 3000}, {0.06, 0, 0});
  interrogate(sky, {&aircraft, 1}, 100ms, 30s);
  std::vector<Report> reports = publish(sky, 30s).reports;
  EXPECT_TRUE(reports.at(0).time < kStart + 15s && reports.back().time > kStart + 25s);
  return reports;
}

std::size_t track_numbers(Duration added) {
  std::set<decltype(Report::track)> numbers;
  for (const Report& report : reports_if(added)) {
    numbers.insert(report.track);
  }
  return numbers.size();
}

TEST(NewAirport, TheModeAcTracksAroundItKeepTheirNumbers) {
  ASSERT_EQ(track_numbers(0s), 1U);
  EXPECT_EQ(track_numbers(15s), 1U);
}

std::int64_t longest_gap_ms(Duration added) {
  const std::vector<Report> reports = reports_if(added);
  Duration longest{};
  for (std::size_t i = 1; i < reports.size(); ++i) {
    longest = std::max(longest, reports[i].time - reports[i - 1].time);
  }
  return to_ms(longest);
}

// journal/bugs/new-airport-ends-mode-ac-tracks.md
TEST(KnownBug, AddingAnAirportLeavesAGapInTheModeAcTracksAroundIt) {
  ASSERT_LE(longest_gap_ms(0s), 1500);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(longest_gap_ms(15s), 1500), "longest_gap_ms");
}

}  // namespace
}  // namespace wam::engine::test_flights
