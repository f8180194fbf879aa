// Networks that GNSS and aircraft time, judged by the scorer.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <deque>
#include <functional>
#include <map>
#include <random>
#include <ranges>
#include <set>

#include "base/scratch_folder.h"
#include "engine/calibration/context.h"
#include "engine/calibration/sources/clock_errors.h"
#include "engine/mode_s/test_flights.h"
#include "feed/report_json.h"
#include "radio/adsb.h"
#include "radio/lost_lock.h"
#include "radio/mode_s.h"
#include "recording/block_sorter.h"
#include "recording/file_ticks.h"
#include "recording/sorted_block.h"
#include "sim/run_files.h"
#include "sim/scoring/score.h"

namespace wam::recording {
namespace {

using engine::Report;
using engine::TimeSource;
using testing::ElementsAre;
using Settings = std::map<std::string, double>;

Settings operator|(const Settings& usual, Settings changes) {
  changes.insert(usual.begin(), usual.end());
  return changes;
}

Settings all_gnss() {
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

Settings crystals() {
  return all_gnss() | Settings{{"clocks.gnss_share", 0},
                               {"clocks.crystal_share", 0.5},
                               {"clocks.counter_share", 0.5}};
}

Settings attacked() {
  return all_gnss() |
         Settings{{"interference.station_share", 0.25},  {"interference.jam_from_s", 8},
                  {"interference.jam_until_s", 15},      {"interference.spoof_from_s", 15},
                  {"interference.spoof_until_s", 30},    {"interference.drag_ns_per_s", 100},
                  {"interference.adsb_drag_m_per_s", 50}};
}

Settings three_regions() {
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

std::vector<Report> run(Pipeline& pipeline, std::span<const TickOrder> orders) {
  std::vector<Report> reports;
  auto next = orders.begin();
  pipeline.run([&] { return next != orders.end() ? std::optional(*next++) : std::nullopt; },
               [&](const TickResult& result) {
                 std::ranges::copy(result.publication.reports, std::back_inserter(reports));
               },
               1);
  return reports;
}

std::vector<Report> run(std::span<const TickOrder> orders) {
  Pipeline pipeline;
  return run(pipeline, orders);
}

std::set<TimeSource> sources_of(std::span<const Report> reports, WallTime from, WallTime to) {
  std::set<TimeSource> sources;
  for (const Report& report : reports) {
    if (report.time >= from && report.time < to) {
      sources.insert(report.timing);
    }
  }
  return sources;
}

void expect_delivered(const sim::Tally& tally, double share) {
  EXPECT_GE(tally.five_stations.total().value(), share);
  EXPECT_LT(tally.horizontal_m.quantile(0.999), 150);
}

TEST(TimeSources, GnssNeedsNoBeaconAndNoCableDelays) {
  const Flight flight(all_gnss(), 11, 20);
  const std::vector<Report> reports = run(flight.ticks());
  expect_delivered(flight.score(reports), 0.99);
  EXPECT_LT(flight.score(reports).horizontal_m.quantile(0.95), 20);
  EXPECT_THAT(sources_of(reports, flight.start, flight.start + 20s),
              ElementsAre(TimeSource::kGnss));
}

TEST(TimeSources, AStationThatIsNotDeclaredStillNeedsABeacon) {
  Flight flight(all_gnss(), 11, 8);
  for (Station& station : flight.network.stations) {
    station.clock = station.id % 4 == 0 ? ClockSource::kBeacon : station.clock;
  }
  const std::vector<Report> reports = run(flight.ticks());
  EXPECT_GT(reports.size(), 50U);
  for (const Report& report : reports) {
    ASSERT_TRUE(std::ranges::none_of(report.stations, [](StationId id) { return id % 4 == 0; }));
  }
}

TEST(TimeSources, AircraftOverruleGnssThatIsJammedAndThenSpoofed) {
  const Flight flight(attacked(), 12, 40);
  const std::vector<Report> reports = run(flight.ticks());
  expect_delivered(flight.score(reports, sim::kInterfered), 0.97);
  EXPECT_TRUE(
      sources_of(reports, flight.start + 20s, flight.start + 30s).contains(TimeSource::kAircraft));
}

// That share of the network is jammed, and then spoofed.
Flight spoofed_flight(double share, std::uint64_t seed) {
  return {attacked() | Settings{{"beacons.share", 1},
                                {"interference.station_share", share},
                                {"interference.jam_until_s", 20},
                                {"interference.spoof_from_s", 20}},
          seed, 30};
}

std::set<StationId> named_as(engine::InterferenceKind kind, std::span<const TickOrder> orders) {
  std::set<StationId> named;
  auto next = orders.begin();
  Pipeline pipeline;
  pipeline.run([&] { return next != orders.end() ? std::optional(*next++) : std::nullopt; },
               [&](const TickResult& result) {
                 const auto verdict = result.publication.verdict.value_or(engine::Verdict{});
                 for (const engine::Interference& event : verdict.interference) {
                   if (event.kind == kind) {
                     named.insert(event.stations.begin(), event.stations.end());
                   }
                 }
               },
               1);
  return named;
}

TEST(TimeSources, TheSoundHalfOfANetworkIsNotNamedAsSpoofed) {
  for (const std::uint64_t seed : {47, 48, 71, 118}) {
    const Flight flight = spoofed_flight(0.5, seed);
    EXPECT_THAT(named_as(engine::InterferenceKind::kSpoofing, flight.ticks()),
                testing::IsSubsetOf(flight.struck))
        << seed;
  }
}

// journal/bugs/sound-half-named-as-spoofed.md
TEST(KnownBug, TheSpoofedHalfOfANetworkCanGoUnnamed) {
  std::size_t fewest = 99;
  for (const std::uint64_t seed : {47, 48, 71}) {
    const Flight flight = spoofed_flight(0.5, seed);
    fewest = std::min(fewest, named_as(engine::InterferenceKind::kSpoofing, flight.ticks()).size());
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(fewest, 2U), "fewest");
}

Flight stepped_flight(double share, double adsb_step_m, std::uint64_t seed) {
  return {all_gnss() | Settings{{"interference.station_share", share},
                                {"interference.spoof_from_s", 12},
                                {"interference.spoof_until_s", 30},
                                {"interference.step_ns", 3000},
                                {"interference.adsb_step_m", adsb_step_m}},
          seed, 25};
}

TEST(TimeSources, SpoofingOfMostStationsIsNotBlamedOnTheOthers) {
  for (const double adsb_step_m : {0, 600}) {
    const Flight flight = stepped_flight(0.7, adsb_step_m, 31);
    const std::set<StationId> named = named_as(engine::InterferenceKind::kSpoofing, flight.ticks());
    EXPECT_THAT(named, testing::IsSubsetOf(flight.struck));
    EXPECT_TRUE(adsb_step_m == 0 || named.size() > flight.struck.size() / 2);
  }
}

TEST(KnownBug, SpoofingOfAllButACornerIsBlamedOnTheCorner) {
  const Flight flight = stepped_flight(0.85, 0, 1001);
  const std::set<StationId> named = named_as(engine::InterferenceKind::kSpoofing, flight.ticks());
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(named, testing::IsSubsetOf(flight.struck)), "named");
}

// Nothing tells that from a whole picture that is shifted.
TEST(TimeSources, AdsbThatHasAlwaysBeen180MOffDegradesTheVerdict) {
  for (const double off_m : {0, 180}) {
    const Flight flight(all_gnss() | Settings{{"traffic.most_adsb_lag_s", 1},
                                              {"interference.station_share", 1},
                                              {"interference.spoof_until_s", 30},
                                              {"interference.adsb_step_m", off_m}},
                        5, 25);
    const std::vector<TickOrder> orders = flight.ticks();
    auto next = orders.begin();
    engine::Verdict last;
    Pipeline().run([&] { return next != orders.end() ? std::optional(*next++) : std::nullopt; },
                   [&](const TickResult& it) { last = it.publication.verdict.value_or(last); }, 1);
    EXPECT_EQ(last.has(engine::Cause::kAdsbDisagrees), off_m > 0);
  }
}

TEST(TimeSources, ASpoofedThirdOfANetworkIsNamed) {
  for (const std::uint64_t seed : {47, 48, 71}) {
    const Flight flight = spoofed_flight(0.35, seed);
    const std::set<StationId> named = named_as(engine::InterferenceKind::kSpoofing, flight.ticks());
    EXPECT_GT(named.size(), 2U) << seed;
    EXPECT_THAT(named, testing::IsSubsetOf(flight.struck)) << seed;
  }
}

TEST(TimeSources, ASpoofersStepsAreNotNamedAsJamming) {
  const Flight flight(all_gnss() | Settings{{"beacons.share", 1},
                                            {"interference.station_share", 0.25},
                                            {"interference.spoof_from_s", 12},
                                            {"interference.spoof_until_s", 24},
                                            {"interference.step_ns", 3000}},
                      30, 32);
  const std::vector<TickOrder> orders = flight.ticks();
  EXPECT_THAT(named_as(engine::InterferenceKind::kJamming, orders), testing::IsEmpty());
  EXPECT_GT(named_as(engine::InterferenceKind::kSpoofing, orders).size(), 2U);
}

TEST(TimeSources, BeaconsWaitUntilADragIsOver) {
  const Flight flight(attacked() | Settings{{"beacons.share", 1}}, 12, 50);
  const std::vector<Report> reports = run(flight.ticks());
  expect_delivered(flight.score(reports, sim::kInterfered), 0.97);
  EXPECT_TRUE(
      sources_of(reports, flight.start + 27s, flight.start + 30s).contains(TimeSource::kAircraft));
  EXPECT_THAT(sources_of(reports, flight.start + 47s, flight.start + 50s),
              ElementsAre(TimeSource::kBeacon));
}

// The most by which two neighbours' clocks differ from those of `right`, beyond their stated error.
double unstated_error_ns(const engine::ClockTable& table, const engine::ClockTable& right,
                         StationTime at) {
  struct Error {
    engine::Arrival arrival;
    double ns;
  };
  std::vector<Error> errors;
  double most_ns = 0;
  for (const engine::Site& site : table.sites().all()) {
    const auto calibrated = table.calibrate(site.id, at, -2000);
    const auto* const arrival = std::get_if<engine::Arrival>(&calibrated);
    if (arrival == nullptr || right.refuses(arrival->station())) {
      continue;
    }
    const auto ns = static_cast<double>(
        (arrival->time() - right.rough_time(arrival->station(), at).value()).count());
    for (const auto& [other, other_ns] : errors) {
      if (other.island() == arrival->island() &&
          right.island_of(other.station()) == right.island_of(arrival->station()) &&
          (table.sites()[other.station()].position_ecef_m - site.position_ecef_m).norm() < 80e3) {
        most_ns = std::max(most_ns, std::abs(ns - other_ns) - 5 * std::sqrt(arrival->lasting_ns2() +
                                                                            other.lasting_ns2()));
      }
    }
    errors.push_back({*arrival, ns});
  }
  return most_ns;
}

// Whole cells step back together, so beacons and regions agree two by two, but close no loop.
TEST(TimeSources, BeaconsThatTakeOverAfterAnAttackStateTheirError) {
  const Flight flight(all_gnss() | Settings{{"network.area_km2", 260'000},
                                            {"network.stations", 150},
                                            {"network.airports", 8},
                                            {"traffic.aircraft", 400},
                                            {"traffic.mode_ac_share", 0},
                                            {"beacons.share", 1},
                                            {"faults_per_minute.clock_step", 0},
                                            {"faults_per_minute.reboot", 0},
                                            {"interference.station_share", 0.45},
                                            {"interference.spoof_from_s", 6},
                                            {"interference.spoof_until_s", 14},
                                            {"interference.drag_ns_per_s", 250}},
                      3, 28);
  const std::vector<TickOrder> orders = flight.ticks();
  std::vector<std::pair<StationTime, engine::ClockTable>> tables;
  auto next = orders.begin();
  Pipeline().run([&] { return next != orders.end() ? std::optional(*next++) : std::nullopt; },
                 [&](const TickResult& result) {
                   const engine::Tick& tick = result.context.tick();
                   if (tick.time > flight.start + 16s && tick.time < flight.start + 28s &&
                       tick.number % 4 == 0) {
                     tables.emplace_back(StationTime{tick.time.ns}, result.context.clocks());
                   }
                 },
                 1);
  double most_ns = 0;
  for (const auto& [at, table] : tables) {
    most_ns = std::max(most_ns, unstated_error_ns(table, tables.back().second, at));
  }
  EXPECT_LT(most_ns, 300);
}

// Reports fall due before any region can know of the step.
TEST(TimeSources, FixesThatOneStepMovesDoNotBearEachOtherOut) {
  const Flight flight(all_gnss() | Settings{{"network.area_km2", 15'000},
                                            {"network.stations", 10},
                                            {"interference.station_share", 0.4},
                                            {"interference.spoof_from_s", 12},
                                            {"interference.spoof_until_s", 16},
                                            {"interference.step_ns", 600}},
                      25, 20);
  const sim::Tally tally = flight.score(run(flight.ticks()));
  expect_delivered(tally, 0.95);
  EXPECT_EQ(tally.inaccurate.value(), 0);
}

TEST(TimeSources, AllCallRepliesTestTheStampsOfShortFramesWhereNoOthersDo) {
  const Flight flight(all_gnss(), 21, 20);
  const StationId faulty = flight.network.stations[5].id;
  const std::vector<Report> reports = run(flight.ticks([&](FileTick& tick, Network&) {
    std::erase_if(tick.rows, [](const Reception& row) {
      return row.frame.size == 7 && downlink_format(row.frame) != 11;
    });
    for (Reception& row : tick.rows) {
      row.arrival = row.arrival + (row.station == faulty && row.frame.size == 7 ? 3us : 0us);
    }
  }));
  expect_delivered(flight.score(reports), 0.97);
  EXPECT_TRUE(std::ranges::none_of(reports, [&](const Report& report) {
    return report.time > flight.start + 15s && std::ranges::binary_search(report.stations, faulty);
  }));
}

TEST(TimeSources, ALostLockHandsAStationOverToAircraft) {
  const Flight flight(all_gnss(), 18, 20);
  const StationId jammed = flight.network.stations[5].id;
  const std::vector<Report> reports = run(flight.ticks([&](FileTick& tick, Network&) {
    const auto row = std::ranges::find(tick.rows, jammed, &Reception::station);
    if (row != tick.rows.end() && tick.tick.time > flight.start + 12s &&
        tick.tick.number % 20 == 0) {
      row->frame = kLostLock;
    }
  }));
  expect_delivered(flight.score(reports), 0.99);
  EXPECT_THAT(sources_of(reports, flight.start + 14s, flight.start + 20s),
              ElementsAre(TimeSource::kGnss, TimeSource::kAircraft));
  for (const Report& report : reports) {
    if (report.time > flight.start + 14s) {
      ASSERT_EQ(report.timing == TimeSource::kAircraft,
                std::ranges::binary_search(report.stations, jammed));
    }
  }
}

TEST(TimeSources, AircraftAloneTimeFreeClocksOverSeveralRegions) {
  const Flight flight(crystals() | three_regions(), 13, 16);
  const std::vector<Report> reports = run(flight.ticks());
  expect_delivered(flight.score(reports), 0.97);
  EXPECT_THAT(sources_of(reports, flight.start, flight.start + 20s),
              ElementsAre(TimeSource::kAircraft));
}

// Clocks that were set by these claims would put every report as far off.
TEST(TimeSources, ClaimsThatAreAllShiftedAlikeMoveNoReport) {
  const Flight flight(crystals() | Settings{{"interference.station_share", 1},
                                            {"interference.spoof_from_s", 0},
                                            {"interference.spoof_until_s", 100},
                                            {"interference.adsb_step_m", 400}},
                      14, 20);
  const sim::Tally tally = flight.score(run(flight.ticks()));
  expect_delivered(tally, 0.97);
  EXPECT_LT(tally.horizontal_m.quantile(0.95), 25);
}

TEST(TimeSources, BeaconsPrevailAndTheirLossCostsNothing) {
  const Flight flight(crystals() | Settings{{"beacons.share", 1}}, 15, 25);
  const std::vector<Report> reports = run(flight.ticks([&](FileTick& tick, Network& network) {
    for (Beacon& beacon : network.beacons) {
      beacon.enabled = tick.tick.time < flight.start + 15s;
    }
  }));
  expect_delivered(flight.score(reports), 0.99);
  EXPECT_TRUE(
      sources_of(reports, flight.start + 10s, flight.start + 15s).contains(TimeSource::kBeacon));
  EXPECT_THAT(sources_of(reports, flight.start + 18s, flight.start + 25s),
              ElementsAre(TimeSource::kAircraft));
}

TEST(TimeSources, AFreeClockLapsesTwoSecondsAfterItsLastReply) {
  const Flight flight(crystals() | Settings{{"traffic.mode_ac_share", 0.3}}, 16, 20);
  const WallTime quiet = flight.start + 14s;
  const std::vector<Report> reports = run(flight.ticks([&](FileTick& tick, Network&) {
    std::erase_if(tick.rows, [&](const Reception& row) {
      return row.delivered > quiet && !row.frame.is_mode_ac();
    });
  }));
  EXPECT_FALSE(sources_of(reports, quiet, quiet + 2s).empty());
  EXPECT_TRUE(sources_of(reports, quiet + 2s, quiet + 10s).empty());
}

TEST(TimeSources, AGnssClockLapsesAsSoonAndReportsStateItsTrueAge) {
  const Flight flight(all_gnss() | Settings{{"traffic.mode_ac_share", 0.3}}, 16, 20);
  const WallTime quiet = flight.start + 14s;
  const std::vector<Report> reports = run(flight.ticks([&](FileTick& tick, Network&) {
    std::erase_if(tick.rows, [&](const Reception& row) {
      return row.delivered > quiet && !row.frame.is_mode_ac();
    });
  }));
  EXPECT_FALSE(sources_of(reports, quiet + 1s, quiet + 2s).empty());
  for (const Report& report : reports) {
    ASSERT_LT(report.time - quiet, 2s);
    ASSERT_GE(report.calibration_age_ms * 1ms, report.time - quiet);
  }
}

TEST(TimeSources, AGnssStationThatFallsSilentIsSoonUnusable) {
  const Flight flight(all_gnss(), 22, 14);
  const auto is_dead = [](StationId id) { return id % 2 == 0; };
  const std::vector<TickOrder> orders = flight.ticks([&](FileTick& tick, Network&) {
    std::erase_if(tick.rows, [&](const Reception& row) {
      return is_dead(row.station) && row.delivered > flight.start + 9s;
    });
  });
  engine::NetworkHealth health;
  auto next = orders.begin();
  Pipeline().run([&] { return next != orders.end() ? std::optional(*next++) : std::nullopt; },
                 [&](const TickResult& result) {
                   if (result.context.tick().time < flight.start + 13s) {
                     health = result.context.health();
                   }
                 },
                 1);
  EXPECT_GT(std::ranges::count_if(health.stations, &engine::StationHealth::usable), 5);
  for (const engine::StationHealth& station : health.stations) {
    EXPECT_FALSE(station.usable && is_dead(station.id)) << station.id;
  }
}

Settings without_adsb() {
  return all_gnss() | Settings{{"network.area_km2", 12'000},
                               {"network.stations", 12},
                               {"traffic.aircraft", 24},
                               {"traffic.adsb_share", 0},
                               {"special_traffic.impostors", 0}};
}

// From 12 s to 17 s, each station's stamps are late by what `slip_of` gives.
std::vector<Report> run_with_slips(const Flight& flight,
                                   const std::function<Duration(StationId)>& slip_of) {
  return run(flight.ticks([&](FileTick& tick, Network&) {
    for (Reception& row : tick.rows) {
      if (row.delivered > flight.start + 12s && row.delivered < flight.start + 17s) {
        row.arrival = row.arrival + slip_of(row.station);
      }
    }
  }));
}

TEST(TimeSources, AGnssReceiverThatSlipsByACodePeriodSilencesNoOther) {
  const Flight flight(without_adsb(), 23, 25);
  for (const Station& station : flight.network.stations | std::views::take(4)) {
    const auto slip_of = [&](StationId id) { return id == station.id ? 1ms : 0ms; };
    expect_delivered(flight.score(run_with_slips(flight, slip_of)), 0.97);
  }
}

TEST(TimeSources, ARegionThatLosesAllItsClocksFindsThemAgainByGnss) {
  const Flight flight(without_adsb(), 24, 40);
  const auto slip_of = [](StationId id) { return id * 7919 % 13 * 100us; };
  expect_delivered(flight.score(run_with_slips(flight, slip_of)), 20.0 / 30);
}

TEST(TimeSources, RepliesThatARadarDrawsTwiceTimeTheStations) {
  const Flight flight(without_adsb(), 26, 20);
  const std::vector<Report> reports = run(flight.ticks([](FileTick& tick, Network&) {
    for (Reception row : std::vector(tick.rows)) {
      if (!row.frame.is_mode_ac()) {
        row.arrival = row.arrival - 7ms;
        tick.rows.push_back(row);
      }
    }
    std::ranges::stable_sort(tick.rows, {}, &Reception::arrival);
  }));
  expect_delivered(flight.score(reports), 0.97);
}

TEST(TimeSources, FreeClocksStartWithStampsInWholeSamples) {
  const Flight flight(crystals() | Settings{{"traffic.aircraft", 24}}, 27, 25);
  const std::vector<Report> reports = run(flight.ticks([](FileTick& tick, Network&) {
    for (Reception& row : tick.rows) {
      row.arrival.ns -= row.arrival.ns % 1250 * 3 % 1250 / 3;  // 2.4 MHz.
    }
  }));
  expect_delivered(flight.score(reports, sim::kModeS), 0.8);
}

TEST(TimeSources, FreeClocksStartThoughMostClaimsAreFalse) {
  const Flight flight(crystals() | Settings{{"traffic.false_adsb_share", 0}}, 28, 25);
  std::optional<Frame> first;
  const std::vector<Report> reports = run(flight.ticks([&](FileTick& tick, Network&) {
    for (Reception& row : tick.rows) {
      if (adsb_position(row.frame) && row.frame.bytes[3] % 10 > 2) {
        first = first.value_or(row.frame);  // All claim its place.
        std::copy_n(first->bytes.begin() + 7, 4, row.frame.bytes.begin() + 7);
        row.frame.bytes[6] ^= (row.frame.bytes[6] ^ first->bytes[6]) & 7;
        std::fill_n(row.frame.bytes.begin() + 11, 3, 0);
        row.frame = engine::test_flights::sealed(row.frame, 0);
      }
    }
  }));
  expect_delivered(flight.score(reports), 0.9);
}

TEST(TimeSources, FreeClocksAreFoundInASecondArea) {
  Flight flight(without_adsb(), 29, 20);
  // The same sky flies over a copy of the network, far to the east, in which a third run free.
  constexpr StationId kCopy = 300;
  const auto is_free = [](StationId id) { return id >= kCopy && id % 3 == 0; };
  for (Station station : std::vector(flight.network.stations)) {
    station.id += kCopy;
    station.position.lon_deg += station.position.lon_deg < 160 ? 15 : -345;
    station.clock = is_free(station.id) ? ClockSource::kFree : station.clock;
    flight.network.stations.push_back(station);
  }
  const std::vector<Report> reports = run(flight.ticks([&](FileTick& tick, Network&) {
    for (Reception row : std::vector(tick.rows)) {
      if (!row.frame.is_mode_ac() && has_altitude_field(row.frame)) {
        row.station += kCopy;
        row.frame.bytes.at(row.frame.size - 1) ^= 0x55;  // Another address.
        row.arrival = row.arrival + (is_free(row.station) ? row.station * 20us : 0us);
        tick.rows.push_back(row);
      }
    }
  }));
  std::set<StationId> used;
  for (const Report& report : reports) {
    used.insert(report.stations.begin(), report.stations.end());
  }
  EXPECT_GT(std::ranges::count_if(used, is_free), 2);
  for (const StationId id : used) {
    EXPECT_TRUE(id >= kCopy || used.contains(id + kCopy)) << id;
  }
}

TEST(TimeSources, HalfANetworkOnALateBackhaulDoesNotSilenceTheOtherHalf) {
  const Flight flight(all_gnss(), 25, 35);
  const auto reports_with = [&](Duration delay) {
    std::deque<Reception> on_the_way;
    return std::ssize(run(flight.ticks([&](FileTick& tick, Network&) {
      const auto late = std::ranges::stable_partition(tick.rows, [&](const Reception& row) {
        return row.station % 2 == 0 || row.delivered < flight.start + 8s;
      });
      on_the_way.insert(on_the_way.end(), late.begin(), late.end());
      tick.rows.erase(late.begin(), late.end());
      for (; !on_the_way.empty() && on_the_way.front().delivered + delay < tick.tick.time;
           on_the_way.pop_front()) {
        tick.rows.push_back(on_the_way.front());
        tick.rows.back().delivered = on_the_way.front().delivered + delay;
      }
    })));
  };
  EXPECT_GT(reports_with(2500ms), reports_with(1h) * 98 / 100);
}

TEST(TimeSources, FreeClocksComeBackAfterEveryStationHasBeenSilent) {
  const Flight flight(crystals(), 19, 60);
  const std::vector<Report> reports = run(flight.ticks([&](FileTick& tick, Network&) {
    if (tick.tick.time > flight.start + 5s && tick.tick.time < flight.start + 50s) {
      tick.rows.clear();
    }
  }));
  expect_delivered(flight.score(reports), 8.0 / 50);
}

// tests/checker/faulty-time-sources.toml, with a stop that ends as the jamming does.
TEST(TimeSources, TheFirstReportsAfterAStopAreRight) {
  const Flight flight({{"network.area_km2", 130'000},
                       {"network.stations", 72},
                       {"network.airports", 4},
                       {"traffic.aircraft", 600},
                       {"faults_per_minute.link_stall", 30},
                       {"faults_per_minute.backhaul_stall", 1},
                       {"faults_per_minute.dropout", 1},
                       {"clocks.gnss_share", 0.7},
                       {"clocks.counter_share", 0.3},
                       {"clocks.declare", 1},
                       {"beacons.share", 0.2},
                       {"interference.station_share", 0.25},
                       {"interference.jam_from_s", 40},
                       {"interference.jam_until_s", 70},
                       {"standing_faults.misplaced_station", 1}},
                      8105, 80);
  std::optional<WallTime> first;
  const sim::Tally tally = flight.score(run(flight.ticks([&](FileTick& tick, Network&) {
    std::erase_if(tick.rows, [&](const Reception& row) {
      first = first.value_or(row.delivered);
      return row.delivered > *first + 63400ms && row.delivered < *first + 70s;
    });
  })));
  EXPECT_EQ(tally.inaccurate.value(), 0);
  expect_delivered(tally, 0.92);
}

// The agents hand over their last 2 s at once, and those begin before the step.
TEST(TimeSources, AStepOfGnssDuringAStopSpoilsNoReport) {
  const Flight flight({{"network.area_km2", 81'000},
                       {"network.stations", 45},
                       {"network.airports", 2},
                       {"traffic.aircraft", 60},
                       {"traffic.mode_ac_share", 0.1},
                       {"faults_per_minute.link_stall", 0},
                       {"faults_per_minute.backhaul_stall", 0},
                       {"clocks.gnss_share", 1},
                       {"clocks.declare", 1},
                       {"beacons.share", 0},
                       {"interference.station_share", 0.5},
                       {"interference.spoof_from_s", 24.5},
                       {"interference.spoof_until_s", 200},
                       {"interference.step_ns", 1000}},
                      3155, 32);
  std::vector<Reception> backlog;
  const sim::Tally tally = flight.score(run(flight.ticks([&](FileTick& tick, Network&) {
    if (tick.tick.time > flight.start + 26s) {
      tick.rows.insert(tick.rows.begin(), backlog.begin(), backlog.end());
      backlog.clear();
    } else if (tick.tick.time > flight.start + 24s) {
      std::ranges::copy(std::exchange(tick.rows, {}), std::back_inserter(backlog));
    } else if (tick.tick.time > flight.start + 20s) {
      tick.rows.clear();
    }
  })));
  EXPECT_EQ(tally.inaccurate.value(), 0);
  expect_delivered(tally, 15.0 / 22);
}

TEST(TimeSources, StampsThatAreNonsenseOrMillisecondsOffGnssDoNoHarm) {
  const Flight flight(all_gnss(), 20, 20);
  std::mt19937_64 random(flight.start.ns);
  const std::vector<Report> reports = run(flight.ticks([&](FileTick& tick, Network&) {
    for (Reception& row : tick.rows) {
      row.arrival = row.arrival + row.station * 7919 % 101 * 300us;
      if (random() % 50 == 0) {
        row.arrival.ns = static_cast<std::int64_t>(random() % kLatestTimeNs);
      }
    }
  }));
  expect_delivered(flight.score(reports), 0.97);
}

TEST(TimeSources, DistantStationsDoNotThinTheSampleThatFreeClocksNeed) {
  const Flight flight(crystals() | Settings{{"traffic.aircraft", 20}}, 5, 40);
  const auto orders = flight.ticks([](FileTick&, Network& network) {
    for (auto id = static_cast<StationId>(network.stations.size()); id < 850; ++id) {
      network.stations.push_back(
          {.id = 10'000 + id, .name = "far", .position = {-60, id * 0.1, 0}});
    }
  });
  expect_delivered(flight.score(run(orders)), 0.8);
}

TEST(TimeSources, BlocksHaveTheSampleThatOneProcessTakes) {
  const Flight flight(crystals() | Settings{{"traffic.aircraft", 150}}, 5, 3);
  std::size_t sampled = 0;
  BlockSorter sorter;
  static_cast<void>(flight.ticks([&](FileTick& tick, Network& network) {
    while (network.stations.size() < 850) {
      network.stations.push_back({.id = network.stations.back().id + 1});
    }
    engine::TickInput direct;
    order_of(tick, std::make_shared<const Network>(network)).deal(direct);
    engine::CommonInput stored;
    const Bytes block = sorter.sort(traffic_of(tick, network), &network);
    ASSERT_TRUE(BlockDealer(block).deal_common(stored));
    ASSERT_TRUE(stored.receptions == direct.common.receptions);
    sampled += stored.receptions.size();
  }));
  EXPECT_GT(sampled, 500U);
}

// What the gate is given in each tick.
std::vector<engine::ClockErrors> clock_errors_of(const Flight& flight) {
  const std::vector<TickOrder> orders = flight.ticks();
  std::vector<engine::ClockErrors> all;
  auto next = orders.begin();
  Pipeline().run([&] { return next != orders.end() ? std::optional(*next++) : std::nullopt; },
                 [&](const TickResult& result) { all.push_back(*result.context.clock_errors()); },
                 1);
  return all;
}

std::size_t suspected_stations(const engine::ClockErrors& errors) {
  std::set<StationId> stations;
  for (const auto& open : errors.open_faults) {
    for (const engine::OpenFault& each : open->faults) {
      if (each.fault.is_of_a_station()) {
        stations.insert(each.fault.subject);
      }
    }
  }
  return stations.size();
}

Settings six_hearers() {
  return all_gnss() | Settings{{"radio.fewest_hearing", 6}, {"radio.most_hearing", 6}};
}

TEST(TimeSources, EvidenceAcquitsStationsThoughOnlySixHearEachReply) {
  const auto all =
      clock_errors_of(Flight(six_hearers() | Settings{{"traffic.aircraft", 150}}, 3, 20));

  EXPECT_GE(all.back().homes.size(), 18U);
  EXPECT_LE(suspected_stations(all.back()), 4U);
}

TEST(TimeSources, StationsThatBeaconsTimeAreNoSuspectsOnceTheFitHasTestedThem) {
  const Settings thin = six_hearers() | Settings{{"traffic.aircraft", 7}};

  EXPECT_GE(suspected_stations(clock_errors_of(Flight(thin, 3, 60)).back()), 15U);
  EXPECT_LE(suspected_stations(
                clock_errors_of(Flight(thin | Settings{{"beacons.share", 1}}, 3, 60)).back()),
            4U);
}

TEST(TimeSources, TicksShareTheirListsOfOpenFaults) {
  const auto all =
      clock_errors_of(Flight(six_hearers() | Settings{{"traffic.aircraft", 15}}, 3, 20));
  std::set<std::shared_ptr<const engine::OpenFaults>> lists;
  for (const engine::ClockErrors& errors : std::span(all).last(10s / engine::kTickLength)) {
    lists.insert(errors.open_faults.at(0));
  }

  EXPECT_GE(lists.size(), 5U);
  EXPECT_LE(lists.size(), 20U);
}

TEST(TimeSources, RegionsGiveTheSameBytesInAnyOrder) {
  const Flight flight(attacked() | three_regions(), 17, 10);
  const engine::ForEach backwards = [](std::size_t count, const auto& job) {
    while (count > 0) {
      job(--count);
    }
  };
  engine::Calibrator one;
  engine::Calibrator other;
  engine::TickInput input;
  for (const TickOrder& order : flight.ticks()) {
    input.clear();
    order.deal(input);
    static_cast<void>(one.step(order.tick, order.network, input.common));
    static_cast<void>(
        other.step(order.tick, order.network, input.common, {}, engine::kOldestReport, backwards));
  }
  EXPECT_GT(one.save().size(), 200'000U);
  EXPECT_TRUE(one.save() == other.save());
}

TEST(TimeSources, EditsCostNoClockAndALoadedCopyStaysTheSame) {
  const Flight flight(
      attacked() | three_regions() |
          Settings{
              {"clocks.gnss_share", 0.6}, {"clocks.counter_share", 0.4}, {"beacons.share", 0.2}},
      17, 16);
  const std::vector<TickOrder> orders = flight.ticks([&](FileTick& tick, Network& network) {
    network.stations[3].enabled = (tick.tick.time - flight.start) / 3s % 2 == 0;
  });
  Pipeline original;
  std::vector<Report> all;
  for (std::span<const TickOrder> rest = orders; !rest.empty();) {
    const auto piece = rest.first(std::min<std::size_t>(rest.size(), 37));
    rest = rest.subspan(piece.size());
    Checkpoint ours;
    original.save(ours);
    Pipeline copy = Pipeline::load(ours).value();
    const std::vector<Report> reports = run(original, piece);
    ASSERT_TRUE(reports == run(copy, piece)) << ours.tick.number;
    Checkpoint theirs;
    original.save(ours);
    copy.save(theirs);
    ASSERT_TRUE(serial::encode(ours) == serial::encode(theirs)) << ours.tick.number;
    std::ranges::copy(reports, std::back_inserter(all));
  }
  expect_delivered(flight.score(all), 0.97);
}

}  // namespace
}  // namespace wam::recording
