#include "engine/mode_s/mode_s_heights.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/calibration/atmosphere/timed_height.h"
#include "engine/estimation/describe.h"
#include "engine/mode_s/mode_s_wants.h"
#include "geo/maths.h"
#include "radio/adsb.h"

namespace wam::engine {
namespace {

// Two steps of a coarse encoder.
constexpr double kSameLevelM = 61;
// Of a sound altitude from its prediction.
constexpr double kUsualMissM = 45;
// How an aircraft may leave its expected climb: at once by 5,000 ft a minute, or at 1 g.
constexpr double kSuddenClimbMPerS = 25;
constexpr double kHardestPullMPerS2 = 10;
constexpr double kAerobaticMPerS2 = 50;
// 20,000 ft a minute, for one whose climb is not known.
constexpr double kSteepestClimbMPerS = 100;

// So many altitudes in a row show a jump and not a stray. So many give a claim its standing.
constexpr std::uint8_t kFewestToJump = 3;
constexpr std::uint8_t kFullStanding = 5;
constexpr double kNearlyAll = 0.75;  // Of the way back.
// A turn of the slowest radar.
constexpr Duration kSourceLasts = 13s;
// Some sets send blanks between their altitudes. ADS-B repeats one four times in this.
constexpr Duration kFresh = 2s;
// A pull of 2 g leaves an altitude by 300 ft in this.
constexpr Duration kStale = 3s;
constexpr double kLevelFlightMPerS = 2;
// An altitude that is brought forward by more is over 150 m off if the climb has been reversed.
constexpr double kFarthestCarriedM = 75;

// In chi-square. journal/claims.md has the measurements.
constexpr double kCredible = 1;
constexpr double kSuspicious = 2.5 * 2.5;
constexpr double kContradicting = 4 * 4;
constexpr double kRulingOut = 9;
// Where the timing can never tell, an altitude that goes on steadily is believed in the end.
constexpr Duration kDoubtLasts = 5min;

// Near the ground only the fixes that stray upwards have a height, and their mean is too high.
constexpr float kLeastTimedShare = 0.8F;
constexpr float kTimedShareGain = 0.25F;

// An altimeter that is being tested climbs on the spot. Few aircraft do, by more than this.
constexpr double kHighestHoverM = 150;

// ADS-B's geometric height is good to 45 m at 95%. Some sets give it above the geoid, which is
// up to 106 m from the ellipsoid. So a height this near to it is within 150 m of the truth.
constexpr double kGeometricSigmaM = 23;
constexpr double kConfirmingM = 44;
constexpr double kWidestForBothM = 55;  // A deviation that has been widened to cover it too.
constexpr Duration kGeometricEvery = 2500ms;
constexpr Duration kGeometricLasts = 7s;

// Near the level of the stations a fix has no height, yet it shows that the aircraft is not far
// above them. Empty unless that contradicts `claimed_m`.
std::optional<Height> ceiling_below(const Fix& fix, double claimed_m) {
  const double upper_image_m = fix.level_m + std::abs(fix.height.value_m - fix.level_m);
  const bool contradicts =
      fix.spare > 0 && claimed_m > upper_image_m &&
      maths::square((claimed_m - upper_image_m) / fix.height.sigma_m) > kContradicting;
  return contradicts ? std::optional(Height{upper_image_m, fix.height.sigma_m}) : std::nullopt;
}

// Whether the fix, or its image, may be at the height that the altitude gives.
bool allows(const Fix& fix, Height claimed) {
  return (fix.rival && fix.rival->is_expected) ||
         maths::square(fix.height.value_m - claimed.value_m) <
             kSuspicious * (maths::square(fix.height.sigma_m) + maths::square(claimed.sigma_m));
}

// Steps of 100 ft show a change in the rate of climb only seconds later.
Duration stale_after(bool is_fine, std::optional<double> climb_m_per_s) {
  return !is_fine && std::abs(climb_m_per_s.value_or(0)) > kLevelFlightMPerS ? kFresh : kStale;
}

}  // namespace

bool ModeSHeights::is_upheld(const Source& by, WallTime time) {
  return by.dissent == 0 && time - by.heard < kSourceLasts;
}

// How far from the expected altitude `source` may be. Only one that has agreed may show a manoeuvre
// while the other is heard: from any other, it is likelier to be a second encoder's error.
double ModeSHeights::reach_m(const Source& source, const Source& other, WallTime time) const {
  if (!source.agrees && other.agrees && time - other.heard < kSourceLasts) {
    return kSameLevelM;
  }
  const double seconds = std::abs(to_seconds(time - claimed_.last_altitude()));
  const double climb_m_per_s =
      claimed_.climb_m_per_s()
          ? std::clamp(kHardestPullMPerS2 * seconds / 2, kSuddenClimbMPerS, kSteepestClimbMPerS)
          : kSteepestClimbMPerS;
  return kSameLevelM + climb_m_per_s * seconds;
}

void ModeSHeights::hear(const Frame& frame, WallTime time) {
  if (has_altitude_field(frame)) {
    hear_altitude(frame, time);
  } else if (raw::velocity_mask(frame) != 0) {
    hear_velocity(frame, time);
  }
  withdrawn_ = blank_at_ > claimed_.last_altitude() && time - claimed_.last_altitude() > kFresh;
}

bool ModeSHeights::would_change(const Frame& frame) const {
  return raw::altitude_mask(frame) != 0 || blank_at_ > claimed_.last_altitude();
}

bool ModeSHeights::expects(const Frame& frame, WallTime time) const {
  const std::optional<PressureAltitude> altitude = mode_s_altitude(frame);
  const std::optional<Height> expected = claimed_.altitude(time);
  return altitude && expected && standing_ == kFullStanding && !disbelieves() &&
         sources_[adsb_type_code(frame) ? 1 : 0].agrees && !is_unsettled() &&
         std::abs(altitude->ft * kMetresPerFoot - expected->value_m) < kUsualMissM;
}

[[gnu::flatten]] void ModeSHeights::hear_altitude(const Frame& frame, WallTime time) {
  const std::optional<int> type = adsb_type_code(frame);
  if (type) {
    lacks_integrity_ = *type == 0 || *type == 18;
  }
  const std::size_t index = type ? 1 : 0;
  Source& source = sources_[index];
  Source& other = sources_[1 - index];
  const std::optional<PressureAltitude> altitude = mode_s_altitude(frame);
  if (!altitude) {
    // A source that has never had an altitude withdraws nothing.
    blank_at_ = source.heard.ns != 0 ? time : blank_at_;
    source = {};
    return;
  }
  const double since_s = std::abs(to_seconds(time - std::exchange(source.heard, time)));
  if (!has_both_sources(time) ||
      !(source.own ? *source.own : source.own.emplace()).on_altitude(time, altitude->ft)) {
    source.own.reset();
  }
  const std::optional<Height> expected = claimed_.altitude(time);
  const double jump_m = expected ? altitude->ft * kMetresPerFoot - expected->value_m : 0;
  // A jump stays as it is. A miss that goes on growing, as 5 g can make it, is a manoeuvre.
  const bool grows = source.dissent > 0 && !is_upheld(other, time) && jump_m * source.jump_m > 0 &&
                     std::abs(jump_m) - std::abs(source.jump_m) >
                         altitude->step_ft * kMetresPerFoot + kSuddenClimbMPerS * since_s;
  const double pull_m =
      kAerobaticMPerS2 / 2 * maths::square(to_seconds(time - claimed_.last_altitude()));
  source.agrees = std::abs(jump_m) <= reach_m(source, other, time) + (grows ? pull_m : 0);
  if (!source.agrees) {
    const bool again =
        std::abs(jump_m - source.jump_m) < kSameLevelM + kSteepestClimbMPerS * since_s;
    source.dissent = again ? std::min<std::uint8_t>(source.dissent + 1, kFewestToJump) : 1;
    source.jump_m = static_cast<float>(jump_m);
    weigh_dissent(source, other, *altitude);
    return;
  }
  source.dissent = 0;
  if (!expected) {
    standing_ = 0;
  } else if (std::abs(jump_m) > kUsualMissM) {
    check_.loosen(jump_m);
    swerved_at_ = time;
    // If ADS-B has led the altitude away from what radars get, it must not do so again.
    other.agrees = other.agrees && index == 1;
  }
  if (other.dissent == 0 || time - other.heard > kSourceLasts) {
    standing_ = std::min<std::uint8_t>(standing_ + 1, kFullStanding);
  }
  accept(*altitude, time);
}

// The difference is from ADS-B's own altitude, which may not be the one that is believed.
void ModeSHeights::hear_velocity(const Frame& frame, WallTime time) {
  const Source& adsb = sources_[1];
  const std::optional<std::int32_t> above_ft = adsb_height_less_altitude_ft(frame);
  velocity_at_ = time;
  geometric_above_m_.reset();
  if (above_ft && time - adsb.heard < kGeometricLasts &&
      (adsb.agrees || adsb.dissent == kFewestToJump)) {
    geometric_above_m_ =
        static_cast<float>(*above_ft * kMetresPerFoot) + (adsb.agrees ? 0 : adsb.jump_m);
  }
}

bool ModeSHeights::is_checked(WallTime time, Height regional_offset) const {
  const HeightFilter& heights = believed(time);
  return heights.is_checked(time, regional_offset) &&
         (!heights.has_altitude(time) || check_.is_current(time));
}

bool ModeSHeights::wants_geometric(WallTime now, Height regional_offset) const {
  return now - sources_[1].heard < kGeometricLasts && now - velocity_at_ > kGeometricEvery &&
         !is_checked(now, regional_offset);
}

void ModeSHeights::check_by_geometric(Height regional_offset, Report& report) const {
  const WallTime time = report.time;
  if (!geometric_above_m_ || time - velocity_at_ > kGeometricLasts ||
      report.adsb == AdsbVerdict::kFalse || is_checked(time, regional_offset)) {
    return;
  }
  const Height own = claimed_.height(time, regional_offset).value();
  const double miss_m =
      std::abs(claimed_.altitude(time).value().value_m + *geometric_above_m_ - own.value_m);
  // A jammed receiver says that it cannot be trusted, and the altimeter does not depend on it.
  if (!lacks_integrity_ &&
      maths::square(std::max(0.0, miss_m - kSameLevelM) / own.sigma_m) > kContradicting) {
    report.pressure_alt_ft.reset();
    report.altitude_stale = false;
  }
  // The bound must hold whichever is right.
  const double sigma_m = maths::hypot(miss_m / 2, kGeometricSigmaM);
  if (!report.height_dm ||
      maths::hypot(sigma_m, 0.01 * report.accuracy.major_cm) > kWidestForBothM) {
    drop_height(report);
    return;
  }
  report.accuracy.height_cm =
      std::max<std::uint32_t>(report.accuracy.height_cm.value(), std::lround(100 * sigma_m));
  report.height_unchecked = miss_m > kConfirmingM || report.adsb != AdsbVerdict::kSound;
}

void ModeSHeights::moved_on(WallTime time) {
  const std::optional<Height> altitude = believed(time).altitude(time);
  stood_at_m_ = altitude ? std::optional(static_cast<float>(altitude->value_m)) : std::nullopt;
}

void ModeSHeights::touch_down(WallTime time) {
  if (claimed_.has_altitude(time)) {
    sent_.ft = stated_ft(time);
  }
  claimed_.level_off(time);
  timed_.level_off(time);
}

std::int32_t ModeSHeights::stated_ft(WallTime time) const {
  const double steps = claimed_.climbed_m(time) / (kMetresPerFoot * sent_.step_ft);
  return sent_.ft + sent_.step_ft * static_cast<int>(steps + std::copysign(0.5, steps));
}

bool ModeSHeights::is_carried_too_far(WallTime time) const {
  return !is_followed_ && claimed_.has_altitude(time) &&
         std::abs(stated_ft(time) - sent_.ft) * kMetresPerFoot > kFarthestCarriedM;
}

bool ModeSHeights::has_both_sources(WallTime time) const {
  return time - std::min(sources_[0].heard, sources_[1].heard) < kSourceLasts;
}

// A step from one encoder's altitude to the other's passes for a steep climb or descent, which
// would carry the altitude to where neither puts the aircraft.
bool ModeSHeights::may_overshoot(WallTime time) const {
  constexpr std::int32_t kHarmlessFt = 100;
  const bool is_steady = claimed_.climb_m_per_s() && time - swerved_at_ >= kSourceLasts &&
                         time - claimed_.last_altitude() <= kStale;
  return has_both_sources(time) && !is_steady && std::abs(stated_ft(time) - sent_.ft) > kHarmlessFt;
}

// So one of them must show the rate by itself.
bool ModeSHeights::may_feign_climb(WallTime time) const {
  const std::optional<double> climb = claimed_.climb_m_per_s();
  return climb && has_both_sources(time) &&
         std::ranges::none_of(sources_, [&](const Source& source) {
           return source.own && std::abs(source.own->climb_m_per_s().value_or(HUGE_VAL) - *climb) <
                                    kLevelFlightMPerS;
         });
}

void ModeSHeights::accept(const PressureAltitude& altitude, WallTime time) {
  if (claimed_.on_altitude(time, altitude.ft)) {
    sent_ = altitude;
    above_then_m_ = static_cast<float>(check_.above_m());
    has_left_ = false;
    wavers_ = false;
    stood_at_m_ = stood_at_m_.value_or(static_cast<float>(altitude.ft * kMetresPerFoot));
  }
}

// `source` has just claimed `altitude`, which is not where the aircraft was expected.
void ModeSHeights::weigh_dissent(const Source& source, const Source& other,
                                 const PressureAltitude& altitude) {
  const double jump_m = source.jump_m;
  const WallTime time = source.heard;
  const bool stands = standing_ == kFullStanding;
  const bool persists = source.dissent == kFewestToJump;
  const bool upheld = is_upheld(other, time);
  const bool by_timing = rules_out(time, 0, jump_m) && (persists || doubt_m_ != 0);
  if (!by_timing && (!persists || upheld)) {
    wavers_ = !stands && !rules_out(time, jump_m, 0);
    if (persists && !stands) {
      doubt(time, jump_m);
    }
    return;
  }
  // Timing that is read at a height far too great shows only part of the error.
  const bool is_back = doubt_m_ != 0 && jump_m / doubt_m_ > kNearlyAll;
  const double other_place_m = std::exchange(doubt_m_, 0) - jump_m;
  claimed_ = {};
  swerved_at_ = time;
  geometric_above_m_.reset();
  stood_at_m_.reset();
  accept(altitude, time);
  for (Source& each : sources_) {
    each.dissent = 0;
    each.agrees = &each == &source;
  }
  check_.shift(jump_m);
  if (is_back) {
    check_.loosen(other_place_m);
  } else if (stands) {
    doubt(time, other_place_m);
  }
}

// Whether the timing says that the aircraft is not so far above its claim, but rather so far.
bool ModeSHeights::rules_out(WallTime time, double above_m, double for_above_m) const {
  const double misfit = check_.misfit(time, for_above_m);
  return misfit < kSuspicious && check_.misfit(time, above_m) - misfit > kRulingOut;
}

void ModeSHeights::doubt(WallTime time, double above_m) {
  if (!rules_out(time, above_m, 0)) {
    doubt_m_ = static_cast<float>(above_m);
    doubted_at_ = time;
    claimed_.forget_offset();
  }
}

[[gnu::flatten]] void ModeSHeights::on_fix(WallTime time, const Fix& fix,
                                           std::optional<Height> at_claim, Height regional_offset) {
  timed_.on_fix(time, fix, regional_offset);
  const bool is_timed = fix.timed_height && timing_tells_height(fix, fix.timed_height->sigma_m,
                                                                {fix.timed_height->value_m, 0});
  timed_share_ += kTimedShareGain * (static_cast<float>(is_timed) - timed_share_);
  const std::optional<Height> altitude = withdrawn_ ? std::nullopt : claimed_.altitude(time);
  if (!altitude) {
    return;
  }
  // Many readings that lean would add up to a false acquittal, so each must be able to tell.
  const bool tells = at_claim && at_claim->sigma_m < std::abs(doubt_m_);
  std::optional<Height> timed = tells ? at_claim : fix.timed_height;
  if (!timed) {
    timed = ceiling_below(fix, altitude->value_m + regional_offset.value_m);
  }
  is_followed_ = false;
  if (timed) {
    const double above_m = timed->value_m - altitude->value_m - regional_offset.value_m;
    is_followed_ = fix.timed_height &&
                   std::abs(above_m - above_then_m_) + 2 * timed->sigma_m < 2 * kFarthestCarriedM;
    has_left_ = timed->sigma_m < kSameLevelM / 2 && std::abs(above_m - above_then_m_) > kSameLevelM;
    // A site in doubt may have been corrected to suit the false altitude, so it cannot acquit it.
    const double site_m2 = doubt_m_ != 0 && fix.risk ? fix.risk->timed_height_m2 : 0;
    const double own_m2 = maths::square(timed->sigma_m) + maths::square(altitude->sigma_m);
    if (doubt_m_ != 0) {
      check_.allow_for_corrections(time);
    }
    check_.measure(time, {above_m, std::sqrt(own_m2 + site_m2)},
                   (fix.lasting_share * own_m2 + site_m2) / (own_m2 + site_m2),
                   regional_offset.sigma_m);
  } else if (const Height claimed{altitude->value_m + regional_offset.value_m,
                                  regional_offset.sigma_m};
             fix.spare > 0 && allows(fix, claimed)) {
    check_.note_no_outlier();
    if (doubt_m_ != 0 && ceiling_below(fix, claimed.value_m + doubt_m_)) {
      check_ = {};
      doubt_m_ = 0;
    }
  }
  // The timing has standing errors of its own, so an altitude that is nearly right is let be.
  if (check_.misfit(time, std::clamp(check_.above_m(), -kSameLevelM, kSameLevelM)) >
      kContradicting) {
    // An echo may be what is wrong, so the timing has to prove itself anew.
    timed_share_ = doubt_m_ == 0 ? 0 : timed_share_;
    doubt(time, check_.above_m());
  } else if (rules_out(time, doubt_m_, 0) || time - doubted_at_ > kDoubtLasts) {
    doubt_m_ = 0;
  }
  if (!disbelieves()) {
    claimed_.on_fix(time, fix, regional_offset);
  }
}

const HeightFilter& ModeSHeights::believed(WallTime now) const {
  return !disbelieves() && claimed_.has_altitude(now) ? claimed_ : timed_;
}

std::optional<Height> ModeSHeights::doubted(WallTime now, Height regional_offset) const {
  return doubt_m_ != 0 && !withdrawn_ ? claimed_.hint(now, regional_offset) : std::nullopt;
}

[[gnu::flatten]] bool ModeSHeights::is_unsettled() const {
  return check_.misfit(last_altitude(), 0) > kSuspicious ||
         is_carried_too_far(claimed_.last_altitude() + kStale) ||
         (!withdrawn_ && last_altitude() - std::max(blank_at_, swerved_at_) < kSourceLasts) ||
         std::ranges::any_of(sources_, [&](const Source& source) {
           return !source.agrees && last_altitude() - source.heard < kSourceLasts;
         });
}

WallTime ModeSHeights::last_altitude() const {
  return std::max({sources_[0].heard, sources_[1].heard, claimed_.last_altitude()});
}

[[gnu::flatten]] bool ModeSHeights::describe(const TrackFilter& track, const TrackEstimate& place,
                                             Height regional_offset, Report& report) const {
  const WallTime time = track.time();
  if (!describe_motion(track, place, believed(time), regional_offset, report)) {
    return false;
  }
  report.height_unchecked = report.height_dm && !is_checked(time, regional_offset);
  const std::optional<Height> altitude = believed(time).altitude(time);
  // An old altitude is stated as stale, but not one that an old rate of climb has made up.
  const bool has_coasted = believed(time).has_coasted_too_long(time) &&
                           std::abs(believed(time).climb_m_per_s().value_or(0)) > kLevelFlightMPerS;
  if (!altitude || has_coasted) {
    if (timed_share_ >= kLeastTimedShare && !has_coasted) {
      return true;
    }
    report.pressure_alt_ft.reset();
    if (report.velocity) {
      report.velocity->up_cm_per_s.reset();
    }
    return describe_place(place, std::nullopt, report);
  }
  if (report.velocity && may_feign_climb(time)) {
    report.velocity->up_cm_per_s.reset();
  }
  // Between a radar's passes, a hard manoeuvre outruns any altitude that is brought forward.
  const Duration age = time - claimed_.last_altitude();
  const bool is_outrun =
      age > kFresh / 2 && (time - swerved_at_ < kSourceLasts || is_carried_too_far(time) ||
                           check_.misfit(time, 0) > kSuspicious || (has_left_ && age > kFresh));
  if (is_outrun || may_overshoot(time)) {
    report.pressure_alt_ft.reset();
    return describe_place(place, std::nullopt, report);
  }
  if (report.pressure_alt_ft) {
    report.pressure_alt_ft = stated_ft(time);
    report.fine_altitude = sent_.step_ft == 25;
    report.altitude_stale = age > stale_after(report.fine_altitude, claimed_.climb_m_per_s());
  }
  if (check_.has_only_an_outlier()) {
    return describe_place(place, std::nullopt, report);
  }
  Height height = *claimed_.height(time, regional_offset);
  const double above_m = height.value_m - altitude->value_m - regional_offset.value_m;
  // How far off another credible height is. The bound must hold whichever is right.
  double other_m =
      check_.timing_misfit(time, above_m) > kCredible ? std::abs(check_.above_m() - above_m) : 0;
  // Timing that is read at the claim shows half of the way down to the ground.
  const double risen_m = altitude->value_m - stood_at_m_.value_or(altitude->value_m);
  if (risen_m > kHighestHoverM && !rules_out(time, -risen_m / 2, 0)) {
    other_m = std::max(other_m, risen_m);
  }
  height.sigma_m = maths::hypot(height.sigma_m, other_m / 2);
  return other_m == 0 || describe_place(place, height, report);
}

}  // namespace wam::engine
