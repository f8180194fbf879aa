#include "engine/mode_s/mode_s_identity.h"

#include "geo/geodesy.h"
#include "radio/adsb.h"
#include "radio/mode_s.h"

namespace wam::engine {
namespace {

// A claim is false beyond this and five of our own standard deviations. An honest one may be a
// second old, which is 250 m at cruise.
constexpr double kHonestAdsbM = 300;
// A comparison costs as much as a solve, so an undoubted verdict is checked only this often.
constexpr Duration kAdsbCheckEvery = 1500ms;
constexpr Duration kAdsbVerdictLasts = 30s;

// Radars ask for the squawk every few seconds, in bursts.
constexpr Duration kSquawkRenewedEvery = 1s;

}  // namespace

WallTime ModeSIdentity::squawk_stale_at() const { return squawk_time_ + kSquawkRenewedEvery; }

void ModeSIdentity::learn(const Frame& frame, const TrackFilter& track) {
  if (const std::uint16_t bits = raw::squawk(frame); raw::squawk_mask(frame) != 0) {
    squawk_time_ = bits == raw_squawk_ ? std::max(squawk_time_, track.time()) : track.time();
    raw_squawk_ = bits;
    squawk_ = mode_s_squawk(frame);
  }
  if (const std::uint64_t bits = raw::callsign(frame);
      raw::callsign_mask(frame) != 0 && bits != raw_callsign_) {
    raw_callsign_ = bits;
    callsign_ = mode_s_callsign(frame).value_or(callsign_);
  }
  if (adsb_doubted_ || track.time() - adsb_time_ >= kAdsbCheckEvery) {
    compare_adsb(frame, track);
  }
}

void ModeSIdentity::compare_adsb(const Frame& frame, const TrackFilter& track) {
  const std::optional<CompactPosition> compact = adsb_position(frame);
  if (!compact) {
    return;
  }
  const TrackEstimate ours = track.estimate();
  const std::optional<Geodetic> claimed = locate(*compact, to_geodetic(ours.position_ecef_m));
  if (!claimed) {
    return;
  }
  const double distance_m = (to_ecef(*claimed) - ours.position_ecef_m).norm();
  const AdsbVerdict verdict = distance_m > kHonestAdsbM + 5 * major_sigma_m(ours.covariance_m2)
                                  ? AdsbVerdict::kFalse
                                  : AdsbVerdict::kSound;
  // It takes two comparisons to accuse an aircraft, and two to clear it.
  const bool first_sound = adsb_ == AdsbVerdict::kNotHeard && verdict == AdsbVerdict::kSound;
  adsb_doubted_ = verdict != adsb_ && !adsb_doubted_ && !first_sound;
  if (!adsb_doubted_) {
    adsb_ = verdict;
    adsb_time_ = track.time();
    adsb_distance_dm_ = static_cast<std::uint32_t>(10 * distance_m);
  }
}

void ModeSIdentity::describe(WallTime now, Report& report) const {
  report.squawk = squawk_;
  report.callsign = callsign_;
  if (adsb_ != AdsbVerdict::kNotHeard && now - adsb_time_ < kAdsbVerdictLasts) {
    report.adsb = adsb_;
    report.adsb_distance_dm = adsb_distance_dm_;
  }
}

}  // namespace wam::engine
