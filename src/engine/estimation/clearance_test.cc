#include "engine/estimation/clearance.h"

#include <gtest/gtest.h>

#include "engine/solving/test_sky.h"

namespace wam::engine {
namespace {

// An aircraft that hovers, with a fix of 5 m five times a second.
struct Cleared : testing::Test {
  static Fix fix_at(double east_m) {
    return {.position_ecef_m = to_ecef(test_sky::place(east_m / 1000, 0, 3000)),
            .covariance_m2 = 25 * Eigen::Matrix2d::Identity(),
            .timed_height = Height{3000, 40},
            .spare = 3,
            .risk = Risk{.lasting_m2 = 9 * Eigen::Matrix2d::Identity(), .timed_height_m2 = 100}};
  }
  void follow(const Fix& fix) {
    track.update(track.time() + 200ms, fix);
    clearance.on_fix(track, fix);
  }
  [[nodiscard]] std::optional<Risk> next(const Fix& fix) const {
    return clearance.risk_of(track, track.time() + 200ms, fix);
  }
  Cleared() {
    for (int i = 0; i < 20; ++i) {
      follow(fix_at(0));
    }
  }

  TrackFilter track{WallTime{} + 1h, fix_at(0)};
  Clearance clearance;
};

TEST_F(Cleared, AFixOnCourseTakesTheLastRiskAtItsOwnScale) {
  Fix fix = fix_at(20);
  fix.covariance_m2(0, 0) *= 4;
  fix.timed_height = Height{3000, 56};
  const Risk risk = next(fix).value();
  EXPECT_FALSE(risk.was_weighed);
  EXPECT_NEAR(risk.lasting_m2(0, 0), 36, 0.01);
  EXPECT_NEAR(risk.lasting_m2(1, 1), 9, 0.01);
  EXPECT_NEAR(risk.timed_height_m2, 196, 0.01);

  fix.covariance_m2 = fix_at(0).covariance_m2 / 4;
  fix.timed_height = Height{3000, 20};
  EXPECT_NEAR(next(fix).value().lasting_m2(0, 0), 4.5, 0.01);
  EXPECT_NEAR(next(fix).value().timed_height_m2, 50, 0.01);
}

TEST_F(Cleared, AnyOtherIsWeighed) {
  EXPECT_FALSE(next(fix_at(40)));
  for (const auto spoil : std::initializer_list<void (*)(Fix&)>{
           [](Fix& fix) { fix.height_is_own = true; }, [](Fix& fix) { fix.rival.emplace(); }}) {
    Fix fix = fix_at(0);
    spoil(fix);
    EXPECT_FALSE(next(fix));
  }
}

TEST_F(Cleared, AFixThatIsLessWellTestedIsWeighedOrGivesNoHeight) {
  for (const auto spoil : std::initializer_list<void (*)(Fix&)>{
           [](Fix& fix) { fix.spare = 1; }, [](Fix& fix) { fix.left_out = 1; },
           [](Fix& fix) { fix.chi_square = 20; }}) {
    Fix fix = fix_at(0);
    spoil(fix);
    EXPECT_FALSE(next(fix));
    fix.timed_height = Height{3000, 160};
    EXPECT_EQ(next(fix).value().timed_height_m2, HUGE_VAL);
  }
}

TEST_F(Cleared, FixesThatWereNotWeighedVouchForNoOthers) {
  Fix anew = fix_at(0);
  anew.risk.value().timed_height_m2 = 200;
  follow(anew);
  int vouched = 0;
  for (Fix fix = fix_at(0); vouched < 100 && next(fix); ++vouched) {
    fix.risk = next(fix);
    follow(fix);
  }
  EXPECT_EQ(vouched, 27);
}

TEST_F(Cleared, TheTimedHeightIsWeighedAgainHoweverOftenThePlaceIs) {
  Fix fix = fix_at(0);
  fix.risk.value().timed_height_m2 = 200;
  int spared = 0;
  for (follow(fix); spared < 100 && clearance.timed_height_m2(track.time() + 200ms, fix) == 200;
       follow(fix)) {
    ++spared;
  }
  EXPECT_EQ(spared, 19);
}

TEST_F(Cleared, AfterADoubtOfTheHeightOnlyAFixThatCouldLiftItIsWeighed) {
  Fix fix = fix_at(0);
  fix.timed_height = Height{3000, 200};
  fix.risk.value().timed_height_m2 = 300 * 300;
  follow(fix);
  EXPECT_EQ(next(fix).value().timed_height_m2, HUGE_VAL);
  fix.timed_height = Height{3000, 50};
  EXPECT_FALSE(next(fix));
  fix.timed_height.reset();
  EXPECT_TRUE(next(fix));
}

TEST_F(Cleared, AFixInDoubtOrAVagueTrackEndsIt) {
  Fix fix = fix_at(0);
  fix.risk.value().of_place = Doubt{{}, 150};
  follow(fix);
  EXPECT_FALSE(next(fix_at(0)));
  follow(fix_at(0));
  EXPECT_TRUE(next(fix_at(0)));
  fix.risk = Risk{.lasting_m2 = Eigen::Matrix2d::Identity(), .timed_height_m2 = 150 * 150};
  follow(fix);
  EXPECT_FALSE(next(fix_at(0)));
  fix.risk = Risk{.lasting_m2 = 1e4 * Eigen::Matrix2d::Identity()};
  follow(fix);
  EXPECT_FALSE(next(fix_at(0)));
}

}  // namespace
}  // namespace wam::engine
