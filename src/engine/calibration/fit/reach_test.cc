// Whatever may go into a report tests its site, and what the fit finds reaches every station that
// it touches: across a region's border, over a slow link, and through a quiet night.
#include <gmock/gmock.h>

#include <numbers>

#include "engine/calibration/test_network.h"

namespace wam::engine {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr double kDegreesPerMetre = 1 / 110'574.0;  // At the equator.
constexpr std::size_t kOfAnAirport = 6;
constexpr std::size_t kEastern = 5;  // 30 km east of its airport. The next are 9 km east.
constexpr int kAirportsOfTwoRegions = 17;

// A row of airports, 240 km apart. Each has a beacon, a station, and five more in a ring. The first
// is in the middle, and the border of two regions would run 20 km east of it.
GridNetwork airports(int count, std::uint64_t seed = 1) {
  GridNetwork grid({.columns = static_cast<int>(kOfAnAirport) * count, .rows = 1, .seed = seed});
  for (std::size_t airport = 0; airport < static_cast<std::size_t>(count); ++airport) {
    const double steps = std::ceil(static_cast<double>(airport) / 2);
    const double middle = airport == 0 ? 0 : 0.53 + (airport % 2 == 0 ? 6 : -6) * steps;
    for (std::size_t i = 0; i < kOfAnAirport; ++i) {
      const double turn = 0.4 * std::numbers::pi * static_cast<double>(i);
      const double radius = i == 0 ? 0 : 0.75;
      const std::size_t index = kOfAnAirport * airport + i;
      grid.described.stations[index].position = grid.stations[index].position =
          GridNetwork::place(middle + radius * std::cos(turn), radius * std::sin(turn),
                             grid.stations[index].position.height_m);
    }
    grid.beacons.push_back({GridNetwork::place(middle + 0.1, 0.08, 400)});
    grid.described.beacons.push_back({static_cast<Address>(GridNetwork::kFirstBeacon + airport), "",
                                      grid.beacons.back().position});
  }
  return grid;
}

std::vector<GridFlight> circling_over(double column, Address count) {
  std::vector<GridFlight> flights;
  for (Address address = 1; address <= count; ++address) {
    flights.push_back({address, [=](double seconds) {
                         const double turn = 2.4 * address + seconds / 150;
                         const double radius = 0.2 + 0.1 * address;
                         return GridNetwork::place(column + radius * std::cos(turn),
                                                   radius * std::sin(turn), 1200.0 * (address + 1));
                       }});
  }
  return flights;
}

double worst_at_the_first_airport_ns(const GridNetwork& grid) {
  double worst_ns = 0;
  for (std::size_t index = 0; index < kOfAnAirport; ++index) {
    EXPECT_TRUE(grid.usable(index)) << index;
    worst_ns = std::max(worst_ns, grid.disagreement_ns(0, index));
  }
  return worst_ns;
}

TEST(RegionBorder, AMisplacedBeaconIsMadeUpForOnBothSides) {
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    GridNetwork grid = airports(kAirportsOfTwoRegions, seed);
    grid.described.beacons[0].position.lon_deg += 300 * kDegreesPerMetre;
    grid.flights = circling_over(0, 8);
    grid.run(15s);
    for (int look = 0; look < 20; ++look) {
      grid.run(500ms);
      ASSERT_LT(worst_at_the_first_airport_ns(grid), 100) << seed << " " << look;
    }
  }
}

TEST(RegionBorder, AMisplacedStationIsNamedThoughAllItsNeighboursAreBeyondIt) {
  GridNetwork grid = airports(kAirportsOfTwoRegions);
  grid.described.stations[kEastern].position.lat_deg -= 1000 * kDegreesPerMetre;
  grid.flights = circling_over(0, 8);
  grid.run(25s);
  ASSERT_THAT(grid.named(), ElementsAre(kEastern));
  EXPECT_NEAR(grid.health(kEastern).survey_error->north_m, 1000, 30);
}

TEST(RegionBorder, AMisplacedBeaconIsNamedThoughAllItsHearersAreBeyondIt) {
  GridNetwork grid = airports(kAirportsOfTwoRegions);
  grid.described.stations[kEastern].position = grid.stations[kEastern].position =
      GridNetwork::place(0.4, 0, 200);
  grid.described.beacons[0].position = grid.beacons[0].position = GridNetwork::place(0.7, 0.1, 400);
  grid.described.beacons[0].position.lat_deg += 500 * kDegreesPerMetre;
  grid.flights = circling_over(0, 8);
  grid.run(25s);
  EXPECT_EQ(grid.context->health().beacons[0].verdict, BeaconVerdict::kMisplaced);
}

TEST(SlowLinks, AStationIsTestedOnAnyLinkThatReportsWaitFor) {
  for (const Duration delay : {350ms, 900ms}) {
    GridNetwork grid = airports(1);
    grid.stations[kEastern].link_delay = delay;
    grid.described.stations[kEastern].position.lat_deg -= 1000 * kDegreesPerMetre;
    grid.flights = circling_over(0, 8);
    grid.run(40s);
    EXPECT_FALSE(grid.context->clocks().is_untested(kEastern));
    EXPECT_THAT(grid.named(), ElementsAre(kEastern));
  }
}

TEST(SlowLinks, SoIsAWholeAirportAmongPromptOnes) {
  GridNetwork grid = airports(3);
  for (std::size_t index = 0; index < kOfAnAirport; ++index) {
    grid.stations[index].link_delay = 350ms + 100ms * static_cast<int>(index);
  }
  grid.described.beacons[0].position.lon_deg += 300 * kDegreesPerMetre;
  grid.flights = circling_over(0, 8);
  grid.run(20s);
  EXPECT_EQ(grid.context->health().beacons[0].verdict, BeaconVerdict::kMisplaced);
  EXPECT_THAT(grid.named(), IsEmpty());
  EXPECT_LT(worst_at_the_first_airport_ns(grid), 100);
}

TEST(QuietAirport, ItsMisplacedStationStaysCorrectedWhileAnotherAirportHasTraffic) {
  GridNetwork grid = airports(2);
  grid.described.stations[kEastern].position.lat_deg -= 1000 * kDegreesPerMetre;
  grid.flights = circling_over(0, 8);
  grid.run(30s);
  ASSERT_THAT(grid.named(), ElementsAre(kEastern));
  grid.flights.clear();
  grid.run(30min);
  grid.flights = circling_over(-5.47, 8);
  grid.run(5min);
  EXPECT_THAT(grid.named(), ElementsAre(kEastern));
}

}  // namespace
}  // namespace wam::engine
