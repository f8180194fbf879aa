#include "engine/estimation/height_filter.h"

#include <algorithm>
#include <cmath>

#include "engine/calibration/atmosphere/timed_height.h"
#include "engine/estimation/describe.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// An altitude that is vaguer than this when brought forward is not stated: twice it is 200 ft.
constexpr double kWorstAltitudeSigmaM = 30;

constexpr double kUsualClimbMPerS = 8;
// A climb of 3,000 ft a minute that begins or ends unseen makes 100 m in this time.
constexpr Duration kLongestCoast = 6500ms;
// A miss shows how much the climb may have changed: in a second, by up to 4 g.
constexpr double kShortestPullS = 1;
constexpr double kHardestPullMPerS = 40;
// A miss that builds up over longer than this is a new climb, and no step or noise.
constexpr double kRadarTurnS = 3;
// A slope of 2% at 50 m/s.
constexpr double kRunwayClimbMPerS = 1;
// From level flight or from the last climb: 20,000 ft a minute, and two steps of a coarse encoder.
constexpr double kSharpestChangeMPerS = 100;
constexpr double kAltitudeSlackM = 70;
constexpr double kKnownClimbMPerS = 3;
// Noise alone passes these squared deviations once in 2,000 and once in 70.
constexpr double kNewClimbSigmas2 = 12;
constexpr double kTailSigmas2 = 6;

// About half of a fix's lasting variance is its clocks' noise, which the minute that an offset is
// averaged over does remove.
constexpr double kStandingShare = 0.5;
// After so long a flight, or so long a climb, the error of the regional offset is another.
constexpr double kRegionLastsS = 1800;
constexpr double kRegionDepthM = 3000;
// A height that came from the solver goes back to it only as a loose guide.
constexpr double kGuideSlackM = 100;
// Two offsets that are more standard deviations apart than this do not both have their stated
// error.
constexpr double kAgreeingSigmas = 2;
// Neither weather nor an altimeter changes much in this time. If the offset does, a site may be
// creeping.
constexpr double kSteadyForS = 20;
// At each fix. One whose noise happens to tell against a fault does not clear the map.
constexpr float kDoubtKept = 0.5F;

}  // namespace

inline HeightFilter::Estimate HeightFilter::Level::at(WallTime now) const {
  const double t = to_seconds(now - time);
  const double spread = variance + t * (2 * covariance + t * rate_variance) +
                        (kClimbNoiseM2PerS3 / 3) * std::abs(t) * t * t;
  return {value_m + t * rate_m_per_s, std::max(spread, 1.0)};
}

double HeightFilter::Level::update(WallTime now, Estimate measured) {
  if (!recent(now)) {
    *this = {now, static_cast<float>(measured.value_m),
             0,   static_cast<float>(measured.variance),
             0,   static_cast<float>(square(kUsualClimbMPerS))};
    return 1;
  }
  const double t = to_seconds(now - time);
  const Estimate expected = at(now);
  const double miss_m = measured.value_m - expected.value_m;
  double own = expected.variance;
  double rate = rate_variance + kClimbNoiseM2PerS3 * t;
  double cross = covariance + t * (rate_variance + 0.5 * kClimbNoiseM2PerS3 * t);
  // A climb may have ended in a gap, and a coarse measurement would not show that.
  if (const double unseen_m = rate_m_per_s * t; t > kRadarTurnS &&
                                                std::abs(unseen_m) > kAltitudeSlackM &&
                                                measured.variance > square(kWorstAltitudeSigmaM)) {
    own += square(unseen_m / 2);
    cross += square(unseen_m / 2) / t;
    rate += square(unseen_m / 2 / t);
  }
  if (square(miss_m) > kNewClimbSigmas2 * (own + measured.variance)) {  // A climb begins or ends.
    own += square(miss_m);
    if (t > kRadarTurnS && std::abs(miss_m) > kAltitudeSlackM) {
      cross += square(miss_m) / t;
      rate += square(miss_m / t);
    }
    rate += square(kUsualClimbMPerS) +
            std::min(square(miss_m / (t + kShortestPullS)), square(kHardestPullMPerS));
  }
  const double weight = 1 / (own + measured.variance);
  *this = {now,
           static_cast<float>(expected.value_m + own * weight * miss_m),
           static_cast<float>(rate_m_per_s + cross * weight * miss_m),
           static_cast<float>(own * (1 - own * weight)),
           static_cast<float>(cross * (1 - own * weight)),
           static_cast<float>(rate - cross * cross * weight)};
  return own * weight;
}

