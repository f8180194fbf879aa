// A simulated network that GNSS and aircraft time, with its ticks and its scorer.
#pragma once

#include <gtest/gtest.h>
#include <functional>
#include <map>
#include <set>

#include "base/scratch_folder.h"
#include "feed/report_json.h"
#include "recording/file_ticks.h"
#include "recording/pipeline.h"
#include "sim/run_files.h"
#include "sim/scoring/score.h"

namespace wam::recording::timed {

using engine::Report;
using engine::TimeSource;
using Settings = std::map<std::string, double>;

inline Settings operator|(const Settings& usual, Settings changes) {
  changes.insert(usual.begin(), usual.end());
  return changes;
}

inline Settings all_gnss() {
  return {{"network.area_km2", 30'000},
          {"network.stations", 20},
          {"network.airports", 2},
          {"traffic.aircraft", 60},
          {"traffic.false_adsb_share", 0.125},
          {"traffic.most_adsb_lag_s", 0.6},
          {"special_traffic.impostors", 2},
          {"faults_per_minute.link_stall", 10},
          {"faults_per_minute.backhaul_stall", 0.5},
          {"faults_per_minute.dropout", 0.4},
          {"beacons.share", 0},
          {"clocks.declare", 1},
          {"clocks.gnss_share", 1}};
}

inline Settings crystals() {
  return all_gnss() | Settings{{"clocks.gnss_share", 0},
                               {"clocks.crystal_share", 0.5},
                               {"clocks.counter_share", 0.5}};
}

inline Settings attacked() {
  return all_gnss() |
         Settings{{"interference.station_share", 0.25},  {"interference.jam_from_s", 8},
                  {"interference.jam_until_s", 15},      {"interference.spoof_from_s", 15},
                  {"interference.spoof_until_s", 30},    {"interference.drag_ns_per_s", 100},
                  {"interference.adsb_drag_m_per_s", 50}};
}

inline Settings three_regions() {
  return {{"network.area_km2", 110'000},
          {"network.stations", 70},
          {"network.airports", 5},
          {"traffic.aircraft", 200}};
}

class Flight {
 public:
  Flight(const Settings& settings, std::uint64_t seed, double seconds) {
    std::string scenario;
    for (const auto& [key, value] : settings) {
      scenario += fmt::format("{} = {}\n", key, value);
    }
    const sim::World world(sim::parse_scenario(scenario, "test"), seed, seconds);
    start = {world.default_start_ns()};
    network = world.network();
    for (const sim::Site& site : world.sites) {
      if (world.interfered.holds(site.place.point)) {
        struck.insert(site.id);
      }
    }
    sim::RunFiles files(folder_.path(), world, start, sim::RunFiles::Contents::kEverything);
    sim::Simulation simulation(world, start, seconds);
    for (sim::Slice slice; simulation.next(slice);) {
      files.append(slice);
    }
  }

  // `alter` may change each tick, and edit the network from then on.
  [[nodiscard]] std::vector<TickOrder> ticks(
      const std::function<void(FileTick&, Network&)>& alter = {}) const {
    std::vector<TickOrder> orders;
    Network edited = network;
    auto in_force = std::make_shared<const Network>(edited);
    for (FileTicks file(folder_.path() / "receptions.csv"); auto tick = file.next();) {
      if (alter) {
        alter(*tick, edited);
      }
      if (edited != *in_force) {
        ++edited.revision;
        in_force = std::make_shared<const Network>(edited);
      }
      orders.push_back(order_of(std::move(*tick), in_force));
    }
    return orders;
  }

  [[nodiscard]] sim::Tally score(std::span<const Report> reports,
                                 sim::TrafficClass of = sim::kOverall) const {
    sim::Feed feed(network);
    for (const Report& report : reports) {
      std::string line;
      feed::append_json(report, line);
      feed.add(line);
    }
    return sim::score(sim::read_truth(folder_.path(), network), feed,
                      {network.airports, sim::read_marked_areas(folder_.path())})
        .classes.at(of);
  }

  WallTime start;
  Network network;
  std::set<StationId> struck;

 private:
  ScratchFolder folder_;
};

inline std::vector<Report> run(Pipeline& pipeline, std::span<const TickOrder> orders) {
  std::vector<Report> reports;
  auto next = orders.begin();
  pipeline.run([&] { return next != orders.end() ? std::optional(*next++) : std::nullopt; },
               [&](const TickResult& result) {
                 std::ranges::copy(result.publication.reports, std::back_inserter(reports));
               },
               1);
  return reports;
}

inline std::vector<Report> run(std::span<const TickOrder> orders) {
  Pipeline pipeline;
  return run(pipeline, orders);
}

inline std::set<TimeSource> sources_of(std::span<const Report> reports, WallTime from,
                                       WallTime to) {
  std::set<TimeSource> sources;
  for (const Report& report : reports) {
    if (report.time >= from && report.time < to) {
      sources.insert(report.timing);
    }
  }
  return sources;
}

inline void expect_delivered(const sim::Tally& tally, double share) {
  EXPECT_GE(tally.five_stations.total().value(), share);
  EXPECT_LT(tally.horizontal_m.quantile(0.999), 150);
}

}  // namespace wam::recording::timed
