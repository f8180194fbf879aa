#include "engine/mode_ac/tracking/motion_mixture.h"

#include <gtest/gtest.h>

#include "geo/maths.h"

namespace wam::engine {
namespace {

// An aircraft that stands still, east of a cluster of four stations. Only one more, east of it,
// tells its range.
class MotionMixtureTest : public testing::Test {
 protected:
  MotionMixtureTest() {
    for (int i = 0; i < 8; ++i) {
      hear(700ms, 0);
    }
  }

  // `key_east_m` is where the fifth station's reception puts it.
  void hear(Duration later, double key_east_m) {
    Cues cues{origin, 1e-3};
    for (const double north : {0.0, -0.1, 0.05, 0.1}) {
      add(cues, {std::sqrt(1 - north * north), north, 0}, 0);
    }
    add(cues, {-1, 0, 0}, -2 * key_east_m);
    time = time + later;
    cues.grouped = cues.all.size();
    mixture.update(time, cues, 10);
  }

  static void add(Cues& cues, const Eigen::Vector3d& direction, double sent_m) {
    cues.all.push_back({direction, sent_m, 36, 1000, 1U << cues.all.size(),
                        static_cast<std::uint8_t>(cues.all.size())});
  }

  static Kinematics roughly_still() {
    Kinematics motion;
    motion.covariance.diagonal() << 900, 900, 900, 100, 100, 1, 1, 1;
    return motion;
  }

  [[nodiscard]] Forecast now() const { return mixture.predict(time); }
  [[nodiscard]] double east_m() const {
    return (east_north_up(origin) * (now().position - origin)).x();
  }

  Ecef origin = to_ecef({36, -5, 3000});
  WallTime time{1'800'000'000'000'000'000};
  MotionMixture mixture{time, origin, roughly_still()};
};

TEST_F(MotionMixtureTest, ItsOwnRepliesPlaceItWell) {
  EXPECT_NEAR(east_m(), 0, 1);
  EXPECT_LT(now().covariance_m2(0, 0), maths::square(6));
}

TEST_F(MotionMixtureTest, ANeighboursReceptionAtTheKeyStationIsLivedDown) {
  hear(4s, 60);
  hear(4ms, 60);
  hear(4ms, 60);
  hear(700ms, 0);
  EXPECT_NEAR(east_m(), 0, 8);
}

TEST_F(MotionMixtureTest, AHardManoeuvreIsFollowed) {
  for (int pass = 1; pass <= 10; ++pass) {
    hear(700ms, 0.5 * 5 * maths::square(0.7 * pass));
  }
  EXPECT_NEAR(east_m(), 0.5 * 5 * 7 * 7, 8);
}

TEST(Kinematics, ASteadyTurnIsCarriedOnAlongItsCircle) {
  Kinematics motion;  // Eastwards at 100 m/s, round a centre 1 km to the north.
  motion.mean[3] = 100;
  motion.mean[7] = 10;
  const Kinematics::Vector after = motion.mean_after(8);
  EXPECT_NEAR(after[0], 1000 * maths::sin(0.8), 2);
  EXPECT_NEAR(after[1], 1000 * (1 - maths::cos(0.8)), 2);
}

}  // namespace
}  // namespace wam::engine
