#include "engine/mode_s/adsb_check.h"

#include <algorithm>

#include "geo/geodesy.h"
#include "radio/adsb.h"
#include "radio/mode_s.h"

namespace wam::engine {
namespace {

// A claim is sound within the first of these, and false from the second. The line is drawn halfway.
constexpr double kSoundM = 150;
constexpr double kFalseM = 300;
// An honest one may also be a second old, so it may lie further behind the aircraft.
constexpr double kHonestLagS = 1;
constexpr double kMostBehindM = 240;
// Of our own error. An accusation needs more certainty than an acquittal.
constexpr double kAccusingSigmas = 3;
constexpr double kAcquittingSigmas = 2;
// An undoubted verdict is checked no sooner than the first of these, and is due at the second.
constexpr Duration kAdsbCheckEvery = 1500ms;
constexpr Duration kPositionWantedAfter = 2s;
// It outlasts the wait for the next fix, and a few positions that are garbled.
constexpr Duration kAdsbVerdictLasts = 7s;

// Positions come twice a second, and every 5 s from an aircraft that stands on the ground. One that
// says that it has none is believed unless a second set soon gives one.
constexpr Duration kLostAfter = 7s;
constexpr Duration kLostOnSurfaceAfter = 16s;
constexpr Duration kWithdrawnAfter = 2s;
// A set that still has a fix is likelier to be unheard than to have stopped.
constexpr Duration kOverdueAfter = 1500ms;
constexpr Duration kLostWithFixAfter = 12s;

// These type codes say that the radius of containment is unknown.
bool states_integrity(const Frame& position) {
  const auto type = adsb_type_code(position);
  return type != 18 && type != 22;
}

// Empty unless `frame` has one in the air.
std::optional<Ecef> claim_of(const Frame& frame, const Ecef& near) {
  const std::optional<CompactPosition> compact = adsb_position(frame);
  const std::optional<Geodetic> claimed =
      compact ? locate(*compact, to_geodetic(near)) : std::nullopt;
  return claimed ? std::optional(to_ecef(*claimed)) : std::nullopt;
}

// kNotHeard if our own position is too vague to tell.
AdsbVerdict judge(const Ecef& claimed, const TrackEstimate& ours, const TrackFilter& track) {
  const Ecef& place = ours.position_ecef_m;
  const Eigen::Vector2d miss_m = rough_axes(place).topRows<2>() * (claimed - place);
  const std::optional<Eigen::Vector2d> velocity_m_per_s = track.velocity_m_per_s();
  const double sigma_m = major_sigma_m(ours.covariance_m2);
  double behind_m = kMostBehindM;
  if (velocity_m_per_s) {
    behind_m = std::min({behind_m, -miss_m.dot(velocity_m_per_s->normalized()),
                         kHonestLagS * velocity_m_per_s->norm()});
  }
  const double honest_m = std::max(kSoundM, behind_m);
  const double distance_m = miss_m.norm();
  if (distance_m > (honest_m + kFalseM) / 2) {
    return distance_m > honest_m + kAccusingSigmas * sigma_m ? AdsbVerdict::kFalse
                                                             : AdsbVerdict::kNotHeard;
  }
  return distance_m < kFalseM - kAcquittingSigmas * sigma_m ? AdsbVerdict::kSound
                                                            : AdsbVerdict::kNotHeard;
}

}  // namespace

void AdsbCheck::hear(const Frame& frame, WallTime time) {
  if (time < heard_) {
    return;
  }
  if (is_surface_position(frame) || adsb_position(frame)) {
    heard_ = time;
    awaited_ = {};
    on_surface_ = is_surface_position(frame);
    withdrawn_ = has_fix_ = false;
    has_integrity_ = states_integrity(frame);
    had_integrity_ = had_integrity_ || has_integrity_;
  } else if (wants_velocity() && has_ground_speed(frame)) {
    has_fix_ = true;
  } else if (adsb_type_code(frame) && has_altitude_field(frame)) {
    withdrawn_ = true;
  }
}

void AdsbCheck::note_listening(WallTime from, Duration span) {
  if (const std::optional<WallTime> wanted = position_wanted_from()) {
    awaited_ += std::clamp<Duration>(from + span - *wanted, 0s, span);
  }
}

std::optional<WallTime> AdsbCheck::position_wanted_from() const {
  if (heard_.ns == 0 || (withdrawn_ && is_lost())) {
    return std::nullopt;
  }
  return withdrawn_ || doubted_ ? heard_ : heard_ + kPositionWantedAfter;
}

bool AdsbCheck::wants_velocity() const {
  return awaited_ > kOverdueAfter && !has_fix_ && !is_lost();
}

bool AdsbCheck::is_lost() const {
  const Duration airborne = has_fix_ ? kLostWithFixAfter : kLostAfter;
  const Duration patience = on_surface_ ? kLostOnSurfaceAfter : airborne;
  return awaited_ > (withdrawn_ ? kWithdrawnAfter : patience);
}

void AdsbCheck::compare(const Frame& frame, const Fix& fix, const TrackFilter& track) {
  if ((!doubted_ && track.time() - compared_ < kAdsbCheckEvery) || !adsb_position(frame)) {
    return;
  }
  const TrackEstimate ours = track.estimate();
  const std::optional<Ecef> claimed = claim_of(frame, ours.position_ecef_m);
  const AdsbVerdict verdict = claimed ? judge(*claimed, ours, track) : AdsbVerdict::kNotHeard;
  // Fixes in doubt hardly steer a track, so in a turn it can be the track that has strayed.
  if (verdict == AdsbVerdict::kNotHeard ||
      (verdict == AdsbVerdict::kFalse &&
       judge(*claimed, {fix.position_ecef_m, fix.covariance_m2}, track) == AdsbVerdict::kSound)) {
    return;
  }
  // It takes two comparisons to accuse an aircraft, and two to clear it.
  const bool first_sound = verdict_ == AdsbVerdict::kNotHeard && verdict == AdsbVerdict::kSound;
  doubted_ = verdict != verdict_ && !doubted_ && !first_sound;
  if (!doubted_) {
    verdict_ = verdict;
    compared_ = track.time();
    distance_dm_ = static_cast<std::uint32_t>(10 * (*claimed - ours.position_ecef_m).norm());
  }
}

bool AdsbCheck::take_if_sound(const Frame& frame, WallTime time, const TrackFilter& track) {
  if (verdict_ != AdsbVerdict::kSound || doubted_ || withdrawn_) {
    return false;
  }
  const TrackEstimate ours = track.predict(time);
  const std::optional<Ecef> claimed = claim_of(frame, ours.position_ecef_m);
  if (!claimed || judge(*claimed, ours, track) != AdsbVerdict::kSound) {
    return false;
  }
  hear(frame, time);
  compared_ = time;
  distance_dm_ = static_cast<std::uint32_t>(10 * (*claimed - ours.position_ecef_m).norm());
  return true;
}

void AdsbCheck::describe(Report& report) const {
  const bool is_recent = report.time - compared_ < kAdsbVerdictLasts;
  // A jammed set may go on with inertial positions, and says so. A spoofed one believes its own.
  const bool is_coasting =
      had_integrity_ && !has_integrity_ && verdict_ == AdsbVerdict::kFalse && is_recent;
  report.adsb_lost = is_lost() || is_coasting;
  const bool stands =
      verdict_ == AdsbVerdict::kFalse || (verdict_ == AdsbVerdict::kSound && !doubted_);
  if (stands && is_recent && !report.adsb_lost) {
    report.adsb = verdict_;
    report.adsb_distance_dm = distance_dm_;
  }
}

}  // namespace wam::engine
