#include "engine/mode_ac/grouping/mode_ac_lane.h"

#include <gtest/gtest.h>
#include <random>

#include "engine/mode_s/test_flights.h"

namespace wam::engine::test_flights {
namespace {

// Regions out of each other's range, each with eight stations and eight aircraft.
constexpr int kRegions = 125;
constexpr int kEach = 8;

Geodetic in_region(int region, double east_deg, double north_deg, double height_m) {
  const int row = region / 25;
  return {row * 7.0 + north_deg, region % 25 * 7.0 + east_deg, height_m};
}

std::shared_ptr<const Sites> continent() {
  constexpr std::array<std::array<double, 2>, kEach> kPlacesDeg{
      {{-.4, -.3}, {.35, -.4}, {.5, .25}, {-.35, .4}, {0, 0}, {.8, -.1}, {.7, .5}, {-.2, -.55}}};
  Network network;
  for (int region = 0; region < kRegions; ++region) {
    for (const auto& [east, north] : kPlacesDeg) {
      network.stations.push_back({static_cast<StationId>(network.stations.size() + 1), "",
                                  in_region(region, east, north, 100)});
    }
  }
  return std::make_shared<const Sites>(std::make_shared<const Network>(network));
}

// Every aircraft sends code 7000 once, all within 20 ms.
std::vector<Reception> one_burst(const Sites& sites, WallTime start) {
  std::vector<Reception> receptions;
  for (int aircraft = 0; aircraft < kRegions * kEach; ++aircraft) {
    const int region = aircraft % kRegions;
    const int number = aircraft / kRegions;
    const Ecef from = to_ecef(in_region(region, 0.07 * number - 0.2, 0.1, 9000));
    for (const Site& site : sites.all().subspan(std::size_t{kEach} * region, kEach)) {
      const Duration flight{std::lround(test_sky::true_flight_ns(from, site.position_ecef_m))};
      const WallTime heard = start + aircraft * 20us + flight;
      receptions.push_back({{heard.ns}, heard, site.id, -2000, mode_ac_frame(07000)});
    }
  }
  return receptions;
}

TEST(ModeAcLane, GroupsACommonCodeFromAWholeContinentInOneBurst) {
  const std::shared_ptr<const Sites> sites = continent();
  ModeAcLane lane;
  ModeAcOutput output;
  for (TickNumber second = 1; second <= 5; ++second) {
    const WallTime start = kStart + static_cast<int>(second) * 1s;
    RefusalCounts refusals;
    output = {};
    lane.step(Context(ideal_parts(sites, {second, start + 200ms})),
              LaneInput(one_burst(*sites, start)).mode_ac, output, refusals);
  }
  EXPECT_EQ(output.plots.size(), kRegions * kEach);
  EXPECT_TRUE(output.leftovers.empty());
}

// All hover over one region, and each sends code 7000 ten times a second to seven stations.
TEST(ModeAcLane, PlotsEachOfManyOnOneCodeOnceASecondAndAStrangerAmongThemAtOnce) {
  constexpr int kAircraft = 225;
  constexpr TickNumber kCountedFrom = 200;
  constexpr TickNumber kLast = 320;
  const std::shared_ptr<const Sites> sites = continent();
  std::minstd_rand random(7);
  std::vector<Ecef> aircraft;
  aircraft.reserve(kAircraft);
  for (int i = 0; i < kAircraft; ++i) {
    const int row = i / 15;
    aircraft.push_back(to_ecef(in_region(0, 0.04 * (i % 15) - 0.25, 0.035 * row - 0.25, 3000)));
  }
  const Ecef stranger = aircraft[55] + 1500 * east_north_up(aircraft[55]).row(0).transpose();

  ModeAcLane lane;
  ModeAcOutput output;
  for (TickNumber tick = 1; tick <= kLast + 4; ++tick) {
    const WallTime start = kStart + static_cast<int>(tick) * kTickLength;
    std::vector<Reception> receptions;
    const auto send = [&](const Ecef& from) {
      const WallTime sent = start + Duration{random() % 20'000'000};
      for (const Site& site : sites->all().first(7)) {
        const WallTime heard =
            sent + Duration{std::lround(test_sky::true_flight_ns(from, site.position_ecef_m))};
        receptions.push_back({{heard.ns}, heard, site.id, -2000, mode_ac_frame(07000)});
      }
    };
    for (std::size_t i = tick % 4; i < aircraft.size() && tick < kLast; i += 4) {
      send(aircraft[i]);
    }
    if (tick == kLast - 20) {
      send(stranger);
    }
    RefusalCounts refusals;
    lane.step(Context(ideal_parts(sites, {tick, start + kTickLength})),
              LaneInput(receptions).mode_ac, output, refusals);
  }
  std::erase_if(output.plots,
                [&](const Plot& plot) { return plot.time < kStart + kCountedFrom * kTickLength; });
  EXPECT_EQ(output.plots.size(), 3 * kAircraft + 1);
  const auto is_strangers = [&](const Plot& plot) {
    return test_sky::horizontal_m(plot.position(), stranger) < 40;
  };
  EXPECT_EQ(std::ranges::count_if(output.plots, is_strangers), 1);
}

TEST(ModeAcLane, HandsOverAllLeftoversOfAPooledStationAndASampleOfAnother) {
  constexpr int kEachHears = 3100;
  const std::shared_ptr<const Sites> sites = continent();
  std::vector<Reception> receptions;
  for (int i = 0; i < 2 * kEachHears; ++i) {
    const WallTime heard = kStart + i * 20us;
    const auto station = static_cast<StationId>(1 + i % 2);
    receptions.push_back({{heard.ns}, heard, station, -2000, mode_ac_frame(i % kCodeCount)});
  }
  Context::Parts parts = ideal_parts(sites, {1, kStart + 300ms, Shedding::kSurplus});
  std::vector<std::uint8_t> pooled(sites->size());
  pooled.front() = 1;
  parts.pooled = std::make_shared<const std::vector<std::uint8_t>>(pooled);
  ModeAcOutput output;
  RefusalCounts refusals;
  ModeAcLane().step(Context(parts), LaneInput(receptions).mode_ac, output, refusals);

  std::array<int, 2> stood_for{};
  for (const Leftover& leftover : output.leftovers) {
    stood_for.at(leftover.station) += leftover.stands_for;
  }
  EXPECT_EQ(std::ranges::count(output.leftovers, 0, &Leftover::station), kEachHears);
  EXPECT_LT(std::ranges::count(output.leftovers, 1, &Leftover::station), kEachHears / 20);
  EXPECT_EQ(stood_for[0], kEachHears);
  EXPECT_NEAR(stood_for[1], kEachHears, 0.2 * kEachHears);
}

}  // namespace
}  // namespace wam::engine::test_flights
