// What calibration learns on skies that the stock scenarios lack, judged by the scorer.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <set>

#include "base/scratch_folder.h"
#include "base/serial.h"
#include "engine/calibration/context.h"
#include "explain/plot_gate.h"
#include "feed/report_json.h"
#include "recording/file_ticks.h"
#include "recording/pipeline.h"
#include "sim/run_files.h"
#include "sim/scoring/score.h"

namespace wam::recording {
namespace {

constexpr std::string_view kSmallMap = R"(
[network]
area_km2 = 30000
stations = 20
airports = 2
[faults_per_minute]
link_stall = 10
backhaul_stall = 0.5
dropout = 0.4
clock_step = 0
reboot = 0
)";

struct Flown : sim::Tally {
  std::set<StationId> named;      // At any time, for their survey or their timing.
  std::set<StationId> explained;  // Those whose Mode A/C stamps `wam explain` would blame.
  sim::Tally from_start;
  std::size_t regions = 0;  // Of the fit.
};

void add_doubted_stamps(const TickResult& result, explain::PlotGate& gate,
                        std::set<StationId>& stations) {
  gate.take(result);
  for (const engine::LaneOutput& lane : result.lanes) {
    for (const engine::Plot& plot : lane.mode_ac.plots) {
      const std::optional<engine::Doubt> doubt = gate.doubt_of(plot, result.context);
      if (doubt && doubt->fault.kind == engine::FaultKind::kFrameOffset &&
          doubt->fault.detail == static_cast<std::uint32_t>(engine::SignalKind::kModeAc)) {
        stations.insert(doubt->fault.subject);
      }
    }
  }
}

Flown fly(const std::string& scenario, std::uint64_t seed, double seconds, bool explains = false,
          const std::function<void(Reception&)>& alter = {}) {
  const ScratchFolder folder;
  const sim::World world(sim::parse_scenario(scenario, "test"), seed, seconds);
  const WallTime start{world.default_start_ns()};
  {
    sim::RunFiles files(folder.path(), world, start, sim::RunFiles::Contents::kEverything);
    sim::Simulation simulation(world, start, seconds);
    for (sim::Slice slice; simulation.next(slice);) {
      files.append(slice);
    }
  }
  const auto network = std::make_shared<Network>(world.network());
  FileTicks ticks(folder.path() / "receptions.csv");
  sim::Feed feed(*network);
  std::set<StationId> named;
  std::set<StationId> explained;
  explain::PlotGate gate;
  Pipeline pipeline;
  pipeline.run(
      [&] {
        auto tick = ticks.next();
        if (tick && alter) {
          std::ranges::for_each(tick->rows, alter);
        }
        return tick ? std::optional(order_of(std::move(*tick), network)) : std::nullopt;
      },
      [&](const TickResult& result) {
        for (const engine::Report& report : result.publication.reports) {
          std::string line;
          feed::append_json(report, line);
          feed.add(line);
        }
        for (const engine::StationHealth& station : result.context.health().stations) {
          if (station.verdict >= engine::StationVerdict::kMisplaced) {
            named.insert(station.id);
          }
        }
        if (explains) {
          add_doubted_stamps(result, gate, explained);
        }
        if (const auto& verdict = result.publication.verdict) {
          if (const auto* reason = verdict->find(engine::Cause::kStationMisstamps)) {
            named.insert(reason->ids.begin(), reason->ids.end());
          }
        }
      },
      2);
  const sim::Truth truth = sim::read_truth(folder.path(), *network);
  const auto score = [&](bool from_start) {
    return sim::score(truth, feed, {network->airports, {}}, {.from_start = from_start})
        .classes[sim::kOverall];
  };
  Checkpoint last;
  pipeline.save(last);
  // Each region's findings are saved apart from the rest.
  const std::size_t parts = serial::decode<std::vector<SharedBytes>>(last.calibrator)->size();
  return {score(false), named, explained, score(true), parts - 1};
}

std::string small_map_with(int aircraft, std::string_view special) {
  return fmt::format("{}[traffic]\naircraft = {}\nmode_ac_share = 0.15\n[special_traffic]\n{}\n",
                     kSmallMap, aircraft, special);
}

TEST(Learning, WithOnlyLowTrafficHeightsAreRightOrNull) {
  for (const auto& [special, seed] : {std::pair{"standing = 4\ntaxiing = 2", 102},
                                      {"hovering = 6", 103},
                                      {"in_circuits = 6", 101}}) {
    SCOPED_TRACE(special);
    const Flown tally = fly(small_map_with(6, special), seed, 400);
    EXPECT_GT(tally.five_stations.total().value(), 0.85);
    EXPECT_LT(tally.spatial_m.quantile(0.95).value_or(0), 150);
  }
}

TEST(Learning, AFewFlightsGiveHeightsThatKeepTheirBounds) {
  const Flown tally = fly(small_map_with(11, "standing = 4\ntaxiing = 2"), 3, 600);
  EXPECT_GT(tally.with_height.value(), 0.2);
  EXPECT_GT(tally.in_height_bound.value(), 0.95);
}

// Station 221 stamps Mode A/C 8.5 us late, and alone gives the range south of one airport.
TEST(Learning, AStationThatMisstampsModeAcGivesNoFalseReport) {
  const Flown tally = fly(R"(
[traffic]
aircraft = 400
mode_ac_share = 0.5
[standing_faults]
moved_station = 4
swapped_stations = 1
frame_stamp = 4
level_stamp = 2
)",
                          11, 100);
  EXPECT_GT(tally.five_stations.total().value(), 0.995);
  EXPECT_EQ(tally.far_off.part + tally.of_no_aircraft.part, 0U);
}

