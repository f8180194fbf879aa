#include "engine/calibration/health/clock_log.h"

#include <gtest/gtest.h>
#include <functional>
#include <random>

namespace wam::engine {
namespace {

constexpr double kNoiseNs = 20;
constexpr double kConvincing = 13;

// 25 s of a clock that runs 50 ppm fast, three pairs a second.
ClockLog log_of(double wander_ns2_per_s3, const std::function<double(double)>& fault_ns,
                std::uint64_t seed = 1) {
  constexpr double kGapS = 1.0 / 3;
  std::mt19937_64 random(seed);
  std::normal_distribution normal;
  ClockLog log;
  double offset_ns = 0;
  double drift_ns_per_s = 50'000;
  for (int pair = 0; pair < 75; ++pair) {
    const double s = pair * kGapS;
    const Duration sent = round_ns(s * 1e9);
    const double late_ns = offset_ns + fault_ns(s) + kNoiseNs * normal(random);
    log.add({StationTime{} + sent + round_ns(late_ns), CellTime{} + sent});
    offset_ns += drift_ns_per_s * kGapS;
    drift_ns_per_s += std::sqrt(wander_ns2_per_s3 * kGapS) * normal(random);
  }
  return log;
}

JumpEvidence evidence_of(const ClockLog& log) { return log.jump_evidence(kNoiseNs * kNoiseNs, 1); }

TEST(ClockLog, WanderIsNoJumpHoweverLargeItIs) {
  for (const double wander : {0.3, 80.0, 3000.0}) {
    for (std::uint64_t seed = 0; seed < 200; ++seed) {
      const ClockLog log = log_of(
          wander, [](double) { return 0; }, seed);
      const JumpEvidence evidence = log.jump_evidence(kNoiseNs * kNoiseNs, wander);
      ASSERT_LT(std::max(evidence.in_time, evidence.in_rate), kConvincing) << wander << " " << seed;
    }
  }
}

TEST(ClockLog, AStepInTimeAndOneInRateAreToldApart) {
  const JumpEvidence step = evidence_of(log_of(1, [](double s) { return s > 20 ? 200 : 0; }));
  EXPECT_GT(step.in_time, std::max(kConvincing, step.in_rate));

  const JumpEvidence turn =
      evidence_of(log_of(1, [](double s) { return 120 * std::max(s - 18, 0.0); }));
  EXPECT_GT(turn.in_rate, std::max(kConvincing, turn.in_time));
}

TEST(ClockLog, EchoesInTheNewestPairsAreNoJump) {
  EXPECT_LT(evidence_of(log_of(1, [](double s) { return s > 24.2 ? 300 : 0; })).in_time, 5);
}

TEST(ClockLog, WhatIsExcusedDoesNotCount) {
  ClockLog log = log_of(1, [](double s) { return s > 20 ? 200 : 0; });
  log.excuse();
  EXPECT_EQ(evidence_of(log).in_time, 0);
}

}  // namespace
}  // namespace wam::engine
