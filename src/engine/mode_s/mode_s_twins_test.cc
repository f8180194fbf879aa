// Two senders on one address: flights through a whole lane.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <set>

#include "engine/mode_s/test_scripts.h"

namespace wam::engine::test_flights::scripts {
namespace {

// Of two aircraft on one address, 2,000 ft apart. The upper is `ahead_km` of the lower.
std::vector<Report> reports_of_twins(const std::function<double(double)>& ahead_km,
                                     Duration emergency_from = 1h, bool share_a_squawk = false) {
  const Flight upper{.path = [&](double s) {
    return Eigen::Vector3d{0.06 * s - 2 + ahead_km(s), 2, 3610};
  }};
  const std::array flights{at_height(3000), upper};
  const std::array squawks{kSquawk1200, share_a_squawk ? kSquawk1200 : kSquawk2000};
  Sky sky;
  sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
  int number = 0;
  for (Duration time = 0s; time < 60s; time += 85ms, ++number) {
    const Flight& flight = flights.at(number % 2);
    sky.send(number % 4 < 2 ? altitude_reply(kAddress, flight.path(0).z())
                            : identity_reply(number % 2 == 1 && time > emergency_from
                                                 ? kSquawk7700
                                                 : squawks.at(number % 2)),
             flight.at(kStart + time), kStart + time);
  }
  return sky.run(60s).mode_s.reports;
}

TEST(ModeSClaims, TwoOnOneAddressThatAreFirstHeardOneAboveTheOtherAreTwoTargets) {
  std::map<Target, int> with_codes;
  for (const Report& report : reports_of_twins([](double /*s*/) { return 0.1; })) {
    if (report.squawk && report.pressure_alt_ft) {
      EXPECT_EQ(report.squawk, report.pressure_alt_ft > 11'000 ? 02000 : 01200);
      ++with_codes[report.target];
    }
  }
  ASSERT_EQ(with_codes.size(), 2U);
  EXPECT_GE(std::min(with_codes.begin()->second, with_codes.rbegin()->second), 50);
}

TEST(ModeSClaims, ASquawkThatGoesToAndFroIsNull) {
  for (const std::uint32_t status : {0U, kAlertStatus}) {
    const Flown flown(at_height(3000), [=](double s, int number) {
      return identity_reply(s < 15 && number % 2 == 0 ? kSquawk1200 : kSquawk2000, status);
    });
    for (const Report& report : flown.between(1s, 15s)) {
      EXPECT_FALSE(report.squawk || report.former_squawk);
    }
    EXPECT_EQ(flown.reports.back().squawk, 02000);
  }
}

TEST(ModeSClaims, TwoThatAlsoShareASquawkKeepTheirLevelsAsOnePassesOverTheOther) {
  std::map<Target, std::int32_t> levels_ft;
  int emergencies = 0;
  for (const Report& report :
       reports_of_twins([](double s) { return 0.02 * (s - 30); }, 36s, true)) {
    if (report.pressure_alt_ft) {
      const auto level = levels_ft.try_emplace(report.target, *report.pressure_alt_ft).first;
      EXPECT_EQ(report.pressure_alt_ft, level->second);
      EXPECT_TRUE(level->second > 11'000 || error_m(report, at_height(3000)) < 25);
    }
    if (report.squawk == 07700) {
      EXPECT_GT(levels_ft[report.target], 11'000);
      ++emergencies;
    }
  }
  EXPECT_EQ(levels_ft.size(), 2U);
  EXPECT_GE(emergencies, 22);
}

TEST(ModeSClaims, AnEmergencyOfOneOfTwoThatFlyStackedIsShownOnThatOne) {
  int shown = 0;
  for (const Report& report :
       reports_of_twins([](double s) { return 4e-3 * std::pow(std::min(s, 30.0) - 30, 2); }, 40s)) {
    if (report.squawk == 07700) {
      EXPECT_GT(report.pressure_alt_ft, 11'000);
      ++shown;
    }
  }
  EXPECT_GE(shown, 16);
}

TEST(ModeSClaims, TwoOnOneAddressKeepTheirCodesAsOnePassesOverTheOther) {
  std::map<Target, Report> first;
  int count = 0;
  for (const Report& report :
       reports_of_twins([](double s) { return 1e-4 * std::pow(s - 30, 3); })) {
    if (report.squawk && report.pressure_alt_ft) {
      const Report& own = first.try_emplace(report.target, report).first->second;
      EXPECT_EQ(report.squawk, own.squawk);
      EXPECT_EQ(report.pressure_alt_ft, own.pressure_alt_ft);
      ++count;
    }
  }
  EXPECT_EQ(first.size(), 2U);
  EXPECT_GT(count, 100);
}

TEST(ModeSClaims, AnAnonymousAddressIsNotTheIcaoAircraftWithTheSameBits) {
  Sky sky;
  const Flight vehicle{.path = [](double /*s*/) { return Eigen::Vector3d{-4, 6, 3000}; }};
  sky.fly({}, 0s, 20s);
  for (Duration time = 2s; time < 20s; time += 170ms) {
    sky.send(callsign_squitter("FOLLOWME", 18 << 3 | 1), vehicle.at(kStart + time), kStart + time);
  }
  std::array<int, 2> counts{};
  for (const Report& report : sky.run(20s).mode_s.reports) {
    const bool is_vehicle = error_m(report, vehicle) < 150;
    ++counts.at(is_vehicle ? 1 : 0);
    EXPECT_EQ(report.address_type, is_vehicle ? AddressType::kNonIcao : AddressType::kIcao);
    EXPECT_EQ(report.callsign, is_vehicle ? "FOLLOWME" : "");
    EXPECT_FALSE(report.shared_address);
  }
  EXPECT_GE(std::ranges::min(counts), 16);
}

// That is near its mirror image under the stations.
TEST(ModeSClaims, ALowAircraftWhoseEncoderFailsToItsLowestReadingStaysOneTarget) {
  std::vector<Geodetic> stations{test_sky::place(0, 0, 150)};
  for (int i = 0; i < 9; ++i) {
    stations.push_back(
        test_sky::place(15 * std::cos(0.7 * i), 15 * std::sin(0.7 * i), 100 + 20 * (i * 4 % 9)));
  }
  for (const double height_m : {500, 700}) {
    const Flight flight = at_height(height_m);
    Sky sky(stations);
    sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
    int number = 0;
    for (Duration time = 0s; time < 40s; time += 170ms, ++number) {
      const double sent_m = time > 15s && time < 30s ? -1000 * kMetresPerFoot : height_m;
      sky.send(number % 3 == 0 ? all_call(kAddress) : altitude_reply(kAddress, sent_m),
               flight.at(kStart + time), kStart + time);
    }
    const std::vector<Report> reports = sky.run(40s).mode_s.reports;
    EXPECT_GE(reports.size(), 30U);
    EXPECT_EQ(std::ranges::count(reports, true, &Report::shared_address), 0) << height_m;
  }
}

// journal/bugs/mirror-image-makes-a-twin.md
TEST(KnownBug, ATwinThatFliesUnderStationsOnMountainsIsNotToldApart) {
  const auto targets_over = [](double ground_m) {
    std::vector<Geodetic> stations{test_sky::place(0, 0, ground_m + 50)};
    for (int i = 0; i < 9; ++i) {
      stations.push_back(test_sky::place(8 * std::cos(0.7 * i), 8 * std::sin(0.7 * i),
                                         ground_m + 20 * (i * 4 % 9)));
    }
    Sky sky(stations);
    sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
    sky.fly(at_height(4000), 0s, 40s);
    sky.fly(at_height(1000), 10s, 40s);
    std::set<Target> targets;
    for (const Report& report : sky.run(40s).mode_s.reports) {
      targets.insert(report.target);
    }
    return targets.size();
  };
  EXPECT_EQ(targets_over(100), 2U);
  const std::size_t targets = targets_over(2000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(targets, 2U), "targets");
}

}  // namespace
}  // namespace wam::engine::test_flights::scripts
