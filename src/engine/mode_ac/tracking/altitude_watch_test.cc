#include <gtest/gtest.h>

#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {
namespace {

// `claimed_m` gives its altitude, by the second.
std::vector<Report> reports_of(const Flight& flight,
                               const std::function<double(double)>& claimed_m) {
  constexpr Duration kLength = 90s;
  Sky sky;
  sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
  for (Duration pass = 100ms; pass < kLength; pass += 1300ms) {
    const auto feet = static_cast<std::int32_t>(claimed_m(to_seconds(pass)) / kMetresPerFoot);
    for (int pulse = 0; pulse < 4; ++pulse) {
      const WallTime sent = kStart + pass + pulse * 4ms;
      sky.send(mode_ac_frame(pulse % 2 == 0 ? 04321 : gillham_code(feet).value()), flight.at(sent),
               sent);
    }
  }
  const Published all = publish(sky, kLength);
  EXPECT_GE(all.reports.size(), 50U);
  return all.drafts;
}

std::ptrdiff_t wrong_heights(const std::vector<Report>& reports, const Flight& flight) {
  return std::ranges::count_if(reports, [&](const Report& report) {
    return report.height_dm &&
           std::abs(*report.height_dm / 10.0 - vertical_at(flight.at(report.time)).height_m) > 150;
  });
}

TEST(AltitudeWatch, AnAltitudeThatLeapsGivesNoHeightUntilItLeapsBack) {
  const Flight flight = straight({-3, 18, 400}, {0.06, 0, 0}).flight;
  const std::vector<Report> reports =
      reports_of(flight, [](double s) { return s > 20 && s < 60 ? 850 : 400; });
  EXPECT_EQ(wrong_heights(reports, flight), 0);
  ASSERT_GE(reports.size(), 50U);
  EXPECT_TRUE(reports.back().height_dm);
}

TEST(AltitudeWatch, AnAltitudeThatIsStuckGivesNoHeightOnceTheTimingLeavesIt) {
  const Flight flight{.path = [](double s) {
    return Eigen::Vector3d{0.1 * s - 5, 18, 2500 + 8 * std::max(s - 30, 0.0)};
  }};
  const std::vector<Report> reports = reports_of(flight, [](double /*s*/) { return 2500; });
  ASSERT_GE(reports.size(), 50U);
  EXPECT_LE(wrong_heights(reports, flight), 3);
}

TEST(AltitudeWatch, AFastClimbIsNoLeap) {
  const auto height_m = [](double s) { return 400 + 22 * std::clamp(s - 20, 0.0, 20.0); };
  const Flight flight{.path = [&](double s) {
    return Eigen::Vector3d{0.1 * s - 5, 18, height_m(s)};
  }};
  EXPECT_TRUE(reports_of(flight, height_m).back().height_dm);
}

TEST(AltitudeWatch, AModeAcAircraftInASteepDiveUnderOneRadarIsKept) {
  const OldAircraft diving{{.path = [](double s) {
    const double pull_s = std::clamp(s - 20, 0.0, 15.0);
    return Eigen::Vector3d{0.15 * s - 4, 3, 11'000 - 10 * pull_s * (s - 20 - pull_s / 2)};
  }}};
  Sky sky;
  interrogate(sky, {&diving, 1}, 100ms, 60s, 4200ms);
  const std::vector<Report> reports = publish(sky, 60s).reports;
  ASSERT_FALSE(reports.empty());
  const auto in_dive =
      std::ranges::count_if(reports, [](const Report& one) { return one.time > kStart + 24s; });
  EXPECT_GE(in_dive, 7);
  EXPECT_EQ(wrong_heights(reports, diving.flight), 0);
  for (const Report& report : reports) {
    const double true_ft = vertical_at(diving.flight.at(report.time)).height_m / kMetresPerFoot;
    EXPECT_NEAR(report.pressure_alt_ft.value_or(std::lround(true_ft)), true_ft, 200);
    EXPECT_LT(error_m(report, diving.flight), 150);
  }
}

}  // namespace
}  // namespace wam::engine::test_flights
