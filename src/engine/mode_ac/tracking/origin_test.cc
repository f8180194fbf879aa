#include "engine/mode_ac/tracking/origin.h"

#include <gtest/gtest.h>

#include "engine/calibration/ideal_context.h"
#include "engine/mode_ac/grouping/burst.h"
#include "engine/mode_ac/tracking/doubles.h"
#include "engine/mode_ac/tracking/rumours.h"
#include "engine/mode_s/mode_s_track.h"
#include "engine/solving/test_sky.h"
#include "geo/geodesy.h"
#include "radio/mode_ac.h"

namespace wam::engine {
namespace {

constexpr WallTime kNow{1'800'000'000'000'000'000};
constexpr std::int32_t kLevelFt = 3000;
constexpr StationIndex kStations = 8;

Ecef at(double east_m, double north_m = 0, double height_m = 900) {
  return to_ecef(test_sky::place(east_m / 1000, north_m / 1000, height_m));
}

Context ring_of_stations() {
  Network network;
  for (StationIndex i = 0; i < kStations; ++i) {
    network.stations.push_back(
        {i + 1, "", test_sky::place(30 * std::cos(i * 0.8), 30 * std::sin(i * 0.8), 0)});
  }
  const auto sites = std::make_shared<const Sites>(std::make_shared<const Network>(network));
  return Context(ideal_parts(sites, {1, kNow}));
}

Fix fix_at(const Ecef& place) {
  return {.position_ecef_m = place,
          .covariance_m2 = 25 * Eigen::Matrix2d::Identity(),
          .timed_height = Height{vertical_at(place).height_m, 30},
          .used = (1U << kStations) - 1};
}

// All aircraft hover.
class OriginTest : public testing::Test {
 protected:
  void sight(std::uint32_t address, const Ecef& place, Code squawk, Duration unseen = 500ms,
             Duration squawk_age = 20s) {
    for (const WallTime time : {kNow - 20s, kNow - unseen}) {
      Sighting sighting{.target = {TargetKind::kModeS, address}, .time = time, .sigma_m = 5};
      Eigen::Map<Eigen::Vector3f>(sighting.position_ecef_m.data()) = place.cast<float>();
      sighting.velocity_ecef_m_per_s = {0, 0, 0};
      sighting.pressure_alt_ft = kLevelFt;
      sighting.squawk = squawk;
      sighting.confirmed = true;
      sighting.squawk_time = kNow - squawk_age;
      sky.on_sighting(sighting);
    }
  }

  // Heard once a second, with one code.
  [[nodiscard]] ModeAcTrack track_at(const Ecef& place, Code code, bool altitude = false,
                                     WallTime until = kNow - 2s) const {
    Plot plot{
        .time = kNow - 9s, .code = code, .may_be_altitude = altitude, .trust = Trust::kCertain};
    ModeAcTrack track(plot, fix_at(place), context);
    while (plot.time < until) {
      plot.time = plot.time + 1s;
      track.update(plot, fix_at(place), context);
    }
    track.move_footprint(kNow);
    return track;
  }

  // Of a plot at the place of `track`, whose receptions come from each of `senders` in turn.
  Origin origin(const ModeAcTrack& track, const std::vector<Ecef>& senders) {
    return provenance(track, senders, track.codes().expected().front()).origin;
  }

  Provenance provenance(const ModeAcTrack& track, const std::vector<Ecef>& senders,
                        ExpectedCode code, Trust trust = Trust::kCertain) {
    Plot plot{.time = kNow, .code = code.code, .may_be_altitude = code.is_altitude, .trust = trust};
    for (StationIndex i = 0; i < kStations; ++i) {
      const std::size_t sender = i * senders.size() / kStations;
      const double path_m = (senders[sender] - context.sites()[i].position_ecef_m).norm() *
                                slowness_from(900, context.air()) +
                            500 * static_cast<double>(sender);
      plot.hearings.push_back({i, static_cast<std::int32_t>(path_m / kLightMetresPerNs), 400});
    }
    return origin_of(plot, fix_at(track.filter().position_at(kNow)), track, sky, context);
  }

