#include "engine/calibration/health/diagnosis.h"

#include <gtest/gtest.h>

namespace wam::engine {
namespace {

TEST(Diagnosis, AMisplacedStationKeepsItsDateThroughADropout) {
  const Sites sites(std::make_shared<Network>(Network{.stations = {{7, "a", {50, 5, 0}}}}));
  Records records;
  reconcile(records, sites, {});
  StationRecord& station = records.stations.at(0);
  station.correction.shift = {{300, 0, 0}, true};
  const WallTime found{1'800'000'000'000'000'000};
  NetworkHealth health;
  const auto look = [&](Duration after, bool heard) {
    if (heard) {
      station.delivery.heard_at = found + after;
    }
    health = diagnose(records, sites, UtcTie{}, health, found + after);
    return std::pair(health.stations.at(0).verdict, health.stations.at(0).since - found);
  };
  EXPECT_EQ(look(0s, true), std::pair(StationVerdict::kMisplaced, Duration(0s)));
  EXPECT_EQ(look(30s, false), std::pair(StationVerdict::kSilent, Duration(30s)));
  EXPECT_EQ(look(60s, true), std::pair(StationVerdict::kMisplaced, Duration(0s)));

  // After a long stop it has to be found again, and seems sound meanwhile.
  station.correction.shift = {};
  EXPECT_NE(look(110s, true).first, StationVerdict::kMisplaced);
  station.correction.shift = {{300, 0, 0}, true};
  EXPECT_EQ(look(120s, true), std::pair(StationVerdict::kMisplaced, Duration(0s)));

  station.correction.shift = {};
  look(130s, true);
  health.stations.at(0).verdict = StationVerdict::kSound;
  station.correction.shift = {{300, 0, 0}, true};
  EXPECT_EQ(look(170s, true), std::pair(StationVerdict::kMisplaced, Duration(170s)));
}

TEST(Diagnosis, AnUnstableClockKeepsItsDateUntilTheStationHasBeenSoundForAWhile) {
  using enum StationVerdict;
  const Sites sites(std::make_shared<Network>(Network{.stations = {{7, "a", {50, 5, 0}}}}));
  Records records;
  reconcile(records, sites, {});
  StationRecord& station = records.stations.at(0);
  WallTime now{1'800'000'000'000'000'000};
  NetworkHealth health;
  const auto since_after = [&](StationVerdict state, int seconds) {
    for (int second = 0; second < seconds; ++second) {
      now = now + 1s;
      const auto when = [&](bool is_so, Duration ago) {
        return is_so ? std::optional(now - ago) : std::nullopt;
      };
      station.delivery.heard_at = when(state != kSilent, 0s);
      station.watch.lost_since = when(state == kClockUnstable, 5s);
      station.watch.jumped_at = when(state == kClockJumped, 0s);
      station.clock.measured_count = state == kSound ? 1 : 0;
      station.clock.measured[0] = {now.ns};
      health = diagnose(records, sites, UtcTie{}, health, now);
      EXPECT_EQ(health.stations.at(0).verdict, state);
    }
    return health.stations.at(0).since;
  };
  const WallTime first = since_after(kClockUnstable, 60);
  for (const auto state : {kNoBeacon, kSilent, kClockJumped, kSound}) {
    EXPECT_GT(since_after(state, 10), first);
    EXPECT_EQ(since_after(kClockUnstable, 10), first);
  }
  since_after(kSound, 40);
  EXPECT_GT(since_after(kClockUnstable, 10), first);
}

}  // namespace
}  // namespace wam::engine
