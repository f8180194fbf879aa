// Networks whose GNSS is jammed or spoofed, judged by the scorer.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <ranges>

#include "engine/calibration/context.h"
#include "engine/calibration/sources/clock_errors.h"
#include "radio/lost_lock.h"
#include "radio/mode_s.h"
#include "timed_flight.h"

namespace wam::recording::timed {
namespace {

using testing::ElementsAre;

TEST(TimeSources, AircraftOverruleGnssThatIsJammedAndThenSpoofed) {
  const Flight flight(attacked(), 12, 40);
  const std::vector<Report> reports = run(flight.ticks());
  expect_delivered(flight.score(reports, sim::kInterfered), 0.97);
  EXPECT_TRUE(
      sources_of(reports, flight.start + 20s, flight.start + 30s).contains(TimeSource::kAircraft));
}

// Among 100 stations with no beacon and two crowds, 14 are pulled by 3.4 µs and let go.
double worst_5_s_of_a_return(std::uint64_t seed, double release_within_s) {
  const Flight flight(all_gnss() | Settings{{"network.area_km2", 180'000},
                                            {"network.stations", 100},
                                            {"network.airports", 5},
                                            {"network.hubs", 2},
                                            {"traffic.aircraft", 400},
                                            {"corridor.count", 2},
                                            {"corridor.aircraft", 160},
                                            {"corridor.mode_ac_share", 0.25},
                                            {"special_traffic.impostors", 0},
                                            {"faults_per_minute.link_stall", 45},
                                            {"faults_per_minute.backhaul_stall", 1.8},
                                            {"faults_per_minute.dropout", 1.8},
                                            {"faults_per_minute.clock_step", 0},
                                            {"faults_per_minute.reboot", 0},
                                            {"interference.station_share", 0.14},
                                            {"interference.spoof_from_s", 14},
                                            {"interference.spoof_until_s", 34},
                                            {"interference.drag_ns_per_s", 170},
                                            {"interference.adsb_drag_m_per_s", 50},
                                            {"interference.release_within_s", release_within_s}},
                      seed, 42);
  const sim::Tally tally = flight.score(run(flight.ticks()));
  expect_delivered(tally, 0.99);
  return tally.five_stations.worst_5_s().value();
}

TEST(TimeSources, ClocksThatStepBackTogetherCostACrowdLittle) {
  EXPECT_GT(worst_5_s_of_a_return(25, 0), 0.98);
}

TEST(TimeSources, ClocksThatStepBackOneByOneCostACrowdLittle) {
  EXPECT_GT(worst_5_s_of_a_return(4, 5), 0.97);
}

Settings six_aircraft() {
  return all_gnss() | Settings{{"traffic.aircraft", 6},
                               {"traffic.mode_ac_share", 0},
                               {"special_traffic.impostors", 0},
                               {"faults_per_minute.link_stall", 0},
                               {"faults_per_minute.backhaul_stall", 0},
                               {"faults_per_minute.dropout", 0},
                               {"faults_per_minute.clock_step", 0},
                               {"faults_per_minute.reboot", 0}};
}

// Of replies with an altitude.
using Path = std::pair<Address, StationId>;
std::optional<Path> path_of(const Reception& row) {
  return !row.frame.is_mode_ac() && mode_s_altitude(row.frame) && mode_s_sender(row.frame)
             ? std::optional(Path{mode_s_sender(row.frame)->address, row.station})
             : std::nullopt;
}

// The busiest, and the next that shares neither end with it.
std::pair<Path, Path> busiest_paths(const Flight& flight) {
  std::map<Path, int> counts;
  static_cast<void>(flight.ticks([&](FileTick& tick, Network&) {
    for (const Reception& row : tick.rows) {
      if (const auto path = path_of(row)) {
        ++counts[*path];
      }
    }
  }));
  const auto count_of = [](const auto& each) { return each.second; };
  const Path first = std::ranges::max_element(counts, {}, count_of)->first;
  std::erase_if(counts, [&](const auto& each) {
    return each.first.first == first.first || each.first.second == first.second;
  });
  return {first, std::ranges::max_element(counts, {}, count_of)->first};
}

int ticks_with(std::span<const TickOrder> orders,
               const std::function<bool(const engine::Context&)>& holds) {
  int count = 0;
  auto next = orders.begin();
  Pipeline().run([&] { return next != orders.end() ? std::optional(*next++) : std::nullopt; },
                 [&](const TickResult& result) { count += holds(result.context) ? 1 : 0; }, 1);
  return count;
}

bool is_in_upheaval(const engine::Context& context) {
  return !context.clock_errors()->upheavals.empty();
}

TEST(TimeSources, AnEchoThatComesAndGoesIsNoAttackEvenBesideAGlitch) {
  const Flight flight(six_aircraft(), 3, 60);
  const std::pair<Path, Path> paths = busiest_paths(flight);
  WallTime glitch_from = flight.start + 45s;
  const std::vector<TickOrder> orders = flight.ticks([&](FileTick& tick, Network&) {
    const Duration since = tick.tick.time - flight.start;
    for (Reception& row : tick.rows) {
      if (path_of(row) == paths.first && since > 20s && since % 5s < 1s) {
        row.arrival = row.arrival + 900ns;
      } else if (path_of(row) == paths.second && tick.tick.time > glitch_from) {
        row.arrival = row.arrival + 900ns;
        glitch_from = glitch_from + 5s;
      }
    }
  });
  EXPECT_EQ(ticks_with(orders, is_in_upheaval), 0);
  expect_delivered(flight.score(run(orders)), 0.95);
}

// It is deaf through an attack on others, and then hears one reply in two seconds.
TEST(TimeSources, AStationThatHearsLittleGetsItsClockBackAfterAnUpheaval) {
  const Flight flight(six_aircraft() | Settings{{"interference.station_share", 0.25},
                                                {"interference.spoof_from_s", 15},
                                                {"interference.spoof_until_s", 18},
                                                {"interference.step_ns", 2000}},
                      3, 100);
  const Path path = busiest_paths(flight).first;
  WallTime hears_from = flight.start + 60s;
  const std::vector<TickOrder> orders = flight.ticks([&](FileTick& tick, Network&) {
    std::erase_if(tick.rows, [&](const Reception& row) {
      if (path_of(row) == path && tick.tick.time > hears_from) {
        hears_from = tick.tick.time + 2s;
        return false;
      }
      return row.station == path.second && tick.tick.time > flight.start + 14s;
    });
  });
  EXPECT_GT(ticks_with(orders, is_in_upheaval), 0);
  EXPECT_GT(ticks_with(orders,
                       [&](const engine::Context& context) {
                         return context.tick().time > flight.start + 70s &&
                                std::ranges::any_of(
                                    context.health().stations, [&](const auto& station) {
                                      return station.id == path.second && station.usable;
                                    });
                       }),
            15s / engine::kTickLength);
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

// The sites are all sound, and far-heard beacons time them until `attack`.
void expect_no_site_moved(const Settings& attack, std::uint64_t seed) {
  const Flight flight(Settings{{"network.area_km2", 216'000},
                               {"network.stations", 120},
                               {"network.airports", 7},
                               {"traffic.mode_ac_share", 0},
                               {"radio.fewest_hearing", 30},
                               {"radio.most_hearing", 60},
                               {"clocks.gnss_share", 1},
                               {"clocks.declare", 1},
                               {"faults_per_minute.link_stall", 54},
                               {"faults_per_minute.backhaul_stall", 2},
                               {"faults_per_minute.dropout", 2},
                               {"faults_per_minute.clock_step", 0},
                               {"faults_per_minute.reboot", 0}} |
                          attack,
                      seed, 34);
  int upheavals = 0;
  const auto has_moved_a_site = [&](const engine::Context& context) {
    upheavals += is_in_upheaval(context) ? 1 : 0;
    return std::ranges::any_of(flight.network.stations, [&](const Station& station) {
      const engine::Sites& sites = context.sites();
      const Ecef& used = sites[sites.index_of(station.id).value()].position_ecef_m;
      return (used - to_ecef(station.position)).norm() > 50;
    });
  };
  EXPECT_EQ(ticks_with(flight.ticks(), has_moved_a_site), 0);
  EXPECT_GT(upheavals, 0);
}

// Those that step back would uphold each other as a camp of their beacon's cell.
TEST(TimeSources, AStepOfSomeHearersOfABeaconMovesNoSite) {
  expect_no_site_moved({{"traffic.aircraft", 60},
                        {"interference.station_share", 0.15},
                        {"interference.spoof_from_s", 10},
                        {"interference.spoof_until_s", 20},
                        {"interference.drag_ns_per_s", 100}},
                       224);
}

// The cell follows those that are dragged, and leaves its sound hearers behind.
TEST(TimeSources, NorDoesADragOfMostOfThem) {
  expect_no_site_moved({{"traffic.aircraft", 400},
                        {"interference.station_share", 0.4},
                        {"interference.jam_from_s", 4},
                        {"interference.jam_until_s", 10},
                        {"interference.spoof_from_s", 10},
                        {"interference.spoof_until_s", 30},
                        {"interference.drag_ns_per_s", 100}},
                       406);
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

}  // namespace
}  // namespace wam::recording::timed
