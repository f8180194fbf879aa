#include "engine/mode_s/mode_s_heights.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/estimation/describe.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// Two steps of a coarse encoder.
constexpr double kSameLevelM = 61;
// Of a sound altitude from its prediction.
constexpr double kUsualMissM = 45;
// How an aircraft may leave its expected climb: at once by 5,000 ft a minute, or at 1 g.
constexpr double kSuddenClimbMPerS = 25;
constexpr double kHardestPullMPerS2 = 10;
// 20,000 ft a minute, for one whose climb is not known.
constexpr double kSteepestClimbMPerS = 100;

// So many altitudes in a row show a jump and not a stray. So many give a claim its standing.
constexpr std::uint8_t kFewestToJump = 3;
constexpr std::uint8_t kFullStanding = 5;
constexpr double kNearlyAll = 0.75;  // Of the way back.
// A turn of an approach radar.
constexpr Duration kSourceLasts = 6s;

// In chi-square. journal/claims.md has the measurements.
constexpr double kSuspicious = 2.5 * 2.5;
constexpr double kContradicting = 4 * 4;
constexpr double kRulingOut = 9;
// Where the timing can never tell, an altitude that goes on steadily is believed in the end.
constexpr Duration kDoubtLasts = 5min;

// Near the ground only the fixes that stray upwards have a height, and their mean is too high.
constexpr float kLeastTimedShare = 0.8F;
constexpr float kTimedShareGain = 0.25F;

// How far an aircraft can be from the altitude that `filter` expects.
double reach_m(const HeightFilter& filter, WallTime time) {
  const double seconds = std::abs(to_seconds(time - filter.last_altitude()));
  const double climb_m_per_s =
      filter.climb_m_per_s()
          ? std::clamp(kHardestPullMPerS2 * seconds / 2, kSuddenClimbMPerS, kSteepestClimbMPerS)
          : kSteepestClimbMPerS;
  return kSameLevelM + climb_m_per_s * seconds;
}

}  // namespace

void ModeSHeights::hear(const Frame& frame, WallTime time) {
  if (!has_altitude_field(frame)) {
    return;
  }
  const std::size_t index = adsb_type_code(frame) ? 1 : 0;
  Source& source = sources_[index];
  const Source& other = sources_[1 - index];
  const std::optional<PressureAltitude> altitude = mode_s_altitude(frame);
  if (!altitude) {
    // A source that has never had an altitude withdraws nothing.
    withdrawn_ = withdrawn_ || source.heard.ns != 0;
    source = {};
    return;
  }
  const double since_s = std::abs(to_seconds(time - std::exchange(source.heard, time)));
  const std::optional<Height> expected = claimed_.altitude(time);
  const double jump_m = expected ? altitude->ft * kMetresPerFoot - expected->value_m : 0;
  if (std::abs(jump_m) > reach_m(claimed_, time)) {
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
  }
  if (other.dissent == 0 || time - other.heard > kSourceLasts) {
    standing_ = std::min<std::uint8_t>(standing_ + 1, kFullStanding);
  }
  accept(*altitude, time);
}

void ModeSHeights::accept(const PressureAltitude& altitude, WallTime time) {
  if (claimed_.on_altitude(time, altitude.ft)) {
    sent_ = altitude;
    withdrawn_ = wavers_ = false;
  }
}

// `source` has just claimed `altitude`, which is not where the aircraft was expected.
void ModeSHeights::weigh_dissent(const Source& source, const Source& other,
                                 const PressureAltitude& altitude) {
  const double jump_m = source.jump_m;
  const WallTime time = source.heard;
  const bool stands = standing_ == kFullStanding;
  const bool persists = source.dissent == kFewestToJump;
  const bool upheld = other.dissent == 0 && time - other.heard < kSourceLasts;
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
  accept(altitude, time);
  for (Source& each : sources_) {
    each.dissent = 0;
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

void ModeSHeights::on_fix(WallTime time, const Fix& fix, std::optional<Height> at_claim,
                          Height regional_offset) {
  timed_.on_fix(time, fix, regional_offset);
  timed_share_ += kTimedShareGain * ((fix.timed_height ? 1.0F : 0.0F) - timed_share_);
  const std::optional<Height> altitude = withdrawn_ ? std::nullopt : claimed_.altitude(time);
  if (!altitude) {
    return;
  }
  // Many readings that lean would add up to a false acquittal, so each must be able to tell.
  const bool tells = at_claim && at_claim->sigma_m < std::abs(doubt_m_);
  if (const std::optional<Height> timed = tells ? at_claim : fix.timed_height) {
    check_.measure(time,
                   {timed->value_m - altitude->value_m - regional_offset.value_m,
                    maths::hypot(timed->sigma_m, altitude->sigma_m)},
                   fix.lasting_share, regional_offset.sigma_m);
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
  return !disbelieves() && claimed_.altitude(now) ? claimed_ : timed_;
}

std::optional<Height> ModeSHeights::doubted(WallTime now, Height regional_offset) const {
  return doubt_m_ != 0 && !withdrawn_ ? claimed_.hint(now, regional_offset) : std::nullopt;
}

bool ModeSHeights::is_unsettled() const {
  return check_.misfit(last_altitude(), 0) > kSuspicious ||
         std::ranges::any_of(sources_, [&](const Source& source) {
           return source.dissent % kFewestToJump != 0 &&
                  last_altitude() - source.heard < kSourceLasts;
         });
}

WallTime ModeSHeights::last_altitude() const {
  return std::max({sources_[0].heard, sources_[1].heard, claimed_.last_altitude()});
}

bool ModeSHeights::describe(const TrackFilter& track, const TrackEstimate& place,
                            Height regional_offset, Report& report) const {
  const WallTime time = track.time();
  if (!describe_motion(track, place, believed(time), regional_offset, report)) {
    return false;
  }
  const std::optional<Height> altitude = believed(time).altitude(time);
  if (!altitude) {
    return timed_share_ >= kLeastTimedShare || describe_place(place, std::nullopt, report);
  }
  if (report.pressure_alt_ft) {  // As sent, and the whole steps that it has climbed since.
    const double climbed_m =
        altitude->value_m - claimed_.altitude(claimed_.last_altitude())->value_m;
    report.pressure_alt_ft =
        sent_.ft + sent_.step_ft * static_cast<int>(climbed_m / kMetresPerFoot / sent_.step_ft);
  }
  Height height = *claimed_.height(time, regional_offset);
  const double above_m = height.value_m - altitude->value_m - regional_offset.value_m;
  if (check_.timing_misfit(time, above_m) >
      kSuspicious) {  // The bound must hold whichever is right.
    height.sigma_m = maths::hypot(height.sigma_m, (check_.above_m() - above_m) / 2);
    return describe_place(place, height, report);
  }
  return true;
}

}  // namespace wam::engine
