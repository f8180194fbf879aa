#include "engine/estimation/belief.h"

#include <gtest/gtest.h>

#include "geo/maths.h"

namespace wam::engine {
namespace {

// An aircraft that stands still, east of a cluster of four stations. Only one more, east of it,
// tells its range.
class BeliefTest : public testing::Test {
 protected:
  BeliefTest() {
    for (int i = 0; i < 8; ++i) {
      hear(700ms, 0);
    }
  }

  // `key_east_m` is where the fifth station's reception puts it.
  double hear(Duration later, double key_east_m) {
    Cues cues{origin, 1e-3};
    for (const double north : {0.0, -0.1, 0.05, 0.1}) {
      add(cues, {std::sqrt(1 - north * north), north, 0}, 0);
    }
    add(cues, {-1, 0, 0}, -2 * key_east_m);
    time = time + later;
    return belief.update(time, cues);
  }

  static void add(Cues& cues, const Eigen::Vector3d& direction, double sent_m) {
    cues.all.push_back({direction, sent_m, 36, 1000, 1U << cues.all.size()});
  }

  static Kinematics roughly_still() {
    Kinematics motion;
    motion.covariance.diagonal() << 900, 900, 900, 100, 100, 1, 1, 1;
    return motion;
  }

  [[nodiscard]] Quest now() const {
    Quest quest;
    belief.aim(quest, time);
    return quest;
  }
  [[nodiscard]] double east_m() const {
    return (east_north_up(origin) * (now().position - origin)).x();
  }

  Ecef origin = to_ecef({36, -5, 3000});
  WallTime time{1'800'000'000'000'000'000};
  Belief belief{time, origin, roughly_still()};
};

TEST_F(BeliefTest, ItsOwnRepliesHaveHighOddsAndPlaceItWell) {
  EXPECT_GT(hear(700ms, 0), 1000);
  EXPECT_NEAR(east_m(), 0, 1);
  EXPECT_LT(now().covariance_m2(0, 0), maths::square(6));
}

TEST_F(BeliefTest, ANeighboursReceptionAtTheKeyStationIsLivedDown) {
  hear(4s, 60);
  hear(4ms, 60);
  hear(4ms, 60);
  hear(700ms, 0);
  EXPECT_NEAR(east_m(), 0, 8);
}

TEST_F(BeliefTest, AHardManoeuvreIsFollowed) {
  for (int pass = 1; pass <= 10; ++pass) {
    hear(700ms, 0.5 * 5 * maths::square(0.7 * pass));
  }
  EXPECT_NEAR(east_m(), 0.5 * 5 * 7 * 7, 8);
}

}  // namespace
}  // namespace wam::engine