void HeightFilter::Level::level_off(WallTime now) {
  if (recent(now)) {
    const Estimate reached = at(now);
    *this = {time, static_cast<float>(reached.value_m),
             0,    static_cast<float>(reached.variance),
             0,    static_cast<float>(square(kRunwayClimbMPerS))};
  }
}

void HeightFilter::level_off(WallTime time) {
  altitude_.level_off(time);
  timed_.level_off(time);
}

bool HeightFilter::on_altitude(WallTime time, std::int32_t pressure_alt_ft) {
  const double altitude_m = pressure_alt_ft * kMetresPerFoot;
  if (altitude_.recent(time)) {
    const double apart_s = std::abs(to_seconds(time - altitude_.time));
    const double miss_m = std::min(std::abs(altitude_m - altitude_.value_m),
                                   std::abs(altitude_m - altitude_.at(time).value_m));
    if (miss_m > kAltitudeSlackM + kSharpestChangeMPerS * apart_s) {
      return false;
    }
    if (time < altitude_.time) {
      return true;
    }
  }
  fine_steps_ = fine_steps_ || pressure_alt_ft % 100 != 0;
  // Rounding errors repeat from one reply to the next, so they count for more than a step / 12^0.5.
  altitude_.update(time, {altitude_m, square((fine_steps_ ? 12 : 40) * kMetresPerFoot)});
  return true;
}

// A map that has grown surer has also moved, and so has one that has been forgotten.
double HeightFilter::offset_variance(WallTime time, double altitude_m,
                                     Height regional_offset) const {
  const double regional = square(regional_offset.sigma_m);
  const double renewed = std::abs(to_seconds(time - offset_.time)) * (1 / kRegionLastsS) +
                         square((altitude_m - offset_.altitude_m) * (1 / kRegionDepthM));
  return offset_.noise_variance + renewed * regional +
         std::abs(offset_.regional_variance - regional);
}

void HeightFilter::on_fix(WallTime time, const Fix& fix, Height regional_offset,
                          double mixed_sigmas) {
  if (fix.risk) {
    map_variance_ =
        std::max(static_cast<float>(fix.risk->mapped_height_m2), kDoubtKept * map_variance_);
  }
  // One whose risk is not known would only make the mean seem worse.
  if (!fix.timed_height || (fix.risk && std::isinf(fix.risk->timed_height_m2))) {
    return;
  }
  aloft_at_ = !fix.risk || fix.risk->is_aloft ? time : aloft_at_;
  const double own = square(fix.timed_height->sigma_m);
  // Aircraft that fly in step are mixed the same way again and again.
  const double mixed = square(mixed_sigmas * regional_offset.sigma_m);
  const double doubt = fix.risk ? fix.risk->timed_height_m2 : 0;
  const double echo = fix.risk ? fix.risk->unseen_echo_m2 : 0;
  const Estimate timed{fix.timed_height->value_m, own + mixed + doubt};
  if (altitude_.recent(time)) {
    const Height by_altitude{altitude_.at(time).value_m + regional_offset.value_m,
                             regional_offset.sigma_m};
    if (timing_tells_height(fix, fix.timed_height->sigma_m, by_altitude)) {
      learn_offset(time, timed, kStandingShare * fix.lasting_share * own + mixed + doubt, echo,
                   regional_offset);
    }
  } else if (time >= timed_.time) {
    const double gain = timed_.update(time, timed);
    const double lasting = fix.lasting_share * (own + mixed) + doubt;
    timed_lasting_variance_ += static_cast<float>(gain * (lasting - timed_lasting_variance_));
    timed_echo_variance_ += static_cast<float>(gain * (echo - timed_echo_variance_));
  }
}

