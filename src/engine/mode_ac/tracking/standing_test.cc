#include "engine/mode_ac/tracking/standing.h"

#include <gtest/gtest.h>

namespace wam::engine {
namespace {

constexpr double kSmallRisk = 0.01;
constexpr double kStrong = 1e6;

class StandingTest : public testing::Test {
 protected:
  void after(Duration gap, Origin origin, double risk = kSmallRisk, double support = kStrong) {
    now = now + gap;
    standing.weigh(now, {risk, support, origin});
  }

  Standing standing;
  WallTime now{1'800'000'000'000'000'000};
};

TEST_F(StandingTest, ATrackInAnEmptySkyIsReportedAtOnce) {
  after(1s, Origin::kUnrivalled);
  EXPECT_TRUE(standing.reportable());
}

TEST_F(StandingTest, AmongOthersItNeedsTwoPassesOfItsOwn) {
  after(1s, Origin::kOwn);
  after(4ms, Origin::kOwn);
  after(1s, Origin::kUnclear);
  EXPECT_FALSE(standing.reportable());
  after(1s, Origin::kOwn);
  EXPECT_TRUE(standing.reportable());
}

TEST_F(StandingTest, AWeakPlotIsNotReportedAndTheNextSoundOneIs) {
  after(1s, Origin::kUnrivalled);
  after(1s, Origin::kOwn, kSmallRisk, 2);
  EXPECT_FALSE(standing.reportable());
  after(1s, Origin::kOwn);
  EXPECT_TRUE(standing.reportable());
}

TEST_F(StandingTest, AFalseGroupThatRepeatsInOnePassDoesNotBearItselfOut) {
  after(1s, Origin::kUnrivalled);
  after(12s, Origin::kUnrivalled, 1, 20);
  after(4ms, Origin::kUnrivalled, 1e-3, 1e4);
  EXPECT_FALSE(standing.reportable());
}

TEST_F(StandingTest, ATrackThatWasLostMustShowAgainThatItIsDistinct) {
  after(1s, Origin::kUnrivalled);
  after(1s, Origin::kUnclear);
  EXPECT_TRUE(standing.reportable());
  after(20s, Origin::kUnclear, 1);
  EXPECT_FALSE(standing.reportable());
  after(1s, Origin::kOwn);
  EXPECT_FALSE(standing.reportable());
  after(1s, Origin::kOwn);
  EXPECT_TRUE(standing.reportable());
}

TEST_F(StandingTest, ATrackBornAmongOthersIsReportedOnAnUnclearPlotOnlyOnceWellProven) {
  after(1s, Origin::kOwn);
  after(1s, Origin::kOwn);
  after(1s, Origin::kUnclear);
  EXPECT_FALSE(standing.reportable());
  after(1s, Origin::kOwn);
  after(1s, Origin::kOwn);
  after(1s, Origin::kUnclear);
  EXPECT_TRUE(standing.reportable());
}

TEST_F(StandingTest, AfterANeighboursPlotOnlyOneOfItsOwnIsReported) {
  after(1s, Origin::kUnrivalled);
  after(1s, Origin::kShared);
  after(1s, Origin::kUnclear);
  EXPECT_FALSE(standing.reportable());
  after(1s, Origin::kOwn);
  EXPECT_TRUE(standing.reportable());
}

TEST_F(StandingTest, ATrackThatStrayedIsNotClearedByAnUnclearPlot) {
  after(1s, Origin::kUnrivalled);
  after(1s, Origin::kMixed, kSmallRisk, 0.05);
  after(1s, Origin::kUnclear);
  EXPECT_TRUE(standing.on_its_aircraft());
  EXPECT_FALSE(standing.reportable());
}

TEST_F(StandingTest, ItShadowsAModeSAircraftFromASurePlotUntilAnotherMayBeMeant) {
  const Target address{TargetKind::kModeS, 1};
  const auto shadows_after = [&](std::optional<Suspect> suspect, double risk = kSmallRisk) {
    now = now + 1s;
    standing.weigh(now, {risk, kStrong, Origin::kBorrowed, suspect});
    return standing.shadowed() == address;
  };
  EXPECT_FALSE(shadows_after(Suspect{address, false}));
  EXPECT_TRUE(shadows_after(Suspect{address, true}));
  EXPECT_TRUE(shadows_after(Suspect{address, false}));
  EXPECT_FALSE(shadows_after(Suspect{address, false}, 1));
  EXPECT_TRUE(shadows_after(Suspect{address, true}));
  EXPECT_FALSE(shadows_after(std::nullopt));
}

TEST_F(StandingTest, ATrackOfBorrowedPlotsIsWithheldAtOnceAndThenDiscredited) {
  after(1s, Origin::kUnrivalled);
  after(1s, Origin::kBorrowed);
  EXPECT_FALSE(standing.reportable());
  EXPECT_FALSE(standing.discredited());
  for (int i = 0; i < 4; ++i) {
    after(1s, Origin::kBorrowed);
  }
  EXPECT_TRUE(standing.discredited());
}

}  // namespace
}  // namespace wam::engine
