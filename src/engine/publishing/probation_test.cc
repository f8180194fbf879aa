#include "engine/publishing/probation.h"

#include <gtest/gtest.h>

#include "engine/calibration/ideal_context.h"
#include "engine/publishing/publisher.h"
#include "engine/solving/test_sky.h"

namespace wam::engine {
namespace {

constexpr WallTime kNoon{1'800'000'000'000'000'000};

// Aircraft hover at an airport, and each has a report a second.
class OnProbation : public testing::Test {
 protected:
  struct Seen {
    Target target{TargetKind::kModeAc, 2};
    double north_km = 0.2;
    std::optional<std::uint16_t> squawk = 04321;
    std::optional<std::int32_t> altitude_ft = 5000;
    bool squawk_in_doubt = false;
    std::optional<Velocity> velocity = Velocity{};
    std::uint32_t major_cm = 1200;
    std::optional<float> solved_at_m;
    std::optional<WallTime> evident_since;
  };

  // What is published of `seen` in the next second.
  std::optional<Report> next(const Seen& seen) {
    time_ = time_ + 1s;
    LaneOutput lane;
    const Context context(ideal_parts(sites_, {.number = 1, .time = time_}));
    std::vector<TileOutput> tiles(kTileCount);
    TileOutput& tile = tiles.at(context.tiling().tile_at(to_ecef(test_sky::place(0, 0, 0))));
    if (leader.target.kind == TargetKind::kModeAc) {
      tile.drafts.push_back({report_of(leader), leader.squawk_in_doubt});
    } else {
      lane.mode_s.reports.push_back(report_of(leader));
    }
    tile.drafts.push_back({.report = report_of(seen),
                           .squawk_in_doubt = seen.squawk_in_doubt,
                           .solved_at_m = seen.solved_at_m,
                           .evident_since = seen.evident_since});
    publisher = Publisher::load(publisher.save()).value();
    const std::vector<Report> reports = publisher.step(context, {&lane, 1}, tiles).reports;
    return reports.size() == 2 ? std::optional(reports.back()) : std::nullopt;
  }

  void fall_silent(Duration length) { time_ = time_ + length; }

  void establish() {
    next({});
    next({});
    ASSERT_EQ(next({}).value().squawk, 04321);
  }

  Seen leader{.target = {TargetKind::kModeAc, 1}, .north_km = 0, .squawk = 01234};
  Publisher publisher;

 private:
  [[nodiscard]] Report report_of(const Seen& seen) const {
    const Geodetic at = test_sky::place(0, seen.north_km, 0);
    return {.target = seen.target,
            .time = time_,
            .lat_e6 = static_cast<std::int32_t>(at.lat_deg * 1e6),
            .lon_e6 = static_cast<std::int32_t>(at.lon_deg * 1e6),
            .pressure_alt_ft = seen.altitude_ft,
            .squawk = seen.squawk,
            .stations = {1, 2, 3, 4},
            .velocity = seen.velocity,
            .accuracy = {.major_cm = seen.major_cm}};
  }

