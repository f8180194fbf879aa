#include "engine/publishing/identities.h"

#include <gtest/gtest.h>
#include <algorithm>
#include <array>

#include "engine/calibration/ideal_context.h"
#include "engine/solving/test_sky.h"

namespace wam::engine {
namespace {

using test_sky::place;
using Outcome = std::variant<std::uint32_t, Refusal>;

constexpr WallTime kNoon{1'800'000'000'000'000'000};

// Two areas meet on the line east = 0. Reports are due each second, and aircraft fly east at 100
// m/s.
class Border : public testing::Test {
 protected:
  struct Seen {
    TileId tile = 0;
    std::uint32_t track = 1;
    double start_east_km = -1;
    double north_km = 0;
    std::optional<std::int32_t> altitude_ft = 5000;
    std::optional<std::uint16_t> squawk = 07000;
    std::optional<float> solved_at_m;
  };

  Outcome report(const Seen& seen, Duration time) {
    const Geodetic at = place(seen.start_east_km + 0.1 * to_seconds(time), seen.north_km, 0);
    Report report{.target = {TargetKind::kModeAc, seen.track},
                  .time = kNoon + time,
                  .lat_e6 = static_cast<std::int32_t>(at.lat_deg * 1e6),
                  .lon_e6 = static_cast<std::int32_t>(at.lon_deg * 1e6),
                  .pressure_alt_ft = seen.altitude_ft,
                  .squawk = seen.squawk,
                  .velocity = Velocity{10'000, 0},
                  .accuracy = {.major_cm = 500}};
    identities = serial::decode<Identities>(serial::encode(identities)).value();
    Draft draft{.report = report, .solved_at_m = seen.solved_at_m};
    const auto refusal = identities.identify(draft, seen.tile, context, next_id);
    return refusal ? Outcome(*refusal) : Outcome(draft.report.target.id);
  }

  const Context context{ideal_parts(
      std::make_shared<const Sites>(std::make_shared<const Network>(
          Network{.airports = {{"west", place(-90, 0, 0), 100}, {"east", place(90, 0, 0), 100}}})),
      {1, kNoon})};
  const TileId west = context.tiling().tile_at(to_ecef(place(-90, 0, 0)));
  const TileId east = context.tiling().tile_at(to_ecef(place(90, 0, 0)));
  Identities identities;
  std::uint32_t next_id = 1;
};

TEST_F(Border, AnAircraftKeepsItsIdAcrossItAndHasOneReportASecond) {
  ASSERT_NE(west, east);
  for (Duration time = 100ms; time < 20s; time += 1s) {
    const bool west_first = time / 1s % 2 == 0;
    const std::array outcomes{report({west_first ? west : east}, time),
                              report({west_first ? east : west}, time + 200ms)};
    EXPECT_EQ(std::ranges::count(outcomes, Outcome(1U)), 1) << to_seconds(time);
  }
  EXPECT_EQ(next_id, 2U);
  EXPECT_FALSE(identities.end(west, 1, context.tiling()));
  EXPECT_EQ(identities.end(east, 1, context.tiling()).value().id, 1U);
}

TEST_F(Border, OnlyTheTileWhoseAreaItIsInMakesANewTarget) {
  EXPECT_EQ(report({east}, 100ms), Outcome(Refusal::kOtherTile));
  EXPECT_EQ(report({west}, 200ms), Outcome(1U));
}

TEST_F(Border, AFormationStaysTwoTargets) {
  const auto wingman = [](TileId tile, std::uint32_t track) {
    return Seen{.tile = tile, .track = track, .north_km = 0.08};
  };
  EXPECT_EQ(report({west}, 100ms), Outcome(1U));
  EXPECT_EQ(report(wingman(west, 2), 100ms), Outcome(2U));
  EXPECT_EQ(report(wingman(east, 1), 1100ms), Outcome(Refusal::kOtherTile));
  EXPECT_EQ(report({east, 2}, 1100ms), Outcome(Refusal::kOtherTile));
  EXPECT_EQ(report(wingman(east, 1), 4100ms), Outcome(2U));
  EXPECT_EQ(report({east, 2}, 4100ms), Outcome(1U));
}

TEST_F(Border, AFormerIdIsNotRevivedBesideACurrentOne) {
  EXPECT_EQ(report({.tile = west, .start_east_km = -2, .squawk = 04321}, 100ms), Outcome(1U));
  EXPECT_EQ(report({.tile = west, .track = 2, .start_east_km = -2}, 200ms), Outcome(2U));
  EXPECT_TRUE(identities.end(west, 1, context.tiling()));
  EXPECT_EQ(report({.tile = west, .track = 2, .start_east_km = -2}, 19s), Outcome(2U));
  EXPECT_EQ(report({.tile = east, .start_east_km = -1.7, .squawk = 04321}, 20s),
            Outcome(Refusal::kAmbiguous));
}

TEST_F(Border, ATrackThatIsFarOffMakesNoSecondTargetBesideTheOtherTiles) {
  EXPECT_EQ(report({.tile = west, .start_east_km = -0.2}, 100ms), Outcome(1U));
  const Seen astray{.tile = east, .track = 2, .start_east_km = 0.3};
  EXPECT_EQ(report(astray, 200ms), Outcome(Refusal::kAmbiguous));

  // Once its own tile follows both, they are two.
  EXPECT_EQ(report({.tile = east, .start_east_km = -0.2}, 1100ms), Outcome(Refusal::kOtherTile));
  EXPECT_EQ(report(astray, 1200ms), Outcome(2U));
}

TEST_F(Border, ATrackThatLeavesItsTargetIsPartedFromIt) {
  EXPECT_EQ(report({west}, 100ms), Outcome(1U));
  EXPECT_EQ(report({east}, 200ms), Outcome(Refusal::kOtherTile));
  EXPECT_EQ(report({.tile = east, .north_km = 0.5}, 1100ms), Outcome(Refusal::kOtherTile));
  EXPECT_EQ(report({west}, 1200ms), Outcome(1U));
}

TEST_F(Border, ATrackThatComesUponTheOtherTilesAircraftIsNoSecondTargetThere) {
  const Seen leader{.tile = west, .start_east_km = -0.3};
  Seen wingman{.tile = east, .start_east_km = 1.2};
  EXPECT_EQ(report(leader, 100ms), Outcome(1U));
  EXPECT_EQ(report(wingman, 100ms), Outcome(2U));
  wingman.start_east_km = leader.start_east_km;
  EXPECT_EQ(report(leader, 1100ms), Outcome(1U));
  EXPECT_EQ(report(wingman, 1200ms), Outcome(Refusal::kOtherTile));
}

TEST_F(Border, AnAircraftThatIsFoundAgainGetsItsIdBack) {
  const Seen first{.tile = west, .start_east_km = -20, .squawk = 04321};
  EXPECT_EQ(report(first, 100ms), Outcome(1U));
  EXPECT_TRUE(identities.end(west, 1, context.tiling()));
  EXPECT_EQ(report({.tile = west, .track = 2, .start_east_km = -20}, 40s), Outcome(2U));
  EXPECT_EQ(report({.tile = west, .track = 3, .start_east_km = -20, .squawk = 04321}, 40s),
            Outcome(1U));
}

TEST_F(Border, InACrowdALostIdNeedsACloserFitOrTheSameHeight) {
  const auto gets_it_back = [&](std::uint32_t neighbours, double aside_km, float higher_m) {
    identities = {};
    Seen seen{
        .tile = west, .start_east_km = -20, .altitude_ft = {}, .squawk = {}, .solved_at_m = 2000};
    const Outcome lost = report(seen, 100ms);
    for (std::uint32_t i = 1; i <= neighbours; ++i) {
      report({.tile = west, .track = 10 + i, .start_east_km = -20, .north_km = -0.5 - 0.1 * i}, 4s);
    }
    seen.track = 2;
    seen.north_km = aside_km;
    seen.solved_at_m = 2000 + higher_m;
    return report(seen, 4500ms) == lost;
  };
  EXPECT_TRUE(gets_it_back(0, 0.155, 900));
  EXPECT_FALSE(gets_it_back(10, 0.155, 0));
  EXPECT_FALSE(gets_it_back(10, 0.05, 900));
  EXPECT_TRUE(gets_it_back(10, 0.05, 0));
}

TEST_F(Border, ATargetThatComesBackInItsWingmansPlaceTakesANewId) {
  const Seen leader{.tile = west, .start_east_km = -20};
  Seen wingman{.tile = west, .track = 2, .start_east_km = -20, .north_km = 0.14};
  EXPECT_EQ(report(leader, 100ms), Outcome(1U));
  EXPECT_EQ(report(wingman, 200ms), Outcome(2U));
  EXPECT_TRUE(identities.end(west, 2, context.tiling()));
  EXPECT_EQ(report(leader, 8s), Outcome(1U));
  wingman.track = leader.track;
  EXPECT_EQ(report(wingman, 20s), Outcome(3U));
  EXPECT_EQ(report(wingman, 21s), Outcome(3U));
  EXPECT_EQ(identities.end(west, 1, context.tiling()).value().id, 3U);
}

TEST_F(Border, ATargetThatSwervesOverAnotherKeepsItsId) {
  Seen upper{.tile = west, .start_east_km = -20, .altitude_ft = 6000};
  EXPECT_EQ(report(upper, 100ms), Outcome(1U));
  EXPECT_EQ(report({.tile = west, .track = 2, .start_east_km = -20, .north_km = 0.14}, 200ms),
            Outcome(2U));
  upper.north_km = 0.14;
  EXPECT_EQ(report(upper, 8s), Outcome(1U));
}

TEST_F(Border, ATileThatBeginsAgainMayReuseItsIdsForOtherAircraft) {
  EXPECT_EQ(report({.tile = west, .start_east_km = -20}, 100ms), Outcome(1U));
  identities.forget(west);
  EXPECT_EQ(report({.tile = west, .start_east_km = -40}, 2100ms), Outcome(2U));
  EXPECT_EQ(report({.tile = west, .track = 2, .start_east_km = -20}, 2100ms), Outcome(1U));
}

}  // namespace
}  // namespace wam::engine
