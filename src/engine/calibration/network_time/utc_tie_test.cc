// Report time follows UTC, whatever the stations' clocks and links do.
#include <gtest/gtest.h>

#include "engine/calibration/test_network.h"
#include "engine/estimation/dating.h"

namespace wam::engine {
namespace {

// The links of a GridNetwork take 10 to 80 ms, which UTC may be late by where clocks run free.
constexpr Duration kPromptLink = 60ms;

const GridPlan kSmall{.columns = 4, .rows = 2};

// The worst error meanwhile of any time scale on which a position could be solved.
Duration run_watching_utc(GridNetwork& grid, Duration duration) {
  Duration worst{};
  for (Duration done{}; done < duration; done += kTickLength) {
    grid.run(kTickLength);
    std::map<IslandId, std::vector<Duration>> errors;
    for (std::size_t index = 0; index < grid.stations.size(); ++index) {
      if (grid.usable(index)) {
        errors[std::get<Arrival>(grid.probe(index)).island()].push_back(grid.utc_error(index));
      }
    }
    for (auto& [island, all] : errors) {
      std::ranges::sort(all, std::greater{});
      worst = std::max(worst, all.size() >= kFewestArrivals ? all[kFewestArrivals - 1] : 0ns);
    }
  }
  return worst;
}

::testing::AssertionResult all_keep_utc(GridNetwork& grid, Duration within) {
  const Duration worst = run_watching_utc(grid, 2s);
  return ::testing::AssertionResult(worst < within && grid.usable_count() == grid.stations.size())
         << grid.usable_count() << " usable, " << to_seconds(worst) << " s off";
}

TEST(UtcTie, OneStrayStampAtEveryStationMovesNothing) {
  for (const Duration ahead : {Duration{350ms}, Duration{1400ms}, Duration{45s}, Duration{100s}}) {
    GridNetwork grid;
    grid.run(5s);
    for (GridStation& station : grid.stations) {
      station.fault = [ahead, done = false](Reception& reception, auto& /*more*/) mutable {
        reception.arrival = reception.arrival + (std::exchange(done, true) ? 0s : ahead);
      };
      ASSERT_LT(run_watching_utc(grid, 100ms), 2ms);
    }
    EXPECT_TRUE(all_keep_utc(grid, 2ms)) << to_seconds(ahead);
  }
}

TEST(UtcTie, StampsThatAgreeAreNotBelievedAgainstTheAgents) {
  for (const Duration off : {-900ms, -1000ms, -4000ms, 250ms, 18000ms}) {
    GridNetwork grid;
    for (GridStation& station : grid.stations) {
      station.start += off;
    }
    EXPECT_LT(run_watching_utc(grid, 4s), 2 * kPromptLink) << to_seconds(off);
    EXPECT_TRUE(all_keep_utc(grid, kPromptLink)) << to_seconds(off);
  }
}

TEST(UtcTie, AMinorityOfClocksThatMeetIsNotBelieved) {
  GridNetwork grid;
  for (std::size_t index = 0; index < grid.stations.size(); ++index) {
    grid.stations[index].start =
        index < 12 ? Duration{-200ms} : (2 * static_cast<int>(index) - 45) * 10s;
  }
  grid.run(4s);
  EXPECT_TRUE(all_keep_utc(grid, kPromptLink));
}

TEST(UtcTie, SlowCrystalsOfOneMakeDoNotTakeUtcAlong) {
  GridNetwork grid(kSmall);
  for (std::size_t index = 0; index < grid.stations.size(); ++index) {
    grid.stations[index].rate = -95e-6 + 0.15e-6 * static_cast<double>(index);
    grid.stations[index].start -= 150ms;
  }
  grid.run(4s);
  EXPECT_LT(run_watching_utc(grid, 70s), kPromptLink);
  EXPECT_EQ(grid.usable_count(), grid.stations.size());
}

TEST(UtcTie, CountersThatAgentsHaveJustSetAreNotTakenForUtc) {
  GridNetwork grid({.columns = 16});
  for (GridStation& station : grid.stations) {
    station.start = station.link_delay;
  }
  grid.run(4s);
  EXPECT_TRUE(all_keep_utc(grid, 20ms));
}

TEST(UtcTie, ClocksThatAllRestartAtOnceAreBackWithinSeconds) {
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    GridPlan plan = seed % 4 == 0 ? GridPlan{} : kSmall;
    plan.seed = seed;
    GridNetwork grid(plan);
    std::mt19937_64 random(seed);
    const double most_s = std::array{30.0, 2.0, 0.1}.at(seed % 3);
    std::uniform_real_distribution gained_s(seed % 5 == 0 ? most_s / 3 : -most_s, most_s);
    for (GridStation& station : grid.stations) {
      station.start = round_ns(1e9 * gained_s(random));
    }
    grid.run(6s);
    for (GridStation& station : grid.stations) {
      station.on = false;
    }
    grid.run(seed % 2 == 0 ? 1s : 25s);
    for (GridStation& station : grid.stations) {
      station.on = true;
      station.start = Duration{random() % 3'000'000};
    }
    grid.run(5s);
    EXPECT_TRUE(all_keep_utc(grid, kPromptLink)) << seed;
    EXPECT_LT(grid.worst_error_ns(), 150) << seed;
  }
}

TEST(UtcTie, ClocksThatAllStepAlikeAreBackWithinSeconds) {
  for (const Duration step : {1s, -1s, -2s, 18s, -18s, -100s, 3600s}) {
    GridNetwork grid;
    grid.run(6s);
    for (GridStation& station : grid.stations) {
      station.start += step;
    }
    grid.run(5s);
    EXPECT_TRUE(all_keep_utc(grid, kPromptLink)) << to_seconds(step);
    EXPECT_LT(grid.worst_error_ns(), 150) << to_seconds(step);
  }
}

TEST(UtcTie, ALeapSecondBetweenTwoTransmissionsOfSlowBeaconsIsNoBacklog) {
  GridNetwork grid({.columns = 4,
                    .rows = 2,
                    .beacon_range_km = 150,
                    .beacon_period = 1500ms,
                    .beacon_jitter = 0.05,
                    .beacon_loss = 0,
                    .replies_per_tick = 1});
  grid.run(10s);
  for (GridStation& station : grid.stations) {
    station.start -= 1s;
  }
  grid.run(3s);
  EXPECT_TRUE(all_keep_utc(grid, kPromptLink));
}

// Of twelve clocks under beacons with an exact period, four step by whole periods.
GridNetwork with_four_stepped(Duration period, Duration step, std::uint64_t seed) {
  GridNetwork grid({.columns = 4,
                    .rows = 3,
                    .beacon_range_km = 150,
                    .beacon_period = period,
                    .beacon_jitter = 0,
                    .seed = seed});
  grid.run(10s);
  for (const std::size_t index : {0, 3, 5, 10}) {
    grid.stations[index].start += step;
  }
  return grid;
}

TEST(UtcTie, ClocksThatStepAheadByWholePeriodsOfTheBeaconsAreFoundAnew) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    GridNetwork grid =
        with_four_stepped(seed % 2 == 0 ? 500ms : 1000ms, seed % 3 == 0 ? 18s : 1s, seed);
    grid.run(12s);
    EXPECT_TRUE(all_keep_utc(grid, kPromptLink)) << seed;
    EXPECT_LT(grid.worst_error_ns(), 150) << seed;
  }
}

