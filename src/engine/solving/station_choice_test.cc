#include "engine/solving/station_choice.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <functional>
#include <ranges>

#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {
namespace {

using test_sky::place;
using testing::ElementsAre;

// Five outer sites, and then the sensors of a field 4 km wide.
std::vector<Geodetic> airfield_among_sites(int sensors) {
  std::vector<Geodetic> stations{place(-50, -20, 200), place(5, -55, 310), place(53, -10, 490),
                                 place(30, 45, 170), place(-35, 41, 580)};
  for (int i = 0; i < sensors; ++i) {
    stations.push_back(place(0.1 * (i * 17 % 41) - 2, 0.1 * (i * 7 % 31) - 1.5, 55 + i % 30));
  }
  return stations;
}

Network network_of(const std::vector<Geodetic>& places) {
  Network network;
  for (const Geodetic& position : places) {
    network.stations.push_back({static_cast<StationId>(network.stations.size() + 1), "", position});
  }
  return network;
}

TEST(StationChoice, EachSiteStandsApartAndOneSensorOfAnAirfield) {
  Network network = network_of(airfield_among_sites(40));
  for (int turn = 0; turn < 2; ++turn) {
    const std::vector<float> spacings = spacings_m(network);
    const auto sensors = std::span(spacings).subspan(5);
    EXPECT_TRUE(std::ranges::all_of(std::span(spacings).first(5), stands_apart));
    ASSERT_EQ(std::ranges::count_if(sensors, stands_apart), 1);
    // Another then takes its place.
    network.stations[5 + std::ranges::find_if(sensors, stands_apart) - sensors.begin()].enabled =
        false;
  }
}

TEST(StationChoice, DistantStationsChangeNoSpacing) {
  std::vector<Geodetic> places = airfield_among_sites(10);
  const std::vector<float> before = spacings_m(network_of(places));
  for (int i = 0; i < 100; ++i) {
    places.push_back(place(200 + 7 * i, 3 * (i % 9), 100));
  }
  EXPECT_TRUE(
      std::ranges::equal(std::span(before), spacings_m(network_of(places)) | std::views::take(15)));
}

TEST(StationChoice, ABaseIsWidenedOnlyAsFarAsItLacks) {
  const auto widened = [](std::vector<float> spacings, std::ptrdiff_t apart) {
    widen_base(spacings, 3, apart, std::identity{});
    spacings.resize(3);
    return spacings;
  };
  EXPECT_THAT(widened({1, 2e4, 2, 3, 3e4, 4e4}, 1), ElementsAre(1, 2e4, 2));
  EXPECT_THAT(widened({1, 2e4, 2, 3, 3e4, 4e4}, 2), ElementsAre(1, 2e4, 3e4));
  EXPECT_THAT(widened({1, 2e4, 2, 3, 3e4, 4e4, 5e4}, 5), ElementsAre(4e4, 2e4, 3e4));
  EXPECT_THAT(widened({1, 2, 3, 4, 3e4}, 2), ElementsAre(1, 2, 3e4));
}

std::ptrdiff_t mode_ac_reports(int sensors, const Eigen::Vector3d& start) {
  Sky sky(airfield_among_sites(sensors));
  sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
  const OldAircraft aircraft = straight(start, {0, -0.1, 0}, 04321);
  interrogate(sky, {&aircraft, 1}, 100ms, 20s);
  return std::ranges::count_if(publish(sky, 20s).reports, [&](const Report& report) {
    return error_m(report, aircraft.flight) < 150;
  });
}

// The first report may come a second later.
TEST(StationChoice, AnAirfieldsSensorsDoNotSilenceModeAc) {
  for (const double east_km : {-45, -26, -18, -4, 12, 20, 25}) {
    for (const double height_m : {600, 2500}) {
      const Eigen::Vector3d start{east_km, 9, height_m};
      const std::ptrdiff_t with_few = mode_ac_reports(3, start);
      EXPECT_GE(with_few, 4);
      for (const int sensors : {20, 60}) {
        EXPECT_GE(mode_ac_reports(sensors, start), with_few - 1)
            << sensors << " at " << start.transpose();
      }
    }
  }
}

}  // namespace
}  // namespace wam::engine::test_flights