  Context context = ring_of_stations();
  Sky sky;
};

TEST_F(OriginTest, ANeighbourOnTheSameCodeAndLevelIsToldApartByTheTimes) {
  EXPECT_EQ(origin(track_at(at(200), 07000), {at(200)}), Origin::kUnrivalled);
  sight(1, at(0), 07000);
  EXPECT_EQ(origin(track_at(at(200), 07000), {at(200)}), Origin::kOwn);
}

TEST_F(OriginTest, AGarbledReplyIsItsSendersWhereverItSolvesTo) {
  sight(1, at(0), 02644);
  EXPECT_EQ(origin(track_at(at(700), 03644), {at(0)}), Origin::kBorrowed);
}

TEST_F(OriginTest, AGroupOfTwoAircraftsReceptionsIsMixed) {
  sight(1, at(-400), 01000);
  sight(2, at(400, 300), 01000);
  EXPECT_EQ(origin(track_at(at(0), 01000), {at(-400), at(400, 300)}), Origin::kMixed);
}

TEST_F(OriginTest, ACodeThatHoldsTheSquawksOfTwoAircraftAbreastMayBeBothAtOnce) {
  sight(1, at(-110), 01514, 500ms, 2s);
  EXPECT_EQ(origin(track_at(at(0), 07775), {at(0)}), Origin::kOwn);
  sight(2, at(130), 06375, 500ms, 2s);
  EXPECT_EQ(origin(track_at(at(0), 07775), {at(0)}), Origin::kUnclear);
}

TEST_F(OriginTest, ANewSquawkIsAnotherAircraftsOnlyWhileTheOldGoesOn) {
  sight(1, at(0), 04223);
  EXPECT_EQ(origin(track_at(at(10), 07000), {at(10)}), Origin::kBorrowed);
  sight(1, at(0), 04223, 500ms, 3s);
  EXPECT_EQ(origin(track_at(at(10), 07000), {at(10)}), Origin::kBorrowed);
  sight(1, at(0), 04223, 500ms, 2s);
  EXPECT_EQ(origin(track_at(at(10), 07000), {at(10)}), Origin::kOwn);
}

TEST_F(OriginTest, ALoneCodeThatReadsAsANearbyAltitudeMayBeANewSquawk) {
  const ModeAcTrack track = track_at(at(0), gillham_code(kLevelFt + 1200).value(), true);
  sight(1, at(0), 01665);
  EXPECT_EQ(origin(track, {at(0)}), Origin::kBorrowed);
  sight(1, at(0), 01665, 500ms, 2s);
  EXPECT_EQ(origin(track, {at(0)}), Origin::kOwn);
  sight(1, at(0), gillham_code(kLevelFt + 1200).value(), 500ms, 2s);
  EXPECT_EQ(origin(track, {at(0)}), Origin::kBorrowed);
}

TEST_F(OriginTest, ATrackThatFellSilentYieldsToTheTargetThatTookItsPlace) {
  const auto reported_at = [&](WallTime time, std::uint32_t id) {
    ModeAcTrack track = track_at(at(0), 07000, false, time - 2s);
    const Plot plot{.time = time, .code = 07000, .trust = Trust::kCertain};
    track.update(plot, fix_at(at(0)), context);
    track.set_id(id);
    track.standing().weigh(time, {});
    EXPECT_TRUE(track.report(plot, fix_at(at(0)), context));
    return track;
  };
  sky.add(reported_at(kNow - 500ms, 2));
  EXPECT_EQ(origin(reported_at(kNow - 1s, 1), {at(0)}), Origin::kShared);
  EXPECT_EQ(origin(reported_at(kNow - 7s, 1), {at(0)}), Origin::kBorrowed);
}

TEST_F(OriginTest, ARumouredSquawkNamesATrackThatTakesItForItsAltitude) {
  const Code squawk = 02262;
  const std::array rumours{Rumour{{TargetKind::kModeS, 1}, kNow, 8000, squawk}};
  EXPECT_TRUE(is_rumoured(track_at(at(0), squawk, true), rumours));
  EXPECT_FALSE(is_rumoured(track_at(at(0), 02264, true), rumours));
}

TEST_F(OriginTest, AnAltitudeReplyDoesNotShowThatTheOldSquawkGoesOn) {
  const Code both = gillham_code(kLevelFt).value();
  sight(1, at(0), both);
  sky.mode_s_near(ground_below(at(0)), [&](ModeSNeighbour& neighbour) {
    neighbour.on_plot({.time = kNow, .code = both, .may_be_altitude = true});
  });
  EXPECT_EQ(origin(track_at(at(10), 04017), {at(10)}), Origin::kBorrowed);
}

TEST_F(OriginTest, ALoneAltitudeMayBeThatOfAnAircraftKnownByAGarbledOne) {
  ModeAcTrack older = track_at(at(0), 07000);
  for (const WallTime time : {kNow - 1500ms, kNow - 1s}) {
    older.update({.time = time, .code = 06720, .may_be_altitude = true, .trust = Trust::kCertain},
                 fix_at(at(0)), context);
  }
  older.set_id(1);
  sky.add(older);
  EXPECT_GE(origin(track_at(at(0), 06620, true), {at(0)}), Origin::kUnclear);
}

TEST_F(OriginTest, AnOldSquawkDoesNotExcuseAnotherAircraftsAltitudeReply) {
  sight(1, at(0), 04223, 500ms, 2s);
  const ExpectedCode altitude{gillham_code(kLevelFt).value(), true};
  EXPECT_GE(provenance(track_at(at(10), 07000), {at(0)}, altitude).origin, Origin::kShared);
}

TEST_F(OriginTest, ASquawkFromACrowdWithNoAltitudeMayBeMixedFromAircraftInStep) {
  sight(1, at(0), 07000);
  EXPECT_EQ(provenance(track_at(at(600), 07000), {at(600)}, {07000}, Trust::kLikely).origin,
            Origin::kUnclear);
}

TEST_F(OriginTest, AModeSAircraftThatIsOutOfSightMayHaveTurned) {
  sight(1, at(0), 07000, 6s);
  EXPECT_EQ(origin(track_at(at(250), 07000), {at(250)}), Origin::kUnclear);
}

TEST_F(OriginTest, ATrackIsNotDistinctFromAModeSAircraftThatWasLastSightedBeforeItBegan) {
  const Plot first{.time = kNow - 1s, .code = 02000, .trust = Trust::kCertain};
  const ModeAcTrack track(first, fix_at(at(300)), context);
  sight(1, at(0), 02000, 2s);
  EXPECT_EQ(origin(track, {at(300)}), Origin::kUnclear);
  sight(1, at(0), 02000, 500ms);
  EXPECT_EQ(origin(track, {at(300)}), Origin::kOwn);
}

TEST_F(OriginTest, ADiscreteSquawkIsItsModeSAircraftsEvenIfThatIsMisplaced) {
  sight(1, at(0), 02451);
  EXPECT_EQ(origin(track_at(at(400), 02451), {at(400)}), Origin::kShared);
}

TEST_F(OriginTest, ATrackIsTakenForAModeSAircraftOnlyIfItCanBeNoOther) {
  sight(1, at(0), 07000);
  const Suspect suspect = provenance(track_at(at(0), 07000), {at(0)}, {07000}).suspect.value();
  EXPECT_EQ(suspect.target.id, 1U);
  EXPECT_TRUE(suspect.sure);
  sight(2, at(20), 07000);
  EXPECT_FALSE(provenance(track_at(at(0), 07000), {at(0)}, {07000}).suspect);
}

TEST_F(OriginTest, ANeighbourOnItsSquawkIsNotTakenForAModeSAircraft) {
  sight(1, at(0), 07000);
  EXPECT_FALSE(provenance(track_at(at(120), 07000), {at(120)}, {07000}).suspect);
}

TEST_F(OriginTest, ANewTrackGoesOnFromASilentTargetOnlyWhereThatCanBe) {
  const auto lost_at = [&](const Ecef& place, std::uint32_t id) {
    const Plot plot{.time = kNow - 12s, .code = 07000};
    ModeAcTrack lost(plot, fix_at(place), context);
    lost.set_id(id);
    sky.add(lost);
  };
  lost_at(at(1000), 1);
  EXPECT_EQ(predecessor_of(track_at(at(0), 07000), sky), nullptr);
  lost_at(at(100), 2);
  const ModeAcTrack* lost = predecessor_of(track_at(at(0), 07000), sky);
  ASSERT_NE(lost, nullptr);
  EXPECT_EQ(lost->id(), 2U);
}

TEST_F(OriginTest, AModeSAircraftMayHaveTurnedHardSinceItsLastSighting) {
  sight(1, at(0), 07000, 2300ms);
  EXPECT_GE(origin(track_at(at(150), 07000), {at(150)}), Origin::kUnclear);
}

TEST_F(OriginTest, TwoRepliesThatPairsOfStationsHeardNameATrack) {
  const auto rumour_from = [&](const Ecef& sender) {
    Rumour rumour{.target = {TargetKind::kModeS, 1}, .time = kNow};
    for (const StationIndex first : {0, 2}) {
      const Ecef& one = context.sites()[first].position_ecef_m;
      const Ecef& other = context.sites()[first + 4].position_ecef_m;
      rumour.hyperbolas.push_back(
          {kNow - 2s, floats(one), floats(other),
           static_cast<float>((sender - other).norm() - (sender - one).norm())});
    }
    return std::array{rumour};
  };
  EXPECT_TRUE(is_rumoured(track_at(at(0), 07000), rumour_from(at(0))));
  EXPECT_FALSE(is_rumoured(track_at(at(0), 07000), rumour_from(at(200))));
}

TEST_F(OriginTest, TwoAltitudeCodesTimedAtOneHeightAreOneAircraft) {
  const auto sending = [&](std::int32_t altitude_ft, double height_m) {
    return track_at(at(0, 0, height_m), gillham_code(altitude_ft).value(), true);
  };
  ModeAcTrack older = sending(37'800, 10'350);
  older.set_id(1);
  sky.add(older);
  EXPECT_EQ(origin(sending(37'000, 10'345), {at(0, 0, 10'350)}), Origin::kBorrowed);
  EXPECT_NE(origin(sending(37'000, 10'110), {at(0, 0, 10'110)}), Origin::kBorrowed);
}

}  // namespace
}  // namespace wam::engine