// Afterwards they look like sound clocks behind a late link.
TEST(UtcTie, ClocksThatStepBackByWholePeriodsOfTheBeaconsAreFoundAnew) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    GridNetwork grid =
        with_four_stepped(seed % 2 == 0 ? 500ms : 1000ms, seed % 3 == 0 ? -18s : -1s, seed);
    grid.plan.replies_per_tick = seed % 4 == 0 ? 0 : 1;
    grid.run(12s);
    EXPECT_TRUE(all_keep_utc(grid, kPromptLink)) << seed;
    EXPECT_LT(grid.worst_error_ns(), 150) << seed;
  }
}

// As in a file, where `delivered` includes the link.
TEST(UtcTie, ABacklogOnEveryLinkMovesNothing) {
  for (const bool free_running : {false, true}) {
    GridNetwork grid({.free_running = free_running});
    grid.run(6s);
    for (GridStation& station : grid.stations) {
      station.link_delay += 800ms;
    }
    grid.run(30s);
    const StationTime heard = grid.stamp(5, 1s);
    const WallTime dated = grid.context->to_utc(*grid.context->clocks().rough_time(5, heard));
    EXPECT_LT(std::chrono::abs(grid.context->tick().time - 1s - dated),
              free_running ? kPromptLink : 2ms);
  }
}