void HeightFilter::learn_offset(WallTime time, Estimate timed, double lasting_variance,
                                double echo_variance, Height regional_offset) {
  const Estimate altitude = altitude_.at(time);
  const double miss_m =
      timed.value_m - altitude.value_m - regional_offset.value_m - offset_.value_m;
  double variance = timed.variance + altitude.variance;
  double gain = 1;
  double kept = 0;
  if (offset_.time.ns != 0) {
    const double own = offset_variance(time, altitude.value_m, regional_offset);
    // Multipath has a heavy tail, so a fix far off counts for less.
    const double usual_m2 = kTailSigmas2 * (own + offset_.lasting_variance + variance);
    if (square(miss_m) > usual_m2) {
      variance *= square(miss_m) / usual_m2;
    }
    gain = own / (own + variance);
    kept = square(1 - gain) * offset_variance(time, offset_.altitude_m, regional_offset);
  }
  const auto toward = [gain](float from, double to) {
    return static_cast<float>(from + gain * (to - from));
  };
  const Offset before = offset_;
  offset_ = {time,
             toward(offset_.value_m, offset_.value_m + miss_m),
             static_cast<float>(kept + square(gain) * variance),
             toward(offset_.lasting_variance, lasting_variance),
             toward(offset_.echo_variance, echo_variance),
             toward(offset_.altitude_m, altitude.value_m),
             static_cast<float>(square(regional_offset.sigma_m))};
  const double aged = std::min(std::abs(to_seconds(time - before.time)) / kSteadyForS, 1.0);
  offset_.earlier_m = static_cast<float>(
      std::lerp(before.earlier_m, offset_.value_m + regional_offset.value_m, aged));
  offset_.earlier_variance = static_cast<float>(
      std::lerp(before.earlier_variance, offset_.noise_variance + offset_.lasting_variance, aged));
}

std::optional<Height> HeightFilter::altitude(WallTime time) const {
  if (!altitude_.recent(time)) {
    return std::nullopt;
  }
  const Estimate estimate = altitude_.at(time);
  return Height{estimate.value_m, std::sqrt(estimate.variance)};
}

std::optional<Height> HeightFilter::hint(WallTime time, Height regional_offset) const {
  return by_altitude(time, regional_offset, 0, 0);
}

std::optional<Height> HeightFilter::by_altitude(WallTime time, Height regional_offset,
                                                double least_map_variance,
                                                double echo_variance) const {
  if (!altitude_.recent(time)) {
    return std::nullopt;
  }
  const Estimate altitude = altitude_.at(time);
  double offset_m = regional_offset.value_m;
  double variance = std::max(square(regional_offset.sigma_m), least_map_variance);
  if (offset_.time.ns != 0) {
    double own = offset_variance(time, altitude.value_m, regional_offset) +
                 offset_.lasting_variance + echo_variance;
    // Where the two disagree, the vaguer is the likelier to be off: the timing by a standing echo,
    // or else this aircraft's altimeter or the map.
    const double unexplained = square(offset_.value_m / kAgreeingSigmas) - own - variance;
    (own > variance ? own : variance) += std::max(0.0, unexplained);
    const double gain = variance / (variance + own);
    offset_m += gain * offset_.value_m;
    variance = gain * own;
  }
  return Height{altitude.value_m + offset_m, std::sqrt(variance + altitude.variance)};
}

std::optional<Height> HeightFilter::guide(WallTime time, Height regional_offset) const {
  if (altitude_.recent(time) || !timed_.recent(time)) {
    return hint(time, regional_offset);
  }
  const Height timed = height(time, regional_offset).value();
  return Height{timed.value_m, 2 * timed.sigma_m + kGuideSlackM};
}

