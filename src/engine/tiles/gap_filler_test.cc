#include "engine/tiles/gap_filler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/calibration/ideal_context.h"
#include "engine/mode_s/mode_s_track.h"
#include "engine/solving/test_sky.h"

namespace wam::engine {
namespace {

using test_sky::place;

constexpr WallTime kStart{1'800'000'000'000'000'000};
constexpr Target kTarget{TargetKind::kModeS, 20'000, 0};  // Its slots begin on the second.

// A helicopter hovers at an airport. Its last Mode S report was 100 ms after the start.
class Hover : public testing::Test {
 protected:
  Hover() {
    Network network{.airports = {{"", place(0, 0, 0), 30}}};
    for (const Geodetic& position : {place(-40, -30, 20), place(35, -42, 310), place(48, 25, 90),
                                     place(-35, 41, 700), place(4, -3, 150)}) {
      network.stations.push_back(
          {static_cast<StationId>(network.stations.size() + 1), "", position});
    }
    sites_ = std::make_shared<const Sites>(std::make_shared<const Network>(network));
    EXPECT_FALSE(mode_s_report(100ms));
  }

  Context at(Duration time) const { return Context(ideal_parts(sites_, {1, kStart + time})); }

  std::optional<Report> mode_s_report(Duration time, bool has_height = true) {
    Report report{
        .target = kTarget,
        .time = kStart + time,
        .height_dm = has_height ? std::optional(9000) : std::nullopt,
        .pressure_alt_ft = 3000,
        .callsign = "RESCUE1",
        .velocity = climb_cm_per_s ? std::optional(Velocity{0, 0, climb_cm_per_s}) : std::nullopt,
        .accuracy = {.height_cm = 2000},
        .emergency = Emergency::kMedical,
        .registers = Registers{.advisory = Register{}}};
    report.fine_altitude = fine_altitude;
    return gap_filler_.on_report(report, {}, at(time + 50ms));
  }

  void mode_a_reply(Duration time, double east_km = 10, Duration sighted = 100ms) {
    const Ecef from = to_ecef(place(east_km, 5, 900 + climbed_ft * kMetresPerFoot + untold_m));
    Plot plot{.time = kStart + time,
              .position_ecef_m = from.cast<float>(),
              .trust = Trust::kCertain,
              .calibration_age_ms = 321};
    for (StationIndex station = 0; station < sites_->size(); ++station) {
      const double ns = test_sky::true_flight_ns(from, (*sites_)[station].position_ecef_m);
      plot.hearings.push_back({station, static_cast<std::int32_t>(ns), 400});
    }
    answer_in_mode_s(time);
    gap_filler_.on_plot(plot, sighting(sighted), at(time + 50ms));
  }

  Sighting sighting(Duration time) const {
    const Ecef at = to_ecef(place(10, 5, 900 + climbed_ft * kMetresPerFoot));
    const Eigen::Vector3d local{east_m_per_s, 0, 0.01 * climb_cm_per_s.value_or(0)};
    Sighting seen{kTarget,          kStart + time,
                  floats(at),       floats(east_north_up(at).transpose() * local),
                  sighting_sigma_m, 3000 + climbed_ft};
    seen.squawk = own_squawk;
    return seen;
  }

  void follower_report(Duration time, const Target& target = kTarget, double east_km = 10) {
    const Geodetic position = place(east_km, 5, 900);
    answer_in_mode_s(time, target);
    gap_filler_.on_follower({.target = target,
                             .time = kStart + time,
                             .lat_e6 = static_cast<std::int32_t>(position.lat_deg * 1e6),
                             .lon_e6 = static_cast<std::int32_t>(position.lon_deg * 1e6),
                             .height_dm = 9000,
                             .pressure_alt_ft = follower_ft,
                             .squawk = follower_squawk},
                            sighting(time - 1s), at(time + 50ms));
  }

  // A reply that cannot be placed comes with each Mode A reply, unless the aircraft has gone.
  void answer_in_mode_s(Duration time, const Target& target = kTarget) {
    if (!is_silent) {
      gap_filler_.on_sign_of_life({target, kStart + time});
    }
  }

  void sweep(Duration time) { gap_filler_.sweep(kStart + time); }

  std::vector<Report> overdue(Duration time) { return gap_filler_.overdue({}, at(time)); }

  bool is_silent = false;
  bool fine_altitude = true;
  float sighting_sigma_m = 5;
  double east_m_per_s = 0;  // These two are for its sightings and plots.
  std::int32_t climbed_ft = 0;
  double untold_m = 0;  // By its altitude.
  std::optional<std::int32_t> climb_cm_per_s;
  std::optional<std::int32_t> follower_ft;
  std::optional<Code> own_squawk;
  std::optional<Code> follower_squawk;

 private:
  std::shared_ptr<const Sites> sites_;
  GapFiller gap_filler_;
};

TEST_F(Hover, AReplyThatWaitsAsTheLastReportExpiresKeepsItsAddress) {
  mode_a_reply(11'080ms, 10, 10s);
  sweep(11'150ms);
  EXPECT_EQ(overdue(11'400ms).at(0).target, kTarget);
}

TEST_F(Hover, AModeAReplyFillsASlotOnceItsModeSRepliesAreOverdue) {
  mode_a_reply(1200ms);
  EXPECT_TRUE(overdue(1275ms).empty());
  const Report report = overdue(1425ms).at(0);
  EXPECT_EQ(report.target, kTarget);
  EXPECT_EQ(report.time, kStart + 1200ms);
  EXPECT_EQ(report.callsign, "RESCUE1");
  EXPECT_EQ(report.calibration_age_ms, 321);
  EXPECT_THAT(report.stations, testing::ElementsAre(1, 2, 3, 4, 5));
  EXPECT_NEAR(report.lat_e6, place(10, 5, 900).lat_deg * 1e6, 20);

  mode_a_reply(1950ms);
  EXPECT_TRUE(overdue(2s).empty());
}

TEST_F(Hover, ItDoesNotBringAnOldAltitudeForward) {
  climb_cm_per_s = -400;
  EXPECT_FALSE(mode_s_report(200ms));
  mode_a_reply(2200ms);
  EXPECT_EQ(overdue(2425ms).at(0).pressure_alt_ft, 2975);
  mode_a_reply(4200ms);
  EXPECT_EQ(overdue(4425ms).at(0).pressure_alt_ft, std::nullopt);
}

TEST_F(Hover, RepliesInARowFollowItsSightingsAndNotEachOther) {
  climb_cm_per_s = -1500;
  EXPECT_FALSE(mode_s_report(200ms));
  climb_cm_per_s = 0;
  climbed_ft = -100;
  east_m_per_s = 20;
  for (Duration time = 2200ms; time < 20s; time += 2s) {
    mode_a_reply(time, 10, time - 100ms);
    const Report report = overdue(time + 225ms).at(0);
    EXPECT_NEAR(report.height_dm.value(), 8695, 20);
    EXPECT_EQ(report.pressure_alt_ft, 2900);
    EXPECT_NEAR(report.velocity.value().east_cm_per_s, 2000, 2);
    EXPECT_EQ(report.velocity.value().up_cm_per_s, 0);
  }
  mode_a_reply(23'200ms, 10.1, 18'200ms);
  EXPECT_EQ(overdue(23'425ms).at(0).velocity, std::nullopt);
}

TEST_F(Hover, AHeightThatFollowsAStuckEncoderIsNotCalledChecked) {
  for (Duration time = 2200ms; time < 20s; time += 2s) {
    untold_m = 12 * to_seconds(time);
    mode_a_reply(time, 10, time - 100ms);
    for (const Report& report : overdue(time + 225ms)) {
      EXPECT_TRUE(!report.height_dm || report.height_unchecked || untold_m < 150) << untold_m;
    }
  }
}

TEST_F(Hover, ItGivesACoarseAltitudeOnlyInLevelFlight) {
  fine_altitude = false;
  for (const auto& [from, climb] : {std::pair{0s, 0}, {2s, -400}}) {
    climb_cm_per_s = climb;
    EXPECT_FALSE(mode_s_report(from + 200ms));
    mode_a_reply(from + 1200ms, 10, from + 500ms);
    EXPECT_EQ(overdue(from + 1425ms).at(0).pressure_alt_ft.has_value(), climb == 0);
  }
}

TEST_F(Hover, ItDoesNotRepeatTheRegistersOfTheReportBefore) {
  mode_a_reply(1200ms);
  EXPECT_FALSE(overdue(1425ms).at(0).registers);
}

TEST_F(Hover, ItWaitsBrieflyForASignThatTheAircraftHasNotGone) {
  for (const auto& [sent, waited, filled] : {std::tuple{1200ms, 600ms, 1U}, {3200ms, 700ms, 0U}}) {
    is_silent = true;
    mode_a_reply(sent);
    EXPECT_TRUE(overdue(sent + waited).empty());
    is_silent = false;
    answer_in_mode_s(sent + waited);
    EXPECT_EQ(overdue(sent + waited + 50ms).size(), filled);
  }
}

TEST_F(Hover, ItIsNotUsedInASlotThatHasAModeSReport) {
  mode_a_reply(600ms);
  mode_a_reply(1200ms);
  EXPECT_FALSE(mode_s_report(1400ms));
  EXPECT_TRUE(overdue(2s).empty());
}

TEST_F(Hover, ItGoesOutAheadOfTheNextSlotsReport) {
  mode_a_reply(1960ms);
  EXPECT_EQ(mode_s_report(2010ms).value().time, kStart + 1960ms);
  EXPECT_TRUE(overdue(2100ms).empty());
}

TEST_F(Hover, AFollowerFillsOnlyAnEmptySlotAndKeepsTheCallsign) {
  follower_report(600ms);
  EXPECT_TRUE(overdue(1s).empty());
  follower_report(1200ms);
  EXPECT_EQ(overdue(1525ms).at(0).callsign, "RESCUE1");
}

TEST_F(Hover, FilledSlotsDoNotKeepItsClaimsAliveForEver) {
  for (Duration time = 1200ms; time < 70s; time += 1s) {
    follower_report(time);
    const Report report = overdue(time + 400ms).at(0);
    EXPECT_EQ(report.emergency, time < 15s ? Emergency::kMedical : Emergency::kNone);
    EXPECT_EQ(report.callsign, time < 60s ? "RESCUE1" : "");
  }
}

TEST_F(Hover, AFollowerGivesNoHeightWhereTheModeSReportHadNone) {
  for (const bool had_height : {true, false}) {
    const Duration second = had_height ? 1s : 3s;
    mode_s_report(second + 100ms, had_height);
    follower_report(second + 1200ms);
    EXPECT_EQ(overdue(second + 1525ms).at(0).height_dm.has_value(), had_height);
  }
}

TEST_F(Hover, AFollowerDoesNotGiveItAWingmansAltitude) {
  follower_ft = 3100;
  follower_report(1200ms);
  EXPECT_EQ(overdue(1525ms).at(0).pressure_alt_ft, 3100);
  follower_ft = 3200;
  follower_report(2200ms);
  EXPECT_FALSE(overdue(2525ms).at(0).pressure_alt_ft);
}

TEST_F(Hover, NorItsSquawkUnlessThatIsAnEmergency) {
  own_squawk = 06474;
  for (Duration time = 1200ms; const Code heard : std::array<Code, 3>{06474, 06473, 07700}) {
    follower_squawk = heard;
    follower_report(time);
    EXPECT_EQ(overdue(time + 325ms).at(0).squawk, heard == 06473 ? std::nullopt : follower_squawk);
    time += 1s;
  }
}

TEST_F(Hover, AFollowerNeedsNoEarlierReport) {
  constexpr Target kNeverSolved{TargetKind::kModeS, 40'000, 0};
  follower_report(1200ms, kNeverSolved);
  EXPECT_EQ(overdue(1525ms).at(0).target, kNeverSolved);
}

TEST_F(Hover, AFollowerThatHasLeftItsAircraftFillsNothing) {
  follower_report(1200ms, kTarget, 10.2);
  EXPECT_TRUE(overdue(1900ms).empty());
}

TEST_F(Hover, AVagueSightingDoesNotBringBackAFollowerThatHasLeft) {
  follower_report(1200ms, kTarget, 10.2);
  sighting_sigma_m = 150;
  follower_report(1300ms, kTarget, 10.2);
  EXPECT_TRUE(overdue(1900ms).empty());
  follower_report(2200ms);
  EXPECT_EQ(overdue(2525ms).size(), 1U);
}

TEST_F(Hover, AReplyFromElsewhereDoesNotMoveTheAircraft) {
  mode_a_reply(1200ms, 10.3);
  EXPECT_TRUE(overdue(1900ms).empty());
}

}  // namespace
}  // namespace wam::engine