  std::shared_ptr<const Sites> sites_ = std::make_shared<const Sites>(
      std::make_shared<const Network>(Network{.airports = {{"", test_sky::place(0, 0, 0), 50}}}));
  WallTime time_ = kNoon;
};

TEST_F(OnProbation, ANewIdBesideAnotherTargetWaitsForItsThirdReport) {
  EXPECT_FALSE(next({}));
  EXPECT_FALSE(next({}));
  EXPECT_TRUE(next({}));
}

TEST_F(OnProbation, UnlessItIsEvidentAndNoNeighbourHasFallenSilentSinceItBegan) {
  const Seen codeless{.north_km = 0.3, .squawk = std::nullopt, .altitude_ft = std::nullopt};
  Seen evident = codeless;
  evident.evident_since = kNoon + 1h;
  EXPECT_FALSE(next(evident));
  evident.evident_since = kNoon;
  EXPECT_TRUE(next(evident));
}

TEST_F(OnProbation, OneWithNoCodeIsNoPhantomFartherAsideThanItsHeightCouldPutIt) {
  const auto level_m = static_cast<float>(leader.altitude_ft.value() * kMetresPerFoot);
  Seen seen{.north_km = 1,
            .squawk = std::nullopt,
            .altitude_ft = std::nullopt,
            .solved_at_m = level_m + 1000};
  EXPECT_FALSE(next(seen));
  seen.solved_at_m = level_m + 150;
  EXPECT_TRUE(next(seen));
}

TEST_F(OnProbation, OrForItsNinthIfItIsVagueAndHasNoAltitude) {
  for (int report = 1; report < 9; ++report) {
    EXPECT_FALSE(next({.altitude_ft = std::nullopt})) << report;
  }
  EXPECT_TRUE(next({.altitude_ft = std::nullopt}));
}

TEST_F(OnProbation, AndForGoodIfItHasNoSquawkEither) {
  for (int report = 0; report < 30; ++report) {
    EXPECT_FALSE(next({.north_km = 0.3, .squawk = std::nullopt, .altitude_ft = std::nullopt}));
  }
}

TEST_F(OnProbation, UnlessItsPlaceIsSharpTo4Metres) {
  Seen codeless{
      .north_km = 0.3, .squawk = std::nullopt, .altitude_ft = std::nullopt, .major_cm = 500};
  for (int report = 0; report < 30; ++report) {
    EXPECT_FALSE(next(codeless));
  }
  codeless.major_cm = 300;
  EXPECT_TRUE(next(codeless));
}

TEST_F(OnProbation, NorDoesAnAltitudeThatComesJustOnceEndThatWait) {
  for (int report = 0; report < 30; ++report) {
    const auto altitude_ft = report == 15 ? std::optional(3900) : std::nullopt;
    EXPECT_FALSE(next({.north_km = 0.3, .squawk = std::nullopt, .altitude_ft = altitude_ft}));
  }
}

TEST_F(OnProbation, OrIfItHasNoSquawkAndIsWithin200Metres) {
  const Seen nameless{.north_km = 0.15, .squawk = std::nullopt};
  for (int report = 1; report < 9; ++report) {
    EXPECT_FALSE(next(nameless)) << report;
  }
  EXPECT_TRUE(next(nameless));
}

TEST_F(OnProbation, AndASquawkInDoubtCountsAsNone) {
  const Seen doubted{.north_km = 0.15, .squawk_in_doubt = true};
  for (int report = 1; report < 9; ++report) {
    EXPECT_FALSE(next(doubted)) << report;
  }
  EXPECT_TRUE(next(doubted));
}

TEST_F(OnProbation, OrForANeighbourThatFellSilentBeforeItCame) {
  establish();
  const Seen newcomer{.target = {TargetKind::kModeAc, 3}, .north_km = 0.6};
  for (int second = 1; second <= 11; ++second) {
    EXPECT_FALSE(next(newcomer)) << second;
  }
  EXPECT_TRUE(next(newcomer));
}

// It leaps beside a wingman, and so gets a new id.
TEST_F(OnProbation, OrIfItWasWithheldBesideThatOneAndHasLeapt) {
  establish();
  Seen newcomer{.target = {TargetKind::kModeAc, 3}, .north_km = 0.29};
  for (int report = 0; report < 4; ++report) {
    EXPECT_FALSE(next(newcomer));
    EXPECT_TRUE(next({}));
  }
  fall_silent(3s);
  newcomer.north_km = 0.6;
  for (int report = 0; report < 4; ++report) {
    EXPECT_FALSE(next(newcomer));
  }
  EXPECT_TRUE(next({}));
  EXPECT_TRUE(next(newcomer));
}

TEST_F(OnProbation, OneBesideAModeSAircraftWaitsToo) {
  leader.target.kind = TargetKind::kModeS;
  EXPECT_FALSE(next({}));
  EXPECT_FALSE(next({}));
  EXPECT_TRUE(next({}));
}

TEST_F(OnProbation, OneThatIsAloneIsShownAtOnceAndStaysShown) {
  EXPECT_TRUE(next({.north_km = 2.05, .squawk = std::nullopt}));
  EXPECT_TRUE(next({.north_km = 1.95, .squawk = std::nullopt}));
}

TEST_F(OnProbation, ItWaitsWithinTwoKilometresOnlyWhileItLacksACode) {
  EXPECT_FALSE(next({.north_km = 1.95, .altitude_ft = std::nullopt}));
  EXPECT_TRUE(next({.north_km = 1.95}));
}

TEST_F(OnProbation, ATargetThatComesToAnothersPlaceNeedsACodeThatTellsThemApart) {
  establish();
  EXPECT_TRUE(next({.north_km = 0.05}));
  EXPECT_FALSE(next({.north_km = 0.05, .squawk = std::nullopt}));
}

TEST_F(OnProbation, AnAltitudeWithNoSquawkDoesNotSinceItMayBeTheSquawk) {
  establish();
  ASSERT_TRUE(next({.altitude_ft = 9000}));
  EXPECT_TRUE(next({.north_km = 0.05, .altitude_ft = 9000}));
  EXPECT_FALSE(next({.north_km = 0.05, .squawk = std::nullopt, .altitude_ft = 9000}));
}

TEST_F(OnProbation, ATargetThatSwervedUnheardBesideASilentTwinWaitsForItsNextReport) {
  establish();
  const Seen twin{.target = {TargetKind::kModeAc, 3}, .north_km = 0.6};
  for (const double north_km : {0.2, 0.3}) {
    for (int report = 0; report < 3; ++report) {
      ASSERT_TRUE(next({}));
      next(twin);
    }
    ASSERT_TRUE(next(twin));
    fall_silent(3s);
    EXPECT_EQ(next({.north_km = north_km}).has_value(), north_km == 0.2);
    EXPECT_TRUE(next({.north_km = north_km}));
  }
}

TEST_F(OnProbation, APlaceIsHeldForAsLongAsADisplayShowsItsTarget) {
  Seen other{.target = {TargetKind::kModeAc, 3}, .north_km = 3, .squawk = std::nullopt};
  ASSERT_TRUE(next(other));
  establish();
  other.north_km = 0.28;
  for (int second = 1; second <= 11; ++second) {
    EXPECT_FALSE(next(other)) << second;
  }
  EXPECT_TRUE(next(other));
}

// A track that has just hopped from a wingman has a false velocity.
TEST_F(OnProbation, WhateverTheVelocityOfTheOneThatComesToIt) {
  Seen other{.target = {TargetKind::kModeAc, 3}, .north_km = 3, .squawk = std::nullopt};
  ASSERT_TRUE(next(other));
  establish();
  fall_silent(7s);
  other.north_km = 0.2;
  other.velocity = Velocity{16'000, 0};
  EXPECT_FALSE(next(other));
}

TEST_F(OnProbation, EvenIfTheShownTargetHasNoVelocityToTestThatBy) {
  Seen other{.target = {TargetKind::kModeAc, 3}, .north_km = 3, .squawk = std::nullopt};
  ASSERT_TRUE(next(other));
  establish();
  ASSERT_TRUE(next({.velocity = std::nullopt}));
  fall_silent(1s);
  other.north_km = 0.2;
  other.velocity = Velocity{7500, 0};
  EXPECT_FALSE(next(other));
}

TEST_F(OnProbation, AnEmergencyNeverWaits) {
  EXPECT_EQ(next({.squawk = 07700}).value().squawk, 07700);
  EXPECT_EQ(next({.squawk = 07500}).value().squawk, 07500);
}

TEST_F(OnProbation, NotEvenInAnotherTargetsPlace) {
  EXPECT_EQ(next({.north_km = 0.05, .squawk = 07700}).value().squawk, 07700);
}

TEST_F(OnProbation, ANewSquawkIsStatedAtItsThirdReportRunning) {
  establish();
  for (const std::uint16_t squawk : {05335, 05335, 04321, 05335, 05335}) {
    EXPECT_EQ(next({.squawk = squawk}).value().squawk, std::nullopt);
  }
  EXPECT_EQ(next({.squawk = 05335}).value().squawk, 05335);
}

TEST_F(OnProbation, OneReportWithoutASquawkCostsNoOther) {
  establish();
  next({.squawk = std::nullopt});
  EXPECT_EQ(next({}).value().squawk, 04321);
  next({.squawk = std::nullopt});
  next({.squawk = std::nullopt});
  EXPECT_EQ(next({}).value().squawk, std::nullopt);
}

TEST_F(OnProbation, AnAltitudeThatLeapsIsStatedOnceItIsRepeated) {
  establish();
  EXPECT_EQ(next({.altitude_ft = 5100}).value().pressure_alt_ft, 5100);
  EXPECT_EQ(next({.altitude_ft = 5700}).value().pressure_alt_ft, std::nullopt);
  EXPECT_EQ(next({.altitude_ft = 5700}).value().pressure_alt_ft, 5700);
}

TEST_F(OnProbation, AnUpgradePutsNoShownTargetOnIt) {
  establish();
  Publisher upgraded;
  ASSERT_TRUE(upgraded.take_over(publisher.ledger()));
  publisher = std::move(upgraded);
  EXPECT_EQ(next({}).value().squawk, 04321);
}

TEST_F(OnProbation, ASquawkInDoubtIsNullAndStillTellsTwoTargetsApart) {
  establish();
  leader.squawk_in_doubt = true;
  for (int report = 0; report < 15; ++report) {
    EXPECT_EQ(next({.north_km = 0.05, .squawk_in_doubt = true}).value().squawk, std::nullopt);
  }
}

}  // namespace
}  // namespace wam::engine
