#include "engine/mode_s/altitude_check.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// Enough to follow an aircraft that climbs away from a stuck encoder, a few seconds behind.
constexpr double kDriftM2PerS = 200;
constexpr double kOutlierSigmas2 = 9;
// Standard deviations. Twice the first is 3,000 ft a minute, and twice the second is the promise.
constexpr double kUnseenClimbMPerS = 8;
constexpr double kFarthestUnseenM = 75;

}  // namespace

double AltitudeCheck::noise_variance(WallTime now) const {
  return noise_variance_ + kDriftM2PerS * std::abs(to_seconds(now - time_));
}

// A climb adds up with time, not with its root.
double AltitudeCheck::unseen_m(WallTime now) const {
  return unseen_m_ + kUnseenClimbMPerS * std::abs(to_seconds(now - time_));
}

bool AltitudeCheck::is_current(WallTime now) const { return unseen_m(now) < kFarthestUnseenM; }

void AltitudeCheck::loosen(double by_m) {
  noise_variance_ += static_cast<float>(square(by_m));
  unseen_m_ = static_cast<float>(maths::hypot(unseen_m_, by_m / 2));
}

void AltitudeCheck::allow_for_corrections(WallTime time) {
  constexpr double kCorrectedAfterS = 5;  // From fit to fit, while sites are being corrected.
  noise_variance_ += static_cast<float>(
      lasting_variance_ * std::min(std::abs(to_seconds(time - time_)) / kCorrectedAfterS, 1.0));
}

void AltitudeCheck::measure(WallTime time, Height above, double lasting_share,
                            double regional_sigma_m) {
  const double variance = square(above.sigma_m);
  const double miss_m = above.value_m - above_m_;
  double own = noise_variance(time);
  // One fix far off is an echo. A second on the same side is a step. However little the timing has
  // said, the claim is expected to hold.
  const double expected = std::min(own, square(regional_sigma_m));
  const bool far_off = square(miss_m) > kOutlierSigmas2 * (expected + variance);
  const std::int8_t side = miss_m > 0 ? 1 : -1;
  const bool repeated = std::exchange(outlier_side_, far_off ? side : 0) == side;
  if (far_off && !repeated) {
    return;
  }
  own += far_off ? square(miss_m) : 0;
  const double gain = own / (own + variance);
  const double lasting = lasting_share * variance;
  const double unseen = unseen_m(time);
  unseen_m_ = static_cast<float>(unseen * above.sigma_m / maths::hypot(unseen, above.sigma_m));
  time_ = time;
  regional_variance_ = static_cast<float>(square(regional_sigma_m));
  above_m_ += static_cast<float>(gain * miss_m);
  noise_variance_ = static_cast<float>(gain * variance);
  lasting_variance_ += static_cast<float>(gain * (lasting - lasting_variance_));
}

double AltitudeCheck::misfit(WallTime now, double above_m) const {
  return square(above_m_ - above_m) /
         (noise_variance(now) + lasting_variance_ + regional_variance_);
}

double AltitudeCheck::timing_misfit(WallTime now, double above_m) const {
  return square(above_m_ - above_m) / (noise_variance(now) + lasting_variance_);
}

}  // namespace wam::engine
