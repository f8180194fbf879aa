#include "engine/calibration/errors/station_errors.h"

#include <gtest/gtest.h>

namespace wam::engine {
namespace {

// Each from another aircraft.
Residual late_by(double ns) {
  static SourceId source = 0;
  return {.late_ns = {ns, 200},
          .variance_ns2 = 500,
          .noise_ns2 = 400,
          .beacon_noise_ns2 = 400,
          .to_aircraft_m = {30'000, 0, 5000},
          .firm = true,
          .source = ++source};
}

StationErrors settled() {
  StationErrors errors;
  for (int i = 0; i < 200; ++i) {
    errors.learn(late_by(i % 2 == 0 ? 25 : -25));
  }
  return errors;
}

TEST(StationErrors, OneReplyNeverMakesADoubtfulBiasCertain) {
  StationErrors errors = settled();
  errors.move_bias(2000);
  errors.learn(late_by(40));
  EXPECT_GT(errors.bias_ns2, 400);
}

TEST(StationErrors, OccasionalEchoesAreNotTakenForNoise) {
  StationErrors errors = settled();
  const float before_ns2 = *errors.noise_ns2;
  for (int i = 0; i < 200; ++i) {
    errors.learn(late_by(i % 20 == 0 ? 400 : (i % 2 == 0 ? 26 : -26)));
  }
  EXPECT_NEAR(*errors.noise_ns2, before_ns2, 0.1 * before_ns2);
}

TEST(StationErrors, ANewPlaceThatWaitsForItsSecondCheckGetsOne) {
  StationErrors errors = settled();
  ASSERT_TRUE(errors.lengths.empty());
  errors.proposed_shift_m = Eigen::Vector3d(0, 0, -150);
  for (int i = 0; i < 8; ++i) {
    errors.learn(late_by(i % 2 == 0 ? 25 : -25));
  }
  EXPECT_TRUE(errors.survey_is_due());
}

}  // namespace
}  // namespace wam::engine
