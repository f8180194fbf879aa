#include "sim/stations/clock.h"

#include <algorithm>
#include <utility>

namespace wam::sim {
namespace {

constexpr double kOffsetNs = 2e6;
constexpr double kDisciplinedDriftNsPerS = 8;
constexpr double kDisciplinedMemoryS = 350;  // With the above, the drift wanders 0.6 ns/s in 1 s.

// Log-normal, through the 1.3 ppm median and 53 ppm 90th percentile of 178 hobby receivers.
constexpr double kMedianCrystalNsPerS = 1300;
constexpr double kCrystalSpread = 2.9;
constexpr double kWorstCrystalNsPerS = 100'000;
// These two give the 12 ns after 2 s and 166 ns after 10 s measured on the poorer ones.
constexpr double kCrystalWander = 6.9;
constexpr double kCrystalAgeingNsPerS2 = 2.15;
constexpr double kAgeingMemoryS = 60;

// A timing receiver on a surveyed site, as the ionosphere and the satellites in view change.
constexpr double kLockedNs = 25;
constexpr double kLockedMemoryS = 300;
// The rates at which a crystal in an oven, and one without, leave UTC once lock is lost.
constexpr double kGoodHoldoverNsPerS = 0.5;
constexpr double kPoorHoldoverNsPerS = 30;
constexpr double kHoldoverMemoryS = 100;

// A 48-bit count at 12 MHz: three ticks take 250 ns, and it wraps after 271 days.
constexpr std::int64_t kCounterTicks = std::int64_t{1} << 48;
constexpr std::int64_t kCounterSpanNs = kCounterTicks * 250 / 3;

// One step of a random walk that is pulled back to zero, and so keeps a spread of `sigma`.
double wander(double value, double sigma, double step_share, Random& random) {
  return value * (1 - step_share) + random.normal(sigma * std::sqrt(2 * step_share));
}

}  // namespace

StationTime in_whole_ticks(StationTime time) {
  const std::int64_t rest_ns = time.ns % 250;
  return {time.ns - rest_ns + (rest_ns * 3 / 250 * 250 + 1) / 3};
}

SatelliteTime::SatelliteTime(const Interference& interference, bool poor_holdover, Random random)
    : interference_(interference),
      random_(random),
      holdover_ns_per_s_(poor_holdover ? kPoorHoldoverNsPerS : kGoodHoldoverNsPerS),
      locked_ns_(random_.normal(kLockedNs)),
      drift_ns_per_s_(random_.normal(holdover_ns_per_s_)),
      released_s_(interference.spoof_until_s +
                  (interference.release_within_s > 0
                       ? random_.uniform(0, interference.release_within_s)
                       : 0)) {}

void SatelliteTime::advance(double now_s) {
  const double step_s = now_s - std::exchange(now_s_, now_s);
  locked_ns_ = wander(locked_ns_, kLockedNs, step_s / kLockedMemoryS, random_);
  drift_ns_per_s_ = wander(drift_ns_per_s_, holdover_ns_per_s_, step_s / kHoldoverMemoryS, random_);
  strayed_ns_ = interference_.jams(now_s) ? strayed_ns_ + drift_ns_per_s_ * step_s : 0;
}

double SatelliteTime::error_ns(double at_s) const {
  const Interference& attack = interference_;
  if (at_s < attack.spoof_from_s || attack.spoof_until_s <= attack.spoof_from_s) {
    return locked_ns_ + strayed_ns_;
  }
  const double dragged_ns =
      attack.drag_ns_per_s * (std::min(at_s, attack.spoof_until_s) - attack.spoof_from_s);
  if (at_s < released_s_) {
    return locked_ns_ + attack.step_ns + dragged_ns;
  }
  const double pull_ns = attack.step_ns + dragged_ns;
  const double left_ns =
      attack.slew_ns_per_s > 0
          ? std::max(std::abs(pull_ns) - attack.slew_ns_per_s * (at_s - released_s_), 0.0)
          : 0;
  return locked_ns_ + strayed_ns_ + std::copysign(left_ns, pull_ns);
}

Clock::Clock(ClockKind kind, Random random, WallTime start, double wander_factor)
    : kind_(kind), random_(random), wander_factor_(wander_factor), zero_ns_(start.ns) {
  if (kind == ClockKind::kGnss) {
    return;
  }
  error_ns_ = random_.normal(kOffsetNs);
  if (kind == ClockKind::kDisciplined) {
    drift_ns_per_s_ = random_.normal(kDisciplinedDriftNsPerS);
    return;
  }
  drift_ns_per_s_ = std::min(kMedianCrystalNsPerS * std::exp(random_.normal(kCrystalSpread)),
                             kWorstCrystalNsPerS);
  drift_ns_per_s_ *= random_.sign();
  ageing_ns_per_s2_ = random_.normal(kCrystalAgeingNsPerS2);
  if (kind == ClockKind::kCounter) {
    // One in thirty wraps during the first two minutes.
    zero_ns_ = random_.chance(1.0 / 30)
                   ? kCounterSpanNs - std::llround(random_.uniform(15e9, 120e9))
                   : static_cast<std::int64_t>(random_.below(kCounterSpanNs));
  }
}

void Clock::advance(double now_s) {
  const double step_s = now_s - now_s_;
  now_s_ = now_s;
  error_ns_ += drift_ns_per_s_ * step_s;
  if (satellites_) {
    satellites_->advance(now_s);
    return;
  }
  if (kind_ == ClockKind::kDisciplined) {
    // Only the sound part of the drift is pulled back; a fault's part stays until it is undone.
    const double sound =
        std::clamp(drift_ns_per_s_, -4 * kDisciplinedDriftNsPerS, 4 * kDisciplinedDriftNsPerS);
    drift_ns_per_s_ +=
        wander_factor_ *
        (wander(sound, kDisciplinedDriftNsPerS, step_s / kDisciplinedMemoryS, random_) - sound);
    return;
  }
  drift_ns_per_s_ += wander_factor_ * (ageing_ns_per_s2_ * step_s +
                                       random_.normal(kCrystalWander * std::sqrt(step_s)));
  ageing_ns_per_s2_ =
      wander(ageing_ns_per_s2_, kCrystalAgeingNsPerS2, step_s / kAgeingMemoryS, random_);
}

StationTime Clock::read(double at_s) const {
  const double error_ns = error_ns_ + (satellites_ ? satellites_->error_ns(at_s) : 0);
  const std::int64_t ns =
      zero_ns_ + std::llround(at_s * 1e9 + error_ns + drift_ns_per_s_ * (at_s - now_s_));
  if (kind_ != ClockKind::kCounter) {
    return {ns};
  }
  const std::int64_t ticks = (ns * 3 / 250) & (kCounterTicks - 1);
  return {(ticks * 250 + 1) / 3};
}

void Clock::restart() {
  error_ns_ = kind_ == ClockKind::kGnss ? 0 : random_.normal(kOffsetNs);
  if (kind_ == ClockKind::kCounter) {
    zero_ns_ = std::llround((1 - now_s_) * 1e9);
  }
}

}  // namespace wam::sim
