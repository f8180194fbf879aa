#include "engine/calibration/clocks/clock_filter.h"

#include <algorithm>
#include <cmath>

#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// Innovations count in full up to here, in standard deviations, and beyond it as if they were this
// large (Huber's rule), because multipath gives them a heavy tail.
constexpr double kFullWeightSigmas = 2.5;

constexpr double kMostNoiseNs2 = 500 * 500;
constexpr int kNoiseMemory = 64;  // Measurements.

// From an oven-controlled crystal to a bare one in a draught.
constexpr double kLeastWanderNs2PerS3 = 0.05;
constexpr double kMostWanderNs2PerS3 = 1e6;
// Too much wander costs little, and too little passes for a jump, so it falls more slowly.
constexpr double kWanderRise = 0.16;
constexpr double kWanderFall = 0.09;

// White innovations give the trend a variance of kTrendGain / (2 - kTrendGain).
constexpr double kTrendGain = 0.25;
constexpr double kTrendVariance = kTrendGain / (2 - kTrendGain);

void learn_noise(ClockFilter& filter, double sigmas) {
  const double gain = 1.0 / (filter.updates + 6);
  filter.noise_ns2 =
      static_cast<float>(std::clamp(filter.noise_ns2 * (1 + gain * (square(sigmas) - 1)),
                                    ClockFilter::kLeastNoiseNs2, kMostNoiseNs2));
}

// A filter that follows too slowly has runs of one sign; one that follows too eagerly alternates.
void learn_wander(ClockFilter& filter, double sigmas) {
  filter.trend += static_cast<float>(kTrendGain * (sigmas - filter.trend));
  const double excess = square(filter.trend) / kTrendVariance - 1;
  filter.wander_ns2_per_s3 = static_cast<float>(
      std::clamp(filter.wander_ns2_per_s3 * (1 + (excess > 0 ? kWanderRise : kWanderFall) * excess),
                 kLeastWanderNs2PerS3, kMostWanderNs2PerS3));
}

void advance(ClockFilter& filter, StationTime time) {
  const double dt_s = to_seconds(time - filter.map.from);
  filter.offset_ns2 = filter.variance_ns2(time);
  filter.cross_ns2_per_s += dt_s * (filter.rate_ns2_per_s2 + filter.wander_ns2_per_s3 * dt_s / 2);
  filter.rate_ns2_per_s2 = filter.rate_variance_ns2_per_s2(time);
  filter.map.anchor_at(time);
}

}  // namespace

TimeMap<StationTime, CellTime> fit_line(std::span<const TimePair> pairs) {
  const TimePair& first = pairs.front();
  const auto count = static_cast<double>(pairs.size());
  double sum_ns = 0;
  for (const TimePair& pair : pairs) {
    sum_ns += to_ns(pair.arrival - first.arrival);
  }
  const Duration to_mean = round_ns(sum_ns / count);
  TimeMap<StationTime, CellTime> line{first.arrival + to_mean, first.sent + to_mean};

  double sum_y = 0;
  double sum_xx = 0;
  double sum_xy = 0;
  for (const TimePair& pair : pairs) {
    const double x = to_ns(pair.arrival - line.from);
    const double y = -line.ns_after(pair.sent, pair.arrival);
    sum_y += y;
    sum_xx += x * x;
    sum_xy += x * y;
  }
  line.fraction_ns = sum_y / count;
  line.rate = sum_xx > 0 ? sum_xy / sum_xx : 0;
  return line;
}

void ClockFilter::restart(std::span<const TimePair> pairs) {
  map = fit_line(pairs);
  double spread_s2 = 1e-6;
  double misfit_ns2 = 0;
  for (const TimePair& pair : pairs) {
    spread_s2 += square(to_seconds(pair.arrival - map.from));
    misfit_ns2 += square(map.ns_after(pair.sent, pair.arrival));
  }
  const auto count = static_cast<double>(pairs.size());
  // The send times are as noisy as the arrivals when they come from a single other station.
  const double pair_ns2 = std::max(2.0 * noise_ns2, misfit_ns2 / std::max(count - 2, 1.0));
  noise_ns2 = static_cast<float>(std::min(pair_ns2 / 2, kMostNoiseNs2));
  wander_ns2_per_s3 = std::max(wander_ns2_per_s3, kFirstWanderNs2PerS3);
  offset_ns2 = pair_ns2 / count;
  cross_ns2_per_s = 0;
  rate_ns2_per_s2 = pair_ns2 / spread_s2;
  trend = 0;
}

void ClockFilter::allow_for_rounding(double step_ns) {
  noise_ns2 = std::max(noise_ns2, static_cast<float>(square(step_ns) / 12));
}

double ClockFilter::variance_ns2(StationTime time) const {
  const double dt_s = to_seconds(time - map.from);
  return offset_ns2 +
         dt_s * (2 * cross_ns2_per_s +
                 dt_s * (rate_ns2_per_s2 + wander_ns2_per_s3 * std::abs(dt_s) * (1.0 / 3)));
}

double ClockFilter::rate_variance_ns2_per_s2(StationTime time) const {
  return rate_ns2_per_s2 + wander_ns2_per_s3 * std::abs(to_seconds(time - map.from));
}

void ClockFilter::update(StationTime arrival, double innovation_ns, double others_ns2) {
  if (arrival > map.from) {
    advance(*this, arrival);
  }
  const double dt_s = to_seconds(arrival - map.from);
  const double with_offset = offset_ns2 + dt_s * cross_ns2_per_s;
  const double with_rate = cross_ns2_per_s + dt_s * rate_ns2_per_s2;
  const double expected_ns2 = variance_ns2(arrival) + noise_ns2 + others_ns2;
  const double sigmas = innovation_ns / std::sqrt(expected_ns2);
  const double gain = 1 / (expected_ns2 * std::max(1.0, std::abs(sigmas) / kFullWeightSigmas));

  map.fraction_ns += gain * with_offset * innovation_ns;
  map.rate += gain * with_rate * innovation_ns * 1e-9;
  offset_ns2 -= gain * with_offset * with_offset;
  cross_ns2_per_s -= gain * with_offset * with_rate;
  rate_ns2_per_s2 -= gain * with_rate * with_rate;

  const double clipped = std::clamp(sigmas, -kFullWeightSigmas, kFullWeightSigmas);
  learn_noise(*this, clipped);
  learn_wander(*this, clipped);
  updates = static_cast<std::uint8_t>(std::min(updates + 1, kNoiseMemory));
}

void ClockFilter::note_outlier(double innovation_ns) {
  learn_noise(*this, kFullWeightSigmas);
  // An echo comes out of the blue. A wandering clock was already heading that way.
  if (trend * innovation_ns > 0 && square(trend) > kTrendVariance) {
    wander_ns2_per_s3 = static_cast<float>(std::min(3.0 * wander_ns2_per_s3, kMostWanderNs2PerS3));
  }
}

}  // namespace wam::engine