// A thin sky has them fitted often, and each fit is a chance to slip.
TEST(Learning, TheFitsRegionsDoNotDriftApart) {
  const Flown tally = fly(R"(
network.hubs = 3
traffic.aircraft = 60
traffic.mode_ac_share = 0
beacons.per_station = 1
beacons.fewest_per_s = 1
beacons.most_per_s = 1
)",
                          6, 60);
  EXPECT_EQ(tally.regions, 3U);
  EXPECT_GT(tally.five_stations.total().value(), 0.995);
  EXPECT_LT(tally.horizontal_m.quantile(0.95), 20);
  EXPECT_GT(tally.in_ellipse.value(), 0.94);
}

TEST(Learning, NorDoThoseOfALargerNetwork) {
  const Flown tally = fly(R"(
network.area_km2 = 600000
network.stations = 330
network.hubs = 4
traffic.aircraft = 90
traffic.mode_ac_share = 0
beacons.per_station = 1
beacons.fewest_per_s = 1
beacons.most_per_s = 1
)",
                          6, 60);
  EXPECT_EQ(tally.regions, 4U);
  EXPECT_GT(tally.five_stations.total().value(), 0.995);
  EXPECT_LT(tally.horizontal_m.quantile(0.95), 25);
  EXPECT_GT(tally.in_ellipse.value(), 0.94);
}

// As one region, its 220 stations could fit this low only by moving some of them up or down.
TEST(Learning, ADeepLowMisplacesNoStationOfALargeNetwork) {
  const Flown tally = fly(R"(
traffic.aircraft = 1500
traffic.mode_ac_share = 0
weather.storm = 1
)",
                          9700002, 30);
  EXPECT_EQ(tally.named, std::set<StationId>{});
  EXPECT_GT(tally.with_height.value(), 0.7);
  EXPECT_GT(tally.in_height_bound.value(), 0.95);
  EXPECT_LT(tally.spatial_m.quantile(0.95), 60);
}

// For half a second, 34 stations hang on one path that has only just found its clock.
TEST(Learning, TheFirstFitTakesNoGuessedRateForBiases) {
  const Flown tally = fly(R"(
radio.fewest_hearing = 30
radio.most_hearing = 60
radio.mode_s_per_s = 4
radio.mode_ac_per_s = 9.4
radio.classic_radar_share = 1
corridor.aircraft = 400
corridor.mode_ac_share = 0.25
)",
                          105, 4);
  EXPECT_GT(tally.from_start.five_stations.total().value(), 0.5);
  EXPECT_EQ(tally.from_start.inaccurate.value(), 0);
}

TEST(Learning, SitesThatWereReadOffAMapGiveSharpReportsWithHonestEllipses) {
  const Flown tally = fly(R"(
network.area_km2 = 180000
network.stations = 100
network.survey_error_m = 30
traffic.aircraft = 300
traffic.mode_ac_share = 0
)",
                          11, 40);
  EXPECT_GT(tally.five_stations.total().value(), 0.99);
  EXPECT_LT(tally.horizontal_m.quantile(0.95), 15);
  EXPECT_GT(tally.in_ellipse.value(), 0.94);
}

