#include "engine/mode_ac/grouping/source.h"

#include <algorithm>
#include <cmath>

#include "engine/mode_ac/tracking/crossing.h"
#include "geo/maths.h"

namespace wam::engine {

void Source::update(NetworkTime time, const Fix& fix, Air air) {
  using maths::square;

  const double sigma_m = major_sigma_m(fix.covariance_m2);
  if (time_.ns != 0) {
    // A Kalman step on velocity alone. The position is always that of the last fix.
    const Duration since = time - time_;
    const double seconds = to_seconds(since);
    const Ecef& up = fix.position_ecef_m;
    Eigen::Vector3d miss_m = fix.position_ecef_m - position_at(time).cast<double>();
    miss_m -= up * (up.dot(miss_m) / up.squaredNorm());
    const double variance = square(speed_sigma_m_per_s_) + square(kAccelerationMPerS2) * seconds;
    const double noise_m2 = square(sigma_m) + square(sigma_m_);
    const double gain = variance * seconds / (variance * square(seconds) + noise_m2);
    velocity_m_per_s_ += (gain * miss_m).cast<float>();
    speed_sigma_m_per_s_ = static_cast<float>(std::sqrt(variance * (1 - gain * seconds)));

    const auto older = [since](std::uint16_t ms) {
      return static_cast<std::uint16_t>(std::min<Duration>(ms * 1ms + since, 1min) / 1ms);
    };
    const Duration rest{rest_ns_};
    age_ms_ = older(age_ms_);
    found_ms_ =
        since - std::max<Duration>(rest - 1s, 0s) > kShortestCrossing ? 0 : older(found_ms_);
    rest_ns_ = static_cast<std::uint32_t>(std::max(rest - since, 0ns).count());
  }
  time_ = time;
  position_m_ = fix.position_ecef_m.cast<float>();
  sigma_m_ = static_cast<float>(sigma_m);
  height_m_ = static_cast<float>(fix.height.value_m);
  height_sigma_m_ = static_cast<float>(fix.height.sigma_m);
  slowness_ = static_cast<float>(slowness_from(fix.height.value_m, air));
}

Height Source::height(NetworkTime time) const {
  constexpr double kClimbMPerS = 15;
  constexpr double kLeastSigmaM = 150;
  return {height_m_, height_sigma_m_ + kLeastSigmaM + kClimbMPerS * std::abs(seconds_to(time))};
}

}  // namespace wam::engine