// The eight stations in the east share no beacon with the sixteen in the west.
GridNetwork two_regions(GridPlan plan, const std::function<void(GridStation&)>& in_the_east) {
  GridNetwork grid(std::move(plan));
  for (std::size_t index = 0; index < grid.beacons.size(); ++index) {
    grid.beacons[index].on = index % 5 < 2 || index % 5 == 4;
  }
  for (std::size_t index = 0; index < grid.stations.size(); ++index) {
    grid.stations[index].on = index % 10 < 4 || index % 10 >= 8;
    if (index % 10 >= 8) {
      in_the_east(grid.stations[index]);
    }
  }
  return grid;
}

// How far off the east dates what it heard 3 s ago.
Duration eastern_error(const GridNetwork& grid) {
  const NetworkTime heard = grid.context->clocks().rough_time(9, grid.stamp(9, 3s)).value();
  return std::chrono::abs(grid.context->tick().time - 3s - grid.context->to_utc(heard));
}

TEST(UtcTie, AnIslandBehindOneLateLinkKeepsItsStamps) {
  for (const Duration late : {700ms, 2000ms}) {
    GridNetwork grid =
        two_regions({.columns = 10}, [late](GridStation& station) { station.link_delay += late; });
    grid.run(70s);
    EXPECT_LT(eastern_error(grid), 3ms) << to_seconds(late);
  }
}

TEST(UtcTie, AnIslandIsNotMovedByItsAgentsWallClocks) {
  for (const auto& [free_running, off] : {std::pair{false, 2s}, {false, -2s}, {true, 2s}}) {
    GridNetwork grid = two_regions({.columns = 10, .free_running = free_running},
                                   [off = off](GridStation& station) { station.wall_error = off; });
    grid.run(10s);
    EXPECT_LT(eastern_error(grid), free_running ? 2 * kPromptLink : 3ms) << to_seconds(off);
  }
}

TEST(UtcTie, AnIslandsStampsAreNotBelievedWhereNoLinkExplainsThem) {
  for (const Duration off : {1s, -1s, 18s, -3600s}) {
    GridNetwork grid =
        two_regions({.columns = 10}, [off](GridStation& station) { station.start += off; });
    grid.run(10s);
    EXPECT_LT(eastern_error(grid), kPromptLink) << to_seconds(off);
  }
}

Duration misdating_if_every_link_is_late(Duration by) {
  GridNetwork grid(kSmall);
  for (GridStation& station : grid.stations) {
    station.link_delay += by;
  }
  grid.run(10s);
  const NetworkTime heard = grid.context->clocks().rough_time(5, grid.stamp(5, 1500ms)).value();
  return std::chrono::abs(grid.context->to_utc(heard) - (grid.context->tick().time - 1500ms));
}

TEST(UtcTie, DisciplinedStampsAreBelievedOverLinksThatAreAllLate) {
  for (const Duration by : {350ms, 500ms, 700ms}) {
    EXPECT_LT(misdating_if_every_link_is_late(by), kPromptLink) << to_ms(by);
  }
}

// How far off the last station dates what it heard 2.5 s ago.
Duration misdating(const GridNetwork& grid) {
  const auto last = static_cast<StationIndex>(grid.stations.size() - 1);
  const NetworkTime heard =
      grid.context->clocks().rough_time(last, grid.stamp(last, 2500ms)).value();
  return std::chrono::abs(grid.context->to_utc(heard) - (grid.context->tick().time - 2500ms));
}

Duration doubt(const GridNetwork& grid) {
  return grid.context->clocks().utc_doubt(static_cast<StationIndex>(grid.stations.size() - 1));
}