TEST(Learning, TwoMakesOfReceiverThatStampModeAcApartServeAsOne) {
  const Flown tally = fly(small_map_with(50, ""), 3, 120, false, [](Reception& reception) {
    reception.arrival.ns += reception.frame.is_mode_ac() && reception.station % 2 == 0 ? 300 : 0;
  });
  EXPECT_GT(tally.five_stations.total().value(), 0.96);
  EXPECT_LT(tally.horizontal_m.quantile(1), 150);
  EXPECT_LT(tally.horizontal_m.quantile(0.95), 12);
}

// Eight sites hear twelve aircraft. So do the `added` receivers, which stand close together.
Flown among_receivers(std::string_view added, std::string_view clocks = "") {
  return fly(fmt::format(R"(
network.area_km2 = 20000
network.stations = 8
network.hubs = 1
network.airports = 1
network.{}
traffic.aircraft = 12
traffic.mode_ac_share = 0
{}
)",
                         added, clocks),
             6, 40);
}

TEST(Learning, AnAirfieldsSensorsCostNoReportsAndNoHeights) {
  const Flown few = among_receivers("airfield_sensors = 3");
  const Flown many = among_receivers("airfield_sensors = 40");
  ASSERT_GT(few.five_stations.total().value(), 0.9);
  ASSERT_GT(few.with_height.value(), 0.5);
  EXPECT_GT(many.five_stations.total().value(), few.five_stations.total().value().value() - 0.01);
  EXPECT_GT(many.with_height.value(), few.with_height.value().value() - 0.05);
}

TEST(Learning, ATownOfReceiversIsTimedWithNoBeacon) {
  constexpr std::string_view kGnss = "beacons.share = 0\nclocks = { declare = 1, gnss_share = 1 }";
  const auto few = among_receivers("town_receivers = 3", kGnss).five_stations.total().value();
  ASSERT_GT(few, 0.9);
  EXPECT_GT(among_receivers("town_receivers = 80", kGnss).five_stations.total().value(),
            *few - 0.01);
}

// Nothing is faulty, but half of the stations have a reflector, which delays by up to 400 ns.
Flown amid_reflectors(int aircraft, std::uint64_t seed, double seconds) {
  return fly(fmt::format(R"(
[network]
area_km2 = 30000
stations = 20
airports = 2
[traffic]
aircraft = {}
[weather]
storm = 1
multipath_share = 0.08
multipath_mean_ns = 150
standing_multipath_share = 0.5
standing_multipath_ns = 400
)",
                         aircraft),
             seed, seconds);
}

TEST(Learning, AmidHeavyStandingMultipathEllipsesHoldAndNoStationIsNamed) {
  const Flown tally = amid_reflectors(60, 10, 90);
  EXPECT_GT(tally.five_stations.total().value(), 0.995);
  EXPECT_GT(tally.in_ellipse.value(), 0.93);
  EXPECT_TRUE(tally.named.empty());
}

// Few directions are sampled, so the network's reflectors are slow to show.
TEST(Learning, AmidHeavyStandingMultipathAtNightEllipsesHoldAndNoStationIsNamed) {
  const Flown tally = amid_reflectors(8, 4, 400);
  ASSERT_GT(tally.five_stations.total().value(), 0.95);
  EXPECT_GT(tally.in_ellipse.value(), 0.93);
  EXPECT_TRUE(tally.named.empty());
}

// Echoes at four stations fit a move of one by up to 780 m.
TEST(Learning, SeveralReflectorsDoNotPassForALargeErrorOfSurvey) {
  EXPECT_TRUE(amid_reflectors(8, 5, 400).named.empty());
}

TEST(Learning, AStationThatMisstampsOnlyModeAcIsNamed) {
  const Flown tally = fly(small_map_with(60, "[standing_faults]\nframe_stamp = 1"), 3, 40);
  ASSERT_GT(tally.five_stations.total().value(), 0.95);
  EXPECT_EQ(tally.named.size(), 1U);
}

// Some aircraft's range hangs on one station before any reply has tested its Mode A/C stamps.
TEST(Learning, ExplainNamesAStationWhoseModeAcStampsAreInDoubt) {
  const Flown tally = fly(R"(
network.area_km2 = 12000
network.stations = 8
network.airports = 1
traffic.aircraft = 40
traffic.mode_ac_share = 0.3
radio.fewest_hearing = 4
radio.most_hearing = 6
)",
                          1, 40, true);
  EXPECT_FALSE(tally.explained.empty());
}

}  // namespace
}  // namespace wam::recording
