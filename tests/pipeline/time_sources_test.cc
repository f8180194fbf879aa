// Networks that GNSS and aircraft time, judged by the scorer.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <deque>
#include <random>
#include <ranges>
#include <set>

#include "engine/calibration/context.h"
#include "engine/calibration/sources/clock_errors.h"
#include "engine/mode_s/test_flights.h"
#include "radio/adsb.h"
#include "radio/lost_lock.h"
#include "radio/mode_s.h"
#include "recording/block_sorter.h"
#include "recording/sorted_block.h"
#include "timed_flight.h"

namespace wam::recording::timed {
namespace {

using testing::ElementsAre;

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
}  // namespace wam::recording::timed