// Two worlds: late links, or prompt links and slow stamps, with all that is sent as much later. The
// calibrator gets the same bytes in both.
void expect_doubt_holds_both(
    const std::function<GridNetwork(std::function<void(GridStation&)>)>& make, Duration by,
    bool by_crystals = false, bool is_untied = false) {
  SCOPED_TRACE(to_ms(by));
  for (const bool links_are_late : {true, false}) {
    GridNetwork grid = make([&](GridStation& station) {
      station.link_delay += links_are_late ? by : 0s;
      station.start -= links_are_late ? 0s : by;
    });
    grid.run(10s);
    Report report{.stations = {GridNetwork::id_of(grid.stations.size() - 1)},
                  .velocity = Velocity{}};
    EXPECT_TRUE(allow_for_dating(*grid.context, report));
    EXPECT_EQ(report.time_unchecked, by_crystals) << links_are_late;
    EXPECT_LT(misdating(grid), doubt(grid) + kPromptLink) << links_are_late;
    EXPECT_FALSE(is_untied && grid.context->health().tied_to_utc);
    report.velocity->east_cm_per_s = 25'000;
    EXPECT_EQ(allow_for_dating(*grid.context, report), by < 600ms) << links_are_late;
    EXPECT_LT(doubt(grid), by + kPromptLink);
  }
}

TEST(UtcTie, TheDoubtHoldsBothSlowStampsAndLinksThatHaveAlwaysBeenLate) {
  for (const Duration by : {150ms, 700ms, 820ms, 900ms, 1000ms, 2000ms}) {
    for (const double crystals_ppm : {0, 1}) {
      expect_doubt_holds_both(
          [=](const auto& change) {
            GridNetwork grid(kSmall);
            double rate = 0;
            for (GridStation& station : grid.stations) {
              station.rate += rate += crystals_ppm * 1e-6;
              change(station);
            }
            return grid;
          },
          by, crystals_ppm > 0, by > 875ms);
    }
    expect_doubt_holds_both([](const auto& change) { return two_regions({.columns = 10}, change); },
                            by);
  }
}

TEST(UtcTie, TimeThatIsInDoubtIsNotSaidToBeTiedUntilTheLinksCatchUp) {
  GridNetwork grid(kSmall);
  for (const Duration change : {900ms, -900ms}) {
    for (GridStation& station : grid.stations) {
      station.link_delay += change;
    }
    grid.run(6s);
    EXPECT_EQ(grid.context->health().tied_to_utc, change < 0s);
    EXPECT_EQ(doubt(grid) < 10ms, change < 0s);
  }
}

TEST(UtcTie, NoDoubtComesOfWhatWasSeenToHappen) {
  for (const auto& [later, step] : {std::pair{2000ms, 0ms}, {0ms, -400ms}, {0ms, -2000ms}}) {
    GridPlan plan = kSmall;
    plan.replies_per_tick = 2;
    GridNetwork grid(plan);
    grid.run(6s);
    for (GridStation& station : grid.stations) {
      station.link_delay += later;
      station.start += step;
    }
    grid.run(70s);
    EXPECT_LT(misdating(grid), kPromptLink) << to_ms(step);
    EXPECT_LT(doubt(grid), kPromptLink) << to_ms(step);
  }
}

TEST(UtcTie, CountersBehindLinksThatFallBackForGoodAreInDoubt) {
  GridPlan plan = kSmall;
  plan.replies_per_tick = 2;
  plan.free_running = true;
  GridNetwork grid(plan);
  grid.run(6s);
  for (GridStation& station : grid.stations) {
    station.link_delay += 800ms;
  }
  grid.run(70s);
  EXPECT_LT(misdating(grid), doubt(grid) + kPromptLink);
}

// Two worlds: every link takes 800 ms longer, or all is sent as much later and each counter was
// started as much later.
TEST(UtcTie, TimeByCountersIsSaidToBeUncheckedSinceALastingDelayLeavesNoTrace) {
  constexpr Duration kDelay = 800ms;
  for (const bool free_running : {true, false}) {
    std::array<std::vector<Reception>, 2> heard;
    for (const bool links_are_late : {true, false}) {
      GridPlan plan = kSmall;
      plan.free_running = free_running;
      GridNetwork grid(plan);
      for (GridStation& station : grid.stations) {
        station.link_delay += links_are_late ? kDelay : 0s;
        station.start -= links_are_late ? 0s : kDelay;
      }
      grid.begin_at(links_are_late ? 0s : kDelay);
      grid.on_reply = [&](const Geodetic& /*sender*/, std::span<const Reception> receptions) {
        std::ranges::copy(receptions, std::back_inserter(heard.at(links_are_late ? 1 : 0)));
      };
      grid.run(10s);
      Report report{.stations = {GridNetwork::id_of(0)}, .velocity = Velocity{}};
      ASSERT_TRUE(allow_for_dating(*grid.context, report));
      EXPECT_EQ(report.time_unchecked, free_running);
      EXPECT_TRUE(report.time_unchecked || misdating(grid) < doubt(grid) + kPromptLink);
    }
    EXPECT_TRUE(!heard[0].empty() && heard[0] == heard[1]);
  }
}

