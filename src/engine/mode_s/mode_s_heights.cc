#include "engine/mode_s/mode_s_heights.h"

#include <algorithm>
#include <cmath>

#include "engine/estimation/describe.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// 300 ft, within which controllers take an altitude to be right.
constexpr double kSameLevelM = 90;
// How an aircraft may leave its expected climb: at once by 6,000 ft a minute, or at 1 g.
constexpr double kSuddenClimbMPerS = 30;
constexpr double kHardestPullMPerS2 = 10;
// 20,000 ft a minute, for one whose climb is not known.
constexpr double kSteepestClimbMPerS = 100;

// So many altitudes in a row show a jump and not a stray. So many give a claim its standing.
constexpr std::uint8_t kFewestToJump = 3;
constexpr std::uint8_t kFullStanding = 5;
// A turn of an approach radar.
constexpr Duration kSourceLasts = 6s;

// In chi-square. journal/claims.md has what each costs on sound traffic.
constexpr double kSuspicious = 2.5 * 2.5;
constexpr double kContradicting = 4 * 4;
constexpr double kRulingOut = 9;
// Where the timing can never tell, an altitude that goes on steadily is believed in the end.
constexpr Duration kDoubtLasts = 5min;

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
  source.heard = time;
  const std::optional<Height> expected = claimed_.altitude(time);
  const double jump_m = expected ? altitude->ft * kMetresPerFoot - expected->value_m : 0;
  if (std::abs(jump_m) > reach_m(claimed_, time)) {
    source.dissent = std::min<std::uint8_t>(source.dissent + 1, kFewestToJump);
    weigh_dissent(source, other, *altitude, jump_m);
    return;
  }
  source.dissent = 0;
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

// `source` has just claimed `altitude`, which is `jump_m` above where the aircraft was expected.
void ModeSHeights::weigh_dissent(const Source& source, const Source& other,
                                 const PressureAltitude& altitude, double jump_m) {
  const WallTime time = source.heard;
  const bool stands = standing_ == kFullStanding;
  const bool persists = source.dissent == kFewestToJump;
  const bool upheld = other.dissent == 0 && time - other.heard < kSourceLasts;
  const bool by_timing = check_.misfit(time, jump_m) < kSuspicious && rules_out(time, 0, jump_m) &&
                         (persists || doubt_m_ != 0);
  if (!by_timing && (!persists || upheld)) {
    wavers_ = !stands;
    if (persists && !stands) {
      doubt(time, jump_m);
    }
    return;
  }
  const double other_place_m = doubt_m_ - jump_m;
  claimed_ = {};
  accept(altitude, time);
  check_.shift(jump_m);
  for (Source& each : sources_) {
    each.dissent = 0;
  }
  // Each jump is measured from a prediction, so a jump back does not match exactly.
  const bool is_back = std::abs(other_place_m) < std::max(kSameLevelM, std::abs(jump_m) / 4);
  doubt_m_ = 0;
  if (stands && !is_back) {
    doubt(time, other_place_m);
  }
}

// Whether the timing says that the aircraft is not so far above its claim, but rather so far.
bool ModeSHeights::rules_out(WallTime time, double above_m, double for_above_m) const {
  return check_.misfit(time, above_m) - check_.misfit(time, for_above_m) > kRulingOut;
}

void ModeSHeights::doubt(WallTime time, double above_m) {
  if (!rules_out(time, above_m, 0)) {
    doubt_m_ = static_cast<float>(above_m);
    doubted_at_ = time;
    claimed_.forget_offset();
  }
}

void ModeSHeights::on_fix(WallTime time, const Fix& fix, Height regional_offset) {
  timed_.on_fix(time, fix, regional_offset);
  const std::optional<Height> altitude = withdrawn_ ? std::nullopt : claimed_.altitude(time);
  if (!altitude) {
    return;
  }
  if (const std::optional<Height>& timed = fix.timed_height) {
    check_.measure(time,
                   {timed->value_m - altitude->value_m - regional_offset.value_m,
                    maths::hypot(timed->sigma_m, altitude->sigma_m)},
                   fix.lasting_share, regional_offset.sigma_m);
  }
  if (check_.misfit(time, 0) > kContradicting) {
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

bool ModeSHeights::is_unsettled() const {
  return std::ranges::any_of(sources_, [&](const Source& source) {
    return source.dissent % kFewestToJump != 0 && last_altitude() - source.heard < kSourceLasts;
  });
}

WallTime ModeSHeights::last_altitude() const {
  return std::max({sources_[0].heard, sources_[1].heard, claimed_.last_altitude()});
}

bool ModeSHeights::describe(const TrackFilter& track, Height regional_offset,
                            Report& report) const {
  const WallTime time = track.time();
  if (!describe_motion(track, believed(time), regional_offset, report)) {
    return false;
  }
  const std::optional<Height> altitude = believed(time).altitude(time);
  if (!altitude) {
    return true;
  }
  if (report.pressure_alt_ft) {  // As sent, and the whole steps that it has climbed since.
    const double climbed_m =
        altitude->value_m - claimed_.altitude(claimed_.last_altitude())->value_m;
    report.pressure_alt_ft =
        sent_.ft + sent_.step_ft * static_cast<int>(climbed_m / kMetresPerFoot / sent_.step_ft);
  }
  if (check_.misfit(time, 0) > kSuspicious) {  // The bound must hold whichever is right.
    Height height = *claimed_.height(time, regional_offset);
    const double by_timing_m = altitude->value_m + regional_offset.value_m + check_.above_m();
    height.sigma_m = maths::hypot(height.sigma_m, (by_timing_m - height.value_m) / 2);
    return describe_place(track.estimate(), height, report);
  }
  return true;
}

}  // namespace wam::engine
