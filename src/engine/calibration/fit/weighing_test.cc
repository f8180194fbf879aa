#include "engine/calibration/fit/weighing.h"

#include <gtest/gtest.h>

#include <random>

#include "engine/calibration/fit/live_faults.h"

namespace wam::engine {
namespace {

constexpr StationId kVictim = 45;

// 90 stations, of which 16 hear each of 1,500 replies in 30 s. Each clock is good to 10 m.
Evidence large_region(double late_m, Duration since) {
  std::mt19937 dice(kVictim);  // NOLINT(cert-msc*)
  std::uniform_real_distribution<double> any;
  Evidence evidence{WallTime{} + 1h};
  for (StationId id = 1; id <= 90; ++id) {
    evidence.stations.push_back({.id = id,
                                 .position = to_ecef({any(dice), any(dice), 0}),
                                 .beacon_noise_m2 = 9,
                                 .own = true});
  }
  for (Address aircraft = 1500; aircraft > 0; --aircraft) {
    StoredReply reply{.time = evidence.time - aircraft * 20ms,
                      .aircraft = aircraft,
                      .altitude_m = 8000,
                      .position = to_ecef({any(dice), any(dice), 8000})};
    for (std::size_t i = 0; i < kMostHearings; ++i) {
      const SurveyedSite& site = evidence.stations[(aircraft + 5 * i) % evidence.stations.size()];
      const double path_m = radio_path_m((reply.position - site.position).norm(), 8000, 0);
      const bool is_late = site.id == kVictim && evidence.time - reply.time < since;
      reply.hearings.push_back(
          {site.id, static_cast<float>(path_m + 10 * any(dice) + (is_late ? late_m : 0)), 100});
    }
    evidence.replies.push_back(reply);
  }
  evidence.drop_outdated();
  evidence.thin();
  return evidence;
}

double best_log_odds_of_an_onset(const Evidence& evidence) {
  const Adjustment adjustment(evidence, {});
  const Weighing weighing(adjustment);
  const auto best = std::ranges::find_if(weighing.candidates(), [](const Candidate& each) {
    return each.began_in && !each.fault.is_random();
  });
  return best != weighing.candidates().end() ? best->log_odds() : kLeastLogOdds;
}

TEST(Weighing, AClockThatWandersWithinItsStatedErrorShowsNoOnsetInALargeRegion) {
  EXPECT_LT(best_log_odds_of_an_onset(large_region(20, 8s)), -3);
}

TEST(Weighing, AStepBeyondThatErrorDoes) {
  EXPECT_GT(best_log_odds_of_an_onset(large_region(70, 2s)), 3);
}

// A beacon 200 km off, which all hear, seems to have gone so much farther in the last 4 s.
float chance_that_a_beacon_moved(double by_deg) {
  constexpr Address kBeacon = 0xF00001;
  const Ecef from = to_ecef({0.5, 2.3, 0});
  const Ecef to = to_ecef({0.5, 2.3 + by_deg, 0});
  Evidence evidence = large_region(0, 0s);
  evidence.beacons = {{kBeacon, from}};
  for (const SurveyedSite& station : evidence.stations) {
    evidence.paths.push_back({.beacon = kBeacon, .station = station.id, .variance_m2 = 9});
  }
  for (StoredReply& reply : evidence.replies) {
    const double share = std::max(1 - to_seconds(evidence.time - reply.time) / 4, 0.0);
    for (StoredHearing& hearing : reply.hearings) {
      const Ecef& station = evidence.stations[hearing.index].position;
      hearing.late_m -=
          static_cast<float>(share * ((to - station).norm() - (from - station).norm()));
    }
  }
  const Adjustment adjustment(evidence, {});
  const RegionDoubts doubts = live_faults(adjustment, Weighing(adjustment));
  float most = 0;
  for (const RegionDoubts::Listed& listed : doubts.listed) {
    for (const RegionDoubts::Size& size : doubts.sizes_of(listed)) {
      most = std::max(most, listed.fault.subject == kBeacon ? size.chance : 0);
    }
  }
  return most;
}

TEST(Weighing, ABeaconsMoveIsLikelyOnlyIfItShiftsClocksByMoreThanTheyWander) {
  EXPECT_NEAR(chance_that_a_beacon_moved(0.002), 0.04, 0.005);
  EXPECT_GT(chance_that_a_beacon_moved(0.04), 0.2);
}

}  // namespace
}  // namespace wam::engine
