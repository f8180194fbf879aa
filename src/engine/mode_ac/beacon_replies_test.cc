// A beacon that answers radars is no aircraft.
#include <gtest/gtest.h>

#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {
namespace {

std::size_t reports_of_one_standing(double east_of_survey_km, Code squawk) {
  Sky sky;
  const std::array standing{straight({1 + east_of_survey_km, 1, 400}, {0, 0, 0}, squawk)};
  interrogate(sky, standing, 0s, 20s);
  return publish(sky, 20s).reports.size();
}

TEST(BeaconReplies, MakeNoTargetThoughTheSurveyIsWrong) {
  EXPECT_EQ(reports_of_one_standing(0.25, 07777), 0U);
  EXPECT_GT(reports_of_one_standing(0.25, 07000), 5U);
}

}  // namespace
}  // namespace wam::engine::test_flights
