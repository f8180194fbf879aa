#include "engine/mode_ac/tracking/altitude_watch.h"

#include <algorithm>
#include <cmath>

#include "geo/maths.h"

namespace wam::engine {
namespace {

// As for Mode S (mode_s_heights.cc): two steps of the encoder, and a sudden 5,000 ft a minute.
constexpr double kSameLevelM = 61;
constexpr double kSuddenClimbMPerS = 25;
constexpr double kNearlyAll = 0.75;  // Of the way back.
constexpr Duration kDoubtLasts = 5min;

constexpr double kClimbIsAveragedOverS = 8;

constexpr double kUsualOverS = 60;
constexpr double kWeatherM = 10;
constexpr double kWeatherByClimb = 0.04;
constexpr double kChanceSigmas = 3;
// A station would not go unseen beyond this, so the altitude is at fault.
constexpr double kMostDriftSigmas = 15;

}  // namespace

void AltitudeWatch::hear(WallTime time, std::int32_t altitude_ft) {
  const double altitude_m = altitude_ft * kMetresPerFoot;
  const double seconds = to_seconds(time - heard_);
  const double miss_m = heard_.ns == 0 ? 0 : altitude_m - altitude_m_ - climb_m_per_s_ * seconds;
  if (std::abs(miss_m) > kSameLevelM + kSuddenClimbMPerS * seconds) {
    const double before_m = time - leapt_at_ < kDoubtLasts ? leapt_m_ : 0;
    const bool is_back = std::abs(before_m + miss_m) < (1 - kNearlyAll) * std::abs(miss_m);
    leapt_m_ = is_back ? 0 : static_cast<float>(before_m + miss_m);
    leapt_at_ = time;
  } else {
    climb_m_per_s_ += static_cast<float>(miss_m / (seconds + kClimbIsAveragedOverS));
  }
  heard_ = time;
  altitude_m_ = static_cast<float>(altitude_m);
}

void AltitudeWatch::follow(WallTime time, Height tracked, Height altitude) {
  using maths::square;
  const double above_m = tracked.value_m - altitude.value_m;
  const double noise_m2 = square(tracked.sigma_m) + square(altitude.sigma_m);
  const double kept = std::max(1 - std::abs(to_seconds(time - usual_.time)) / kUsualOverS, 0.0);
  const double weight = kept * usual_.weight + 1 / noise_m2;
  const auto toward = [&](float from, double to) {
    return static_cast<float>(from + (to - from) / (weight * noise_m2));
  };
  usual_ = {time, static_cast<float>(weight), toward(usual_.above_m, above_m),
            toward(usual_.altitude_m, altitude.value_m)};
  const double explained_m2 = noise_m2 + square(kWeatherM) +
                              square(kWeatherByClimb * (altitude.value_m - usual_.altitude_m));
  drift_m2_ = static_cast<float>(
      std::clamp(square(above_m - usual_.above_m) - square(kChanceSigmas) * explained_m2, 0.0,
                 square(kMostDriftSigmas * tracked.sigma_m)));
}

double AltitudeWatch::drift_m2(WallTime time) const {
  return to_seconds(time - usual_.time) < kUsualOverS ? drift_m2_ : 0;
}

std::optional<Height> AltitudeWatch::height(WallTime time, const HeightFilter& claimed,
                                            const HeightFilter& timed,
                                            Height regional_offset) const {
  std::optional<Height> height = claimed.height(time, regional_offset);
  if (!height || (leapt_m_ != 0 && time - leapt_at_ < kDoubtLasts &&
                  !claimed.is_checked(time, regional_offset))) {
    return std::nullopt;
  }
  // One standard deviation is enough, for it costs few heights
  // (journal/bugs/false-altitude-heights.md).
  if (const std::optional<Height> other = timed.height(time, regional_offset)) {
    const double apart_m = std::abs(other->value_m - height->value_m);
    height->sigma_m = maths::hypot(height->sigma_m, apart_m > other->sigma_m ? apart_m / 2 : 0);
  }
  return height;
}

}  // namespace wam::engine
