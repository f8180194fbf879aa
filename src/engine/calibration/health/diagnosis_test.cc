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

}  // namespace
}  // namespace wam::engine