// As when an overload ends: tick time lags, and only some receptions reach a tick promptly yet.
TEST(UtcTie, RightWallClocksAreNotTakenForFastOnesWhileTickTimeLags) {
  constexpr Duration kLag = 300ms;
  GridNetwork grid;
  for (GridStation& station : grid.stations) {
    station.start += kLag;
    station.wall_error = kLag;
  }
  for (Duration now{}; now < 6s; now += kTickLength) {
    for (std::size_t index = 0; index < grid.stations.size(); ++index) {
      grid.stations[index].held_until = index % 4 == 0 ? 0s : now + kLag + 100ms;
    }
    grid.run(kTickLength);
  }
  EXPECT_LT(std::chrono::abs(misdating(grid) - kLag), 10ms);
}

TEST(UtcTie, AnIslandWhoseClocksStepBackBySecondsFollowsItsAgents) {
  for (const Duration step : {2s, 5s}) {
    GridNetwork grid = two_regions({.columns = 10}, [](GridStation& /*station*/) {});
    grid.run(10s);
    for (std::size_t index = 0; index < grid.stations.size(); ++index) {
      grid.stations[index].start -= index % 10 >= 8 ? step : 0s;
    }
    grid.run(15s);
    EXPECT_LT(eastern_error(grid), kPromptLink) << to_seconds(step);
  }
}

TEST(UtcTie, DisciplinedStampsAreBelievedOverLinksThatAllFallBehindForGood) {
  for (const Duration by : {900ms, 2000ms}) {
    GridPlan plan = kSmall;
    plan.replies_per_tick = 2;
    GridNetwork grid(plan);
    grid.run(6s);
    for (GridStation& station : grid.stations) {
      station.link_delay += by;
    }
    grid.run(130s);
    EXPECT_LT(misdating(grid), 3ms) << to_ms(by);
  }
}

TEST(UtcTie, AMinorityOfLinksThatCatchUpPutsReportTimeRight) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    GridPlan plan = kSmall;
    plan.seed = seed;
    plan.free_running = seed % 2 == 0;
    GridNetwork grid(plan);
    for (GridStation& station : grid.stations) {
      station.link_delay += 2s;
    }
    grid.run(20s);
    for (std::size_t index = 0; index < 2 + seed % 3; ++index) {
      grid.stations[index].link_delay -= 2s;
    }
    grid.run(10s);
    EXPECT_LT(misdating(grid), 2 * kPromptLink) << seed;
    EXPECT_TRUE(grid.usable(0)) << seed;
    if (seed <= 2) {
      grid.run(80s);
      EXPECT_LT(misdating(grid), kPromptLink) << seed;
    }
  }
}

TEST(UtcTie, BeaconsThatDisagreeWhileClocksRestartNeedNoAircraftToClearThem) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    GridNetwork grid({.columns = 4,
                      .rows = 2,
                      .beacon_every = 1,
                      .beacon_range_km = 150,
                      .beacon_period = 200ms,
                      .beacon_jitter = 0.5,
                      .seed = seed});
    std::mt19937_64 random(seed);
    std::vector<Duration> stops;
    for (GridStation& station : grid.stations) {
      station.start = Duration{random() % 4'000'000'000} - 2s;
      stops.emplace_back(kTickLength * (random() % (2s / kTickLength)));
    }
    grid.run(6s);
    for (Duration time{}; time < 4s; time += kTickLength) {
      for (std::size_t index = 0; index < stops.size(); ++index) {
        GridStation& station = grid.stations[index];
        station.on = time < stops[index] || time > stops[index] + 1s;
        station.start = time == stops[index] ? Duration{random() % 3'000'000} : station.start;
      }
      grid.run(kTickLength);
    }
    grid.run(20s);
    EXPECT_EQ(grid.usable_count(), grid.stations.size()) << seed;
  }
}

