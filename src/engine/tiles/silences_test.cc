// How long an aircraft that answers only Mode A/C waits, because of a Mode S target.
#include <gtest/gtest.h>

#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {
namespace {

constexpr Duration kModeSFailsAt = 20s;

bool is_mode_ac(const Report& report) { return report.target.kind == TargetKind::kModeAc; }

double first_mode_ac_s(const std::vector<Report>& reports) {
  const auto first = std::ranges::find_if(reports, is_mode_ac);
  return first != reports.end() ? to_seconds(first->time - kStart) : 1e9;
}

Sky calm_sky() {
  Sky sky;
  sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
  return sky;
}

// So many stations go on hearing its Mode S.
Published after_mode_s_fails(StationId hearers) {
  const OldAircraft aircraft = straight({-2, 1, 2000}, {0.07, 0, 0}, 02451);
  Sky sky = calm_sky();
  sky.fly(aircraft.flight, 0s, 40s);
  std::erase_if(sky.receptions, [&](const Reception& one) {
    return one.station > hearers && one.delivered > kStart + kModeSFailsAt;
  });
  interrogate(sky, {&aircraft, 1}, 100ms, 40s);
  return publish(sky, 40s);
}

TEST(Silences, AnAircraftWhoseModeSFailsIsSoonShownByItsModeAc) {
  const Published published = after_mode_s_fails(0);
  EXPECT_GT(first_mode_ac_s(published.reports), to_seconds(kModeSFailsAt));
  EXPECT_LT(first_mode_ac_s(published.reports), to_seconds(kModeSFailsAt + 10s));
  ASSERT_EQ(published.ended.size(), 1U);
  EXPECT_EQ(published.ended[0].target.kind, TargetKind::kModeS);
}

TEST(Silences, OneWhoseAddressAStationStillHearsGetsNoSecondTarget) {
  for (const StationId hearers : {1, 2, 3}) {
    const Published published = after_mode_s_fails(hearers);
    EXPECT_GE(published.reports.size(), 19U);
    EXPECT_EQ(std::ranges::count_if(published.reports, is_mode_ac), 0) << hearers;
  }
}

// One radar turns in 10 s. The Mode S aircraft is 1 km beside it, and sends no Mode A/C.
TEST(Silences, ANewcomerBesideAModeSAircraftWaitsNoLongerThanAlone) {
  const auto first_report_s = [](bool has_neighbour) {
    const OldAircraft newcomer = straight({-4, 5, 1372}, {0.07, 0, 0});
    Sky sky = calm_sky();
    sky.fly(straight({-4, 6, 1524}, {0.07, 0, 0}).flight, 0s, has_neighbour ? 60s : 0s);
    interrogate(sky, {&newcomer, 1}, 10'200ms, 60s, 10s);
    return first_mode_ac_s(publish(sky, 60s).reports);
  };
  EXPECT_LT(first_report_s(false), 31);
  EXPECT_LT(first_report_s(true), 31);
}

}  // namespace
}  // namespace wam::engine::test_flights
