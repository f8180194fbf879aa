#include "sim/simulation.h"

#include <gmock/gmock.h>
#include <tbb/global_control.h>
#include <map>
#include <set>

#include "geo/test_terrain.h"
#include "radio/adsb.h"
#include "radio/mode_s.h"
#include "sim/reception_stream.h"
#include "sim/scoring/running_score.h"

namespace wam::sim {
namespace {

constexpr WallTime kStart{1'800'000'000'000'000'000};

Slice fly(const World& world, double seconds, Share share = {}) {
  Simulation simulation(world, kStart, seconds, share);
  Slice all;
  for (Slice slice; simulation.next(slice);) {
    all.receptions.insert(all.receptions.end(), slice.receptions.begin(), slice.receptions.end());
    all.replies.insert(all.replies.end(), slice.replies.begin(), slice.replies.end());
  }
  return all;
}

World troubled_world() {
  Scenario scenario = load_scenario("small");
  scenario.faults.fill(1);
  std::fill_n(scenario.faults.begin(), static_cast<int>(FaultKind::kMisplacedStation), 20);
  return {scenario, 5, 10};
}

TEST(Simulation, IsTheSameOnOneThreadAndInOrder) {
  const World world = troubled_world();
  const Slice many = fly(world, 10);
  const tbb::global_control one(tbb::global_control::max_allowed_parallelism, 1);
  EXPECT_TRUE(fly(world, 10).receptions == many.receptions);
  EXPECT_TRUE(std::ranges::is_sorted(many.receptions, {}, &Reception::delivered));
  EXPECT_TRUE(std::ranges::is_sorted(many.replies, {}, &Reply::sent_s));
}

Network own_network() {
  return {.stations = {{3, "N", {0.2, 0, 50}},
                       {5, "E", {0, 0.2, 50}, true, ClockSource::kGnss},
                       {6, "spare", {0.1, 0, 50}, false},
                       {8, "S", {-0.2, 0, 50}},
                       {9, "W", {0, -0.2, 50}}},
          .beacons = {{0x400001, "mast", {0, 0, 200}}}};
}

TEST(Simulation, FliesEveryScenarioOverAUsersNetwork) {
  const auto survey = std::make_shared<const Survey>(Survey{own_network()});
  EXPECT_EQ(World(load_scenario("small"), 1, 1, survey).network(), own_network());
  for (const BuiltInScenario& each : built_in_scenarios()) {
    Scenario scenario = load_scenario(std::string(each.name));
    scenario.faults = Scenario{}.faults;  // Some have more than these stations can take.
    if (scenario.aircraft <= Scenario{}.aircraft) {
      std::set<StationId> heard;
      for (const Reception& reception : fly(World(scenario, 1, 0.2, survey), 0.2).receptions) {
        heard.insert(reception.station);
      }
      EXPECT_THAT(heard, testing::IsSupersetOf({3, 5, 8, 9})) << each.name;
      EXPECT_FALSE(heard.contains(6));
    }
  }
}

TEST(Simulation, NothingIsHeardInTheShadowOfARidge) {
  Scenario scenario = load_scenario("small");
  scenario.aircraft = 2000;
  const World world(scenario, 1, 3,
                    std::make_shared<const Survey>(Survey{own_network(), ridge_terrain()}));
  std::array<std::vector<std::uint32_t>, 2> heard_by;
  for (const Reply& reply : fly(world, 3).replies) {
    if (const Geodetic& at = reply.place.geodetic;
        std::abs(at.lon_deg) > 0.32 && at.height_m < 1000) {
      heard_by.at(at.lon_deg > 0 ? 1 : 0).push_back(reply.heard_by);
    }
  }
  EXPECT_THAT(heard_by[0], testing::Contains(testing::Gt(0)));
  EXPECT_THAT(heard_by[1], testing::AllOf(testing::SizeIs(testing::Gt(20)), testing::Each(0)));
}

TEST(Simulation, SharesAddUpToTheWhole) {
  const World world = troubled_world();
  std::vector<Reception> joined;
  for (std::size_t index = 0; index < 3; ++index) {
    std::ranges::copy(fly(world, 10, {index, 3}).receptions, std::back_inserter(joined));
  }
  std::vector<Reception> whole = fly(world, 10).receptions;
  const auto key = [](const Reception& r) { return std::tie(r.delivered, r.station, r.arrival); };
  std::ranges::sort(joined, {}, key);
  std::ranges::sort(whole, {}, key);
  EXPECT_TRUE(joined == whole);
}

TEST(Simulation, StreamGivesTheSameAndCanBeAbandoned) {
  const World world(load_scenario("small"), 1, 5);
  const std::vector<Reception> expected = fly(world, 5).receptions;
  Simulation simulation(world, kStart, 5);
  ReceptionStream stream(simulation, [](const Slice&) {});
  std::vector<Reception> got(expected.size() / 4);
  for (Reception& reception : got) {
    ASSERT_TRUE(stream.next(reception));
  }
  EXPECT_TRUE(std::equal(got.begin(), got.end(), expected.begin()));
}

TEST(Simulation, PeakHasTheCustomersLoadAndEveryFormat) {
  const Slice run = fly({load_scenario("peak"), 2, 2}, 2);
  EXPECT_NEAR(static_cast<double>(run.receptions.size()) / 2, 150'000, 12'000);
  EXPECT_NEAR(static_cast<double>(run.replies.size()) / 2 / 3000, 6, 0.5);
  std::set<int> formats;
  for (const Reply& reply : run.replies) {
    ASSERT_LE(reply.heard_by, 12U);
    if (!reply.frame.is_mode_ac()) {
      formats.insert(downlink_format(reply.frame));
      ASSERT_EQ(mode_s_sender(reply.frame)->address, reply.address);
    }
  }
  EXPECT_THAT(formats, testing::ElementsAre(0, 4, 5, 11, 17, 20, 21));
}

// How much later than in a sound world each reception is stamped, by station, before the fault and
// once any move has ended.
struct Lateness {
  std::map<StationId, std::set<std::int64_t>> early_ns;
  std::map<StationId, std::set<std::int64_t>> late_ns;
  Fault fault;
  StationId victim = 0;
};

Lateness lateness_under(FaultKind kind) {
  Scenario scenario = load_scenario("small");
  scenario.aircraft = 8;
  scenario.faults.fill(0);
  scenario.earliest_onset_s = scenario.latest_onset_s = 5;
  const std::vector<Reception> sound = fly({scenario, 4, 0}, 10).receptions;
  scenario.faults.at(static_cast<std::size_t>(kind)) = 1;
  World world(scenario, 4, 0);
  for (Site& site : world.sites) {
    site.move.length_s = 1;
  }
  for (Mast& mast : world.masts) {
    mast.move.length_s = 1;
  }
  std::map<StationId, std::set<std::int64_t>> stamps;
  for (const Reception& reception : sound) {
    stamps[reception.station].insert(reception.arrival.ns);
  }
  Lateness found{.fault = world.faults.at(0), .victim = world.sites[world.faults[0].victim].id};
  for (const Reception& reception : fly(world, 10).receptions) {
    const auto same = stamps[reception.station].lower_bound(reception.arrival.ns - 3000);
    const std::int64_t ns = reception.arrival.ns - *same;
    if (std::abs(ns) > 1 && reception.delivered < kStart + 5s) {
      found.early_ns[reception.station].insert(ns);
    } else if (std::abs(ns) > 1 && reception.delivered > kStart + 7s) {
      found.late_ns[reception.station].insert(ns);
    }
  }
  return found;
}

TEST(World, ADetourDelaysOneStationByItsSizeFromItsStart) {
  for (const FaultKind kind :
       {FaultKind::kCableStep, FaultKind::kSectorEcho, FaultKind::kPathEcho}) {
    const Lateness found = lateness_under(kind);
    EXPECT_THAT(found.early_ns, testing::IsEmpty());
    ASSERT_THAT(found.late_ns, testing::ElementsAre(testing::Key(found.victim)));
    for (const std::int64_t ns : found.late_ns.at(found.victim)) {
      EXPECT_NEAR(static_cast<double>(ns), found.fault.size * 1e9, 1.5);
    }
  }
}

TEST(World, AMoveChangesRangesByUpToItsLength) {
  for (const FaultKind kind : {FaultKind::kMovingStation, FaultKind::kMovingBeacon}) {
    const Lateness found = lateness_under(kind);
    EXPECT_THAT(found.early_ns, testing::IsEmpty());
    EXPECT_EQ(found.late_ns.size() == 1, kind == FaultKind::kMovingStation);
    double most_m = 0;
    for (const auto& [station, changes] : found.late_ns) {
      for (const std::int64_t ns : changes) {
        most_m = std::max(most_m, std::abs(static_cast<double>(ns)) * 1e-9 * kLightMPerS);
      }
    }
    EXPECT_NEAR(most_m / found.fault.size, 0.75, 0.26);
  }
}

TEST(World, EveryMapIsDifferentAndEveryStationHearsAboutTwoBeacons) {
  std::set<double> latitudes;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    const World world(load_scenario("peak"), seed, 0);
    EXPECT_EQ(world.network(), World(world.scenario, seed, 60).network());
    latitudes.insert(world.sites[0].surveyed.lat_deg);
    std::multiset<std::size_t> listeners;
    for (const Mast& mast : world.masts) {
      EXPECT_LE(mast.listeners.size(), 12U);
      listeners.insert(mast.listeners.begin(), mast.listeners.end());
    }
    EXPECT_EQ(std::set(listeners.begin(), listeners.end()).size(), 220U);
    EXPECT_NEAR(static_cast<double>(listeners.size()) / 220, 2.2, 0.3);
  }
  EXPECT_EQ(latitudes.size(), 20U);
}

TEST(World, RefractionAddsTensOfMetresOver100Km) {
  const World world(load_scenario("small"), 1, 0);
  const Place station = world.map.place({0, 0}, 50);
  const auto extra_m = [&](double height_m) {
    return (world.weather.mean_index(station, world.map.place({100e3, 0}, height_m)) - 1) * 100e3;
  };
  EXPECT_NEAR(extra_m(1000), 30, 4);
  EXPECT_NEAR(extra_m(11'000), 17, 4);
}

TEST(Traffic, FliesSmoothlyAboveTheGroundAndTurnsOver) {
  const World world(load_scenario("small"), 7, 200);
  std::map<std::uint32_t, Reply> last;
  for (const Reply& reply : fly(world, 200).replies) {
    ASSERT_GT(reply.place.geodetic.height_m, world.map.ground_m(reply.place.point) - 10);
    const Reply& before = last.try_emplace(reply.aircraft, reply).first->second;
    ASSERT_LE((reply.place.ecef_m - before.place.ecef_m).norm(),
              300 * (reply.sent_s - before.sent_s));
    last[reply.aircraft] = reply;
  }
  EXPECT_GT(last.size(), 63U);
}

// How far each position that ADS-B gave in that time was from its sender, by aircraft.
std::map<std::uint32_t, std::vector<double>> adsb_errors_m(const Slice& run, double from_s,
                                                           double to_s) {
  std::map<std::uint32_t, std::vector<double>> errors_m;
  for (const Reply& reply : run.replies) {
    const auto compact = reply.frame.is_mode_ac() ? std::nullopt : adsb_position(reply.frame);
    auto claimed = compact ? locate(*compact, reply.place.geodetic) : std::nullopt;
    if (claimed && from_s <= reply.sent_s && reply.sent_s < to_s) {
      claimed->height_m = reply.place.geodetic.height_m;
      errors_m[reply.aircraft].push_back((to_ecef_m(*claimed) - reply.place.ecef_m).norm());
    }
  }
  return errors_m;
}

TEST(Traffic, AdsbIsLostWhileJammedAndDraggedWhileSpoofed) {
  World world(parse_scenario("network = {stations = 20, area_km2 = 30000, airports = 1}\n"
                             "traffic = {aircraft = 30, false_adsb_share = 0}\n"
                             "interference = {jam_from_s = 5, jam_until_s = 10, spoof_from_s = 10, "
                             "spoof_until_s = 20, adsb_step_m = 1000, adsb_drag_m_per_s = 100}",
                             "test"),
              1, 25);
  world.interfered.radius_m = 1e6;
  const Slice run = fly(world, 25);
  const auto all_within = [](double least_m, double most_m) {
    using namespace testing;
    return AllOf(SizeIs(Gt(5)), Each(Pair(_, Each(AllOf(Ge(least_m), Le(most_m))))));
  };
  EXPECT_THAT(adsb_errors_m(run, 0, 5), all_within(0, 70));
  EXPECT_THAT(adsb_errors_m(run, 5, 10), testing::IsEmpty());
  EXPECT_THAT(adsb_errors_m(run, 18, 20), all_within(1730, 2070));
  EXPECT_THAT(adsb_errors_m(run, 20, 25), all_within(0, 70));
}

TEST(Traffic, AnImpostorStandsStillWhileItsClaimFliesOff) {
  Scenario scenario = load_scenario("small");
  scenario.aircraft = scenario.special.at(static_cast<std::size_t>(Special::kImpostor)) = 1;
  const Slice run = fly({scenario, 1, 30}, 30);
  EXPECT_LT((run.replies.back().place.ecef_m - run.replies.front().place.ecef_m).norm(), 10);
  EXPECT_GE(run.replies.back().false_alt_ft, 30'000);
  EXPECT_THAT(adsb_errors_m(run, 20, 30).at(1), testing::Each(testing::Gt(4500)));
}

TEST(Simulation, WithNoBeaconOnlyDeclaredStationsAreUsable) {
  for (const int declared : {0, 1}) {
    Scenario scenario = load_scenario("small");
    scenario.beacon_share = 0;
    scenario.gnss_share = 1;
    scenario.declare_clocks = declared;
    const World world(scenario, 1, 5);
    EXPECT_THAT(world.network().beacons, testing::IsEmpty());
    EXPECT_EQ(world.network().stations[0].clock == ClockSource::kGnss, declared == 1);
    EXPECT_EQ(std::ranges::max(fly(world, 5).replies, {}, &Reply::heard_by).heard_by >= 5,
              declared == 1);
  }
}

TEST(RunningScore, SilentFeedDeliversNothing) {
  const World world(load_scenario("small"), 1, 20);
  RunningScore score(world, kStart);
  score.add(fly(world, 20).replies);
  EXPECT_THAT(score.update(kStart + 5s), testing::HasSubstr("warming up"));
  EXPECT_THAT(score.update(kStart + 20s), testing::HasSubstr("delivered   0.00%"));
  EXPECT_THAT(score.summary(), testing::HasSubstr("BROKEN no_silence"));
}

}  // namespace
}  // namespace wam::sim
