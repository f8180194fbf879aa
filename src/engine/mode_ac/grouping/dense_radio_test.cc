// Aircraft that 36 stations hear.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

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

TEST(DenseRadio, PlotsEachCodeOnceASecondAndLeavesNothingOver) {
  const OldAircraft aircraft = straight({-5, 3, 2000}, {0.1, 0, 0});
  Sky sky(dense_stations());
  interrogate(sky, {&aircraft, 1}, 100ms, 10s, 200ms);
  const ModeAcOutput output = grouped(sky, 11s);
  EXPECT_EQ(output.plots.size(), 20);
  EXPECT_EQ(plots_of(aircraft, output.plots).size(), 20);
  EXPECT_TRUE(std::ranges::all_of(output.leftovers,
                                  [](const Leftover& one) { return one.stands_for == 0; }));
}

TEST(DenseRadio, UnderOverloadASettledAircraftEnRouteIsPlottedTwiceInASlotUnlessItHasAnEmergency) {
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

TEST(DenseRadio, AStrangerOnTheCodesOfAServedAircraftIsPlottedFromItsFirstReply) {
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

TEST(DenseRadio, ASenderOfTheCodeThatGarblingMakesIsPlottedAllTheSame) {
  const OldAircraft other = straight({60, 40, 9000}, {-0.2, 0, 0}, 02451);
  const OldAircraft aircraft = straight({-5, 3, 2000}, {0.1, 0, 0}, 07777);
  Sky sky(dense_stations());
  interrogate(sky, {&other, 1}, 100ms, 5s, 200ms);
  interrogate(sky, {&aircraft, 1}, 5100ms, 10s, 200ms);
  EXPECT_EQ(std::ranges::count(plots_of(aircraft, grouped(sky, 11s).plots), 07777, &Plot::code), 5);
}

TEST(DenseRadio, AServedSourceIsKnownThoughItsNearestStationsMissIt) {
  const OldAircraft aircraft = straight({-5, 3, 2000}, {0.1, 0, 0});
  Sky sky(dense_stations());
  interrogate(sky, {&aircraft, 1}, 100ms, 10s, 200ms);
  std::erase_if(sky.receptions, [&](const Reception& one) {
    const Ecef station = to_ecef(dense_stations().at(one.station - 1));
    return (one.delivered - kStart) % 1s > 250ms &&
           (station - aircraft.flight.at(one.delivered)).norm() < 70'000;
  });
  EXPECT_THAT(grouped(sky, 11s).plots, testing::SizeIs(testing::AnyOf(20, 21, 22)));
}

TEST(DenseRadio, ALoadedCopyGoesOnAlike) {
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
