#include "engine/mode_s/adsb_check.h"

#include "geo/geodesy.h"
#include "radio/adsb.h"

namespace wam::engine {
namespace {

// A claim is false beyond this and five of our own standard deviations. An honest one may be a
// second old, which is 250 m at cruise.
constexpr double kHonestAdsbM = 300;
// A comparison costs as much as a solve, so an undoubted verdict is checked only this often.
constexpr Duration kAdsbCheckEvery = 1500ms;
constexpr Duration kAdsbVerdictLasts = 30s;

}  // namespace

void AdsbCheck::compare(const Frame& frame, const TrackFilter& track) {
  if (!doubted_ && track.time() - time_ < kAdsbCheckEvery) {
    return;
  }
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
  const bool first_sound = verdict_ == AdsbVerdict::kNotHeard && verdict == AdsbVerdict::kSound;
  doubted_ = verdict != verdict_ && !doubted_ && !first_sound;
  if (!doubted_) {
    verdict_ = verdict;
    time_ = track.time();
    distance_dm_ = static_cast<std::uint32_t>(10 * distance_m);
  }
}

void AdsbCheck::describe(Report& report) const {
  if (verdict_ != AdsbVerdict::kNotHeard && report.time - time_ < kAdsbVerdictLasts) {
    report.adsb = verdict_;
    report.adsb_distance_dm = distance_dm_;
  }
}

}  // namespace wam::engine
