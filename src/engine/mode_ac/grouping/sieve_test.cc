// Aircraft that 36 stations hear.
#include "engine/mode_ac/grouping/sieve.h"

#include <gtest/gtest.h>

#include "engine/mode_ac/grouping/first_arrivals.h"
#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {
namespace {

std::vector<Geodetic> dense_stations() {
  std::vector<Geodetic> stations;
  for (int row = 0; row < 6; ++row) {
    for (int column = 0; column < 6; ++column) {
      stations.push_back(test_sky::place(35 * column + 3 * row - 90, 35 * row - 2 * column - 80,
                                         40 * ((row + 3 * column) % 7)));
    }
  }
  return stations;
}

ModeAcOutput grouped(Sky& sky, Duration length) {
  Lane lane(0);
  ModeAcOutput all;
  sky.each_tick(length, [&](const Context& context, std::span<const Reception> heard) {
    const ModeAcOutput output = lane.step(context, heard).mode_ac;
    std::ranges::copy(output.plots, std::back_inserter(all.plots));
    std::ranges::copy(output.leftovers, std::back_inserter(all.leftovers));
  });
  return all;
}

std::vector<Plot> plots_of(const OldAircraft& aircraft, std::vector<Plot> plots) {
  std::erase_if(plots, [&](const Plot& plot) {
    return test_sky::horizontal_m(plot.position(), aircraft.flight.at(plot.time)) > 40;
  });
  return plots;
}

// With the first arrival `late_m` late.
std::optional<Guess> placed(const Ecef& sender, double late_m = 0) {
  Network network;
  for (const Geodetic& place : dense_stations()) {
    network.stations.push_back({static_cast<StationId>(network.stations.size() + 1), "", place});
  }
  const Sites sites(std::make_shared<const Network>(network));
  const auto way_m = [&](const Site& site) {
    return kLightMetresPerNs * test_sky::true_flight_ns(sender, site.position_ecef_m);
  };
  std::vector<Site> heard(sites.all().begin(), sites.all().end());
  std::ranges::sort(heard, {}, way_m);
  FirstArrivals first(heard[0], {});
  for (std::size_t i = 1; !first.is_full(); ++i) {
    first.offer((heard[i].position_ecef_m - heard[0].position_ecef_m).cast<float>(),
                static_cast<float>(way_m(heard[i]) - way_m(heard[0]) - late_m));
  }
  return first.place();
}

TEST(FirstArrivals, PlaceAReplyAtAnyHeightUnlessOneIsOfAnother) {
  for (const double height_m : {300, 3000, 12'000}) {
    const Ecef sender = to_ecef(test_sky::place(11, -23, height_m));
    const std::optional<Guess> guess = placed(sender);
    ASSERT_TRUE(guess);
    EXPECT_LT(test_sky::horizontal_m(guess->position, sender), 10) << height_m;
    EXPECT_FALSE(placed(sender, -3000));
  }
}

TEST(FirstArrivals, PlaceNothingBeyondTheRadioHorizon) {
  EXPECT_TRUE(placed(to_ecef(test_sky::place(600, 0, 18'000))));
  EXPECT_FALSE(placed(to_ecef(test_sky::place(680, 0, 18'000))));
}

TEST(Sieve, PlotsEachCodeOnceASecondAndLeavesNothingOver) {
  const OldAircraft aircraft = straight({-5, 3, 2000}, {0.1, 0, 0});
  Sky sky(dense_stations());
  interrogate(sky, {&aircraft, 1}, 100ms, 10s, 200ms);
  const ModeAcOutput output = grouped(sky, 11s);
  EXPECT_EQ(output.plots.size(), 20);
  EXPECT_EQ(plots_of(aircraft, output.plots).size(), 20);
  EXPECT_TRUE(std::ranges::all_of(output.leftovers,
                                  [](const Leftover& one) { return one.stands_for == 0; }));
}

TEST(Sieve, UnderOverloadASettledAircraftEnRouteIsPlottedTwiceInASlotUnlessItHasAnEmergency) {
  for (const auto& [squawk, plots] : {std::pair{Code{02451}, 4}, {Code{07700}, 10}}) {
    const OldAircraft aircraft = straight({45, 40, 9000}, {0.2, 0, 0}, squawk);
    Sky sky(dense_stations());
    interrogate(sky, {&aircraft, 1}, 100ms, 20s, 200ms);
    const auto is_late_squawk = [code = squawk](const Plot& plot) {
      return plot.code == code && plot.time > kStart + 10s;
    };
    EXPECT_EQ(std::ranges::count_if(grouped(sky, 21s).plots, is_late_squawk), 10);
    sky.adjust = [](Context::Parts& parts) { parts.tick.shedding = Shedding::kSurplus; };
    EXPECT_EQ(std::ranges::count_if(grouped(sky, 21s).plots, is_late_squawk), plots);
  }
}

TEST(Sieve, AStrangerOnTheCodesOfAServedAircraftIsPlottedFromItsFirstReply) {
  const OldAircraft known = straight({-5, 3, 2000}, {0.1, 0, 0}, 02451);
  const OldAircraft stranger = straight({-5, 3.2, 2000}, {0.1, 0, 0}, 02451);
  Sky sky(dense_stations());
  interrogate(sky, {&known, 1}, 100ms, 10s, 200ms);
  interrogate(sky, {&stranger, 1}, 8410ms, 8500ms);
  const std::vector<Plot> plots = plots_of(stranger, grouped(sky, 11s).plots);
  ASSERT_GE(plots.size(), 2);
  EXPECT_LT(plots[0].time, kStart + 8411ms);
  EXPECT_LT(plots[1].time, kStart + 8415ms);
}

TEST(Sieve, ALoadedCopyGoesOnAlike) {
  const std::array aircraft{straight({-5, 3, 2000}, {0.1, 0, 0}),
                            straight({60, 40, 9000}, {-0.2, 0, 0})};
  Sky sky(dense_stations());
  interrogate(sky, aircraft, 100ms, 15s);
  const std::vector<Report> reports = publish(sky, 15s).reports;
  const auto reload = [](const Tick&, Lane& lane, AllTiles& tiles, Publisher&) {
    lane = Lane::load(lane.save()).value();
    tiles.save_and_load();
  };
  EXPECT_GE(reports.size(), 14);
  EXPECT_EQ(publish(sky, 15s, reload).reports, reports);
}

}  // namespace
}  // namespace wam::engine::test_flights
