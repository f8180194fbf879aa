#include "engine/mode_ac/degarbling/agreement.h"

#include <gtest/gtest.h>
#include <vector>

#include "geo/maths.h"

namespace wam::engine {
namespace {

// Six stations all around an aircraft that is 40 m east of where it was expected.
std::vector<Cue> true_cues() {
  std::vector<Cue> cues;
  for (unsigned station = 0; station < 6; ++station) {
    const Eigen::Vector3d direction{maths::cos(station), maths::sin(station), 0};
    cues.push_back({direction, 1000 + 40 * direction.x(), 36, 2000, 1U << station});
  }
  return cues;
}

Agreement best_of(const std::vector<Cue>& cues) {
  Cues numbered{.first_odds = 1};
  for (Cue cue : cues) {
    cue.source = static_cast<std::uint8_t>(numbered.all.size());
    numbered.all.push_back(cue);
  }
  return best_agreement(numbered, maths::square(50) * Eigen::Matrix3d::Identity(), 1, 4);
}

TEST(Agreement, FindsWhereTheAircraftIs) {
  const Agreement agreement = best_of(true_cues());
  EXPECT_EQ(agreement.members, 0b111111U);
  EXPECT_NEAR(agreement.shift_m.x(), 40, 1);
  EXPECT_NEAR(agreement.shift_m.y(), 0, 1);
}

TEST(Agreement, TakesTheReceptionThatFitsTheOthersAndNotTheExpectation) {
  std::vector<Cue> cues = true_cues();
  Cue rival = cues[3];
  rival.sent_m = cues[0].sent_m;
  cues.insert(cues.begin() + 1, rival);
  EXPECT_EQ(best_of(cues).members, 0b1111101U);
}

TEST(Agreement, TwoReceptionsOfOneStationAreNotTwoStations) {
  std::vector<Cue> cues = true_cues();
  cues.resize(3);
  cues.push_back(cues.back());
  EXPECT_EQ(best_of(cues).members, 0U);
}

TEST(Agreement, ThickerClutterLowersTheOdds) {
  std::vector<Cue> cues = true_cues();
  const double odds = best_of(cues).odds;
  for (Cue& cue : cues) {
    cue.worth_m /= 2;
  }
  EXPECT_NEAR(best_of(cues).odds / odds, 1.0 / 32, 1e-9);
}

}  // namespace
}  // namespace wam::engine
