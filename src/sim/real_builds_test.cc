// Shared sites, airfields, towns, hearing by chance, traffic outside, and echoes of low paths.
#include <gmock/gmock.h>
#include <map>

#include "sim/simulation.h"
#include "sim/stations/propagation.h"
#include "sim/world/added_receivers.h"

namespace wam::sim {
namespace {

using testing::AllOf;
using testing::Gt;
using testing::Lt;

Scenario calm() {
  Scenario scenario = load_scenario("small");
  scenario.faults = {};
  scenario.list_stations = 1;
  return scenario;
}

Slice fly(const World& world, double seconds) {
  Simulation simulation(world, WallTime{1'800'000'000'000'000'000}, seconds);
  Slice all;
  for (Slice slice; simulation.next(slice);) {
    std::ranges::copy(slice.receptions, std::back_inserter(all.receptions));
    std::ranges::copy(slice.replies, std::back_inserter(all.replies));
  }
  return all;
}

double& amount(Scenario& scenario, FaultKind kind) {
  return scenario.faults.at(static_cast<std::size_t>(kind));
}

TEST(RealBuilds, AddedReceiversChangeNothingThatTheMapsOwnSitesHear) {
  Scenario scenario = calm();
  const World plain(scenario, 3, 3);
  scenario.shared_site_share = 0.5;
  scenario.airfield_sensors = 20;
  scenario.town_receivers = 30;
  const World built(scenario, 3, 3);
  ASSERT_GT(built.sites.size(), plain.sites.size() + 55);

  std::vector<Reception> heard = fly(built, 3).receptions;
  const std::size_t added = std::erase_if(
      heard, [&](const Reception& each) { return each.station > plain.sites.back().id; });
  EXPECT_GT(added, 2 * heard.size());
  EXPECT_TRUE(heard == fly(plain, 3).receptions);
}

TEST(RealBuilds, SensorsStandOnTheAirfield) {
  Scenario scenario = calm();
  scenario.airfield_sensors = 20;
  const World world(scenario, 3, 1);
  ASSERT_EQ(world.sites.size(), 40U);
  for (const Site& site : std::span(world.sites).last(20)) {
    EXPECT_LT((site.place.point - world.airfields[0].place.point).norm(), 2500);
    EXPECT_LT((to_ecef_m(site.surveyed) - site.place.ecef_m).norm(), 6);
  }
}

TEST(RealBuilds, MostWrongSurveysAndEveryEchoStrikeAWholeMast) {
  Scenario scenario = calm();
  scenario.shared_site_share = 1;
  amount(scenario, FaultKind::kMisplacedStation) = 1;
  amount(scenario, FaultKind::kSectorEcho) = 1;
  int whole = 0;
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    const World world(scenario, seed, 1);
    const auto mates_of = [&](FaultKind kind) {
      return on_one_mast(world, std::ranges::find(world.faults, kind, &Fault::kind)->victim);
    };
    for (const std::size_t site : mates_of(FaultKind::kSectorEcho)) {
      EXPECT_GT(world.sites[site].detour.late_s, 0);
    }
    const Site& mate = world.sites[mates_of(FaultKind::kMisplacedStation).at(1)];
    whole += (to_ecef_m(mate.surveyed) - mate.place.ecef_m).norm() > 50 ? 1 : 0;
  }
  EXPECT_THAT(whole, AllOf(Gt(22), Lt(38)));
}

TEST(RealBuilds, StationsHearByChanceAsThoseOfLocaRdsDo) {
  Scenario scenario = calm();
  scenario.fewest_hearing = scenario.most_hearing = 20;
  const auto counts = [&] {
    std::map<std::pair<std::uint32_t, StationId>, double> by_path;
    for (const Reply& reply : fly(World(scenario, 3, 30), 30).replies) {
      for (const StationId station : reply.stations) {
        ++by_path[{reply.aircraft, station}];
      }
    }
    return by_path;
  };
  const auto in_view = counts();
  scenario.median_detection = 0.3;
  auto by_chance = counts();
  std::vector<double> shares;
  for (const auto& [path, count] : in_view) {
    if (count >= 100) {
      shares.push_back(by_chance[path] / count);
    }
  }
  ASSERT_GT(shares.size(), 500U);
  std::ranges::sort(shares);
  EXPECT_THAT(shares[shares.size() / 10], AllOf(Gt(0.02), Lt(0.12)));
  EXPECT_THAT(shares[shares.size() / 2], AllOf(Gt(0.2), Lt(0.45)));
  EXPECT_THAT(shares[shares.size() * 9 / 10], AllOf(Gt(0.65), Lt(0.9)));
}

TEST(RealBuilds, TrafficFliesOutsideTheSameStations) {
  Scenario scenario = calm();
  const World plain(scenario, 3, 1);
  scenario.outside_km = 150;
  const World wide(scenario, 3, 1);
  EXPECT_EQ(wide.network(), plain.network());
  const auto outside = std::ranges::count_if(fly(wide, 1).replies, [&](const Reply& reply) {
    return reply.heard_by >= 5 &&
           (plain.map.clamp(reply.place.point) - reply.place.point).norm() > 50e3;
  });
  EXPECT_GT(outside, 20);
}

TEST(RealBuilds, ALowEchoSparesSteepPaths) {
  Scenario scenario = calm();
  scenario.fewest_hearing = scenario.most_hearing = 20;
  scenario.standing_multipath_share = 0;
  scenario.latest_onset_s = scenario.earliest_onset_s = 0;
  amount(scenario, FaultKind::kLowEcho) = 1;
  const World world(scenario, 3, 1);
  const Fault& fault = world.faults.front();
  const Site& site = world.sites[fault.victim];
  const auto late_s = [&](double slope) {
    constexpr double kRangeM = 5000;
    Reply reply;
    reply.aircraft = 1;
    reply.place = world.map.place(site.place.point + site.detour.towards * kRangeM,
                                  site.place.geodetic.height_m + slope * kRangeM);
    SignalsBySite signals(world.sites.size());
    Paths paths;
    Propagation(world, {}).radiate(reply, paths, signals);
    return signals[fault.victim].at(0).arrival_s -
           (reply.place.ecef_m - site.place.ecef_m).norm() / kLightMPerS;
  };
  EXPECT_NEAR(late_s(0.9 * site.detour.ceiling_slope), fault.size, 10e-9);
  EXPECT_NEAR(late_s(1.1 * site.detour.ceiling_slope), 0, 10e-9);
}

TEST(RealBuilds, ReceiversOfASecondMakeStampModeAcOffAlike) {
  Scenario scenario = calm();
  amount(scenario, FaultKind::kModeAcStamp) = 4;
  const World world(scenario, 3, 1);
  const double late_s = world.faults.front().size;
  EXPECT_THAT(std::abs(late_s), AllOf(Gt(100e-9), Lt(2e-6)));
  EXPECT_EQ(std::ranges::count(world.sites, std::array{late_s, 0.0, 0.0}, &Site::frame_stamp_s), 4);
}

}  // namespace
}  // namespace wam::sim