TEST(UtcTie, WallClocksThatWereAllSlowAreFollowedOnceTheyAreRight) {
  GridNetwork grid({.free_running = true});
  for (GridStation& station : grid.stations) {
    station.fault = [&station](Reception& reception, auto& /*more*/) {
      station.held_until = reception.delivered - GridNetwork::kEpoch;
      reception.delivered = reception.delivered - 3s;
    };
  }
  grid.run(6s);
  for (GridStation& station : grid.stations) {
    station.fault = nullptr;
  }
  grid.run(1s);
  EXPECT_TRUE(all_keep_utc(grid, kPromptLink));
}

// Twelve stations, of which one in `every` has GNSS stamps, or has a counter.
GridNetwork mixed(std::size_t every, bool has_gnss) {
  GridNetwork grid({.columns = 4, .rows = 3, .beacon_range_km = 150});
  for (std::size_t index = 0; index < grid.stations.size(); ++index) {
    grid.stations[index].link_delay = 20ms + 2ms * index;
    grid.stations[index].start =
        (index % every == 0) == has_gnss ? 0s : Duration{-1h * (index + 1)};
  }
  return grid;
}

GridNetwork with_only_counters_left() {
  GridNetwork grid = mixed(3, false);
  grid.run(6s);
  for (GridStation& station : grid.stations) {
    station.on = station.start != 0s;
  }
  return grid;
}

TEST(UtcTie, CountersKeepTheTimeThatStampsHaveJustGivenThem) {
  GridNetwork grid = with_only_counters_left();
  EXPECT_LT(run_watching_utc(grid, 25s), 2ms);
  EXPECT_TRUE(grid.usable(0));
}

TEST(UtcTie, StampsThatComeBackPutReportTimeRightAtOnce) {
  GridNetwork grid = with_only_counters_left();
  grid.run(55s);
  ASSERT_TRUE(grid.context->clocks().is_utc_unchecked(0));
  ASSERT_GT(grid.utc_error(0), 15ms);
  for (GridStation& station : grid.stations) {
    station.on = true;
  }
  for (Duration time{}; time < 3s; time += kTickLength) {
    grid.run(kTickLength);
    if (!grid.context->clocks().is_utc_unchecked(0)) {
      ASSERT_LT(grid.utc_error(0), 2ms);
    }
  }
  EXPECT_FALSE(grid.context->clocks().is_utc_unchecked(0));
}

TEST(UtcTie, AMinorityDeclaredGnssTakesOutOnlyTheDelayOfAPromptLink) {
  for (const Duration slow : {0ms, 200ms, -200ms}) {
    GridNetwork grid = mixed(4, true);
    for (std::size_t index = 0; index < grid.stations.size(); index += 4) {
      grid.described.stations[index].clock = ClockSource::kGnss;
      grid.stations[index].start -= slow;
    }
    grid.run(8s);
    EXPECT_LT(grid.utc_error(1), slow == 0s ? 2ms : doubt(grid)) << to_ms(slow);
  }
}

TEST(UtcTie, WhatIsStillToBeSlewedIsInTheDoubt) {
  GridNetwork grid({.columns = 4, .rows = 2, .free_running = true});
  for (const Duration link : {65ms, 25ms}) {
    for (GridStation& station : grid.stations) {
      station.link_delay = link;
    }
    grid.run(6s);
  }
  EXPECT_GT(misdating(grid), 50ms);
  EXPECT_LT(misdating(grid), doubt(grid));
}

TEST(UtcTie, ReceptionsThatWaitedThroughAPauseFreshenNoClock) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    GridNetwork grid({.wander_ns2_per_s3 = 80, .free_running = true, .seed = seed});
    grid.run(10s);
    for (GridStation& station : grid.stations) {
      station.held_until = 160s;
      station.fault = [&station](Reception& reception, auto& /*more*/) {
        reception.delivered =
            std::max(reception.delivered, GridNetwork::kEpoch + station.held_until);
      };
    }
    grid.run(2s);
    grid.switch_beacons(false);
    grid.run(148s + 500ms);
    grid.switch_beacons(true);
    for (int look = 0; look < 60; ++look) {
      ASSERT_LT(run_watching_utc(grid, 100ms), 2 * kPromptLink) << seed;
      ASSERT_LT(grid.worst_error_ns(), 400) << seed;
    }
    EXPECT_EQ(grid.usable_count(), grid.stations.size());
  }
}

}  // namespace
}  // namespace wam::engine