std::optional<Height> HeightFilter::height(WallTime time, Height regional_offset) const {
  if (altitude_.recent(time) || !timed_.recent(time)) {
    std::optional<Height> height =
        by_altitude(time, regional_offset, map_variance_, offset_.echo_variance);
    if (height && offset_.time.ns != 0) {
      const double moved_m = offset_.value_m + regional_offset.value_m - offset_.earlier_m;
      const double unexplained =
          square(moved_m / kAgreeingSigmas) - offset_.earlier_variance - offset_.noise_variance;
      height->sigma_m = std::sqrt(square(height->sigma_m) + std::max(unexplained, 0.0));
    }
    return height;
  }
  const Estimate timed = timed_.at(time);
  return Height{timed.value_m, std::sqrt(timed.variance + timed_lasting_variance_)};
}

bool HeightFilter::may_be_an_echo(WallTime time) const {
  if (altitude_.recent(time)) {
    return false;
  }
  return time - aloft_at_ > kLevelLasts ||
         (timed_echo_variance_ > 0 &&
          timed_.at(time).variance + timed_lasting_variance_ + timed_echo_variance_ >
              square(kWorstHorizontalSigmaM));
}

bool HeightFilter::has_coasted_too_long(WallTime time) const {
  return time - (altitude_.recent(time) ? altitude_ : timed_).time > kLongestCoast;
}

bool HeightFilter::is_checked(WallTime time, Height regional_offset) const {
  constexpr double kPromisedM = 150;
  if (has_coasted_too_long(time)) {
    return false;
  }
  if (!altitude_.recent(time) || offset_.time.ns == 0) {
    return !altitude_.recent(time);
  }
  const double timed_m = altitude_.at(time).value_m + regional_offset.value_m + offset_.value_m;
  const double variance = offset_variance(time, altitude_.value_m, regional_offset) +
                          offset_.lasting_variance + offset_.echo_variance;
  return std::abs(timed_m - hint(time, regional_offset)->value_m) + 2 * std::sqrt(variance) <
         kPromisedM;
}

std::optional<std::int32_t> HeightFilter::pressure_alt_ft(WallTime time) const {
  if (!altitude_.recent(time)) {
    return std::nullopt;
  }
  const Estimate altitude = altitude_.at(time);
  if (altitude.variance > square(kWorstAltitudeSigmaM)) {
    return std::nullopt;
  }
  const int step_ft = fine_steps_ ? 25 : 100;
  const double steps = altitude.value_m / (kMetresPerFoot * step_ft);
  return static_cast<std::int32_t>(steps + std::copysign(0.5, steps)) * step_ft;
}

std::optional<Height> HeightFilter::above_altitude(WallTime time, Height regional_offset) const {
  if (offset_.time.ns == 0) {
    return std::nullopt;
  }
  return Height{offset_.value_m,
                std::sqrt(offset_variance(time, altitude_.value_m, regional_offset) +
                          offset_.lasting_variance + square(regional_offset.sigma_m))};
}

// The encoder may have stuck since, as the aircraft began to climb.
std::optional<double> HeightFilter::altitude_doubt_m(WallTime time) const {
  if (offset_.time.ns == 0) {
    return std::nullopt;
  }
  return std::sqrt(square(offset_.value_m) + offset_.noise_variance + offset_.lasting_variance +
                   offset_.echo_variance +
                   square(kUsualClimbMPerS * to_seconds(time - offset_.time)));
}

std::optional<double> HeightFilter::climb_m_per_s() const {
  const Level& level = altitude_.time >= timed_.time ? altitude_ : timed_;
  if (level.time.ns == 0 || level.rate_variance > square(kKnownClimbMPerS)) {
    return std::nullopt;
  }
  return level.rate_m_per_s;
}

}  // namespace wam::engine
