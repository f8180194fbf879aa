// What replies with no sender still get wrong. Each test has its file in journal/bugs/.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {
namespace {

constexpr Duration kLength = 16s;

OldAircraft abreast(double north_m) {
  return straight({-10, 4 + north_m / 1000, 3048}, {0.12, 0, 0});
}

void ask(Sky& sky, const std::vector<OldAircraft>& aircraft) {
  interrogate(sky, aircraft, 100ms, kLength);
}

TEST(KnownBug, AnAircraftBesideAnotherMissesDueReports) {
  const auto reports_of = [](const std::vector<OldAircraft>& aircraft) {
    Sky sky;
    ask(sky, aircraft);
    return publish(sky, kLength).reports.size();
  };
  const std::size_t alone = reports_of({abreast(0)});
  const std::size_t together = reports_of({abreast(0), abreast(150)});
  ASSERT_GT(together, alone);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(together, 2 * alone), "together");
}

TEST(KnownBug, AnAircraftWithNoAltitudeUnderASteepHillsideIsNotReported) {
  OldAircraft taxiing = taxiing_with_no_encoder();
  const std::size_t without = reports_under_a_hillside(taxiing, 80).size();
  taxiing.has_encoder = true;
  ASSERT_GE(reports_under_a_hillside(taxiing, 80).size(), 50U);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(without, 50U), "without");
}

}  // namespace
}  // namespace wam::engine::test_flights
