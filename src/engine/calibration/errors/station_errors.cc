#include "engine/calibration/errors/station_errors.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/calibration/clocks/clock_filter.h"
#include "geo/geodesy.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

constexpr int kMemory = 200;             // Samples.
constexpr double kBiasWanderNs2 = 0.02;  // For each sample, which gives the bias about that memory.
// A larger bias is found by regional_bias.h, together with the neighbours', or while it is
// excluded.
constexpr float kMostBiasNs2 = 50 * 50;
constexpr double kLongestEchoNs = 300;
// A sample tells of the noise by the square of its share, but the earlier ones may have had more.
constexpr double kLeastInformation = 0.1;
constexpr double kMostNoiseNs2 = 500 * 500;

// Noise alone gives the trend a standard deviation of 0.26, and the energy one of 0.37 about 1.
constexpr float kRecentGain = 1.0F / 8;
constexpr float kTrendOfWrongBias = 1.1F;
constexpr int kLongestRun = 3;  // So many samples stay just short of that trend.
constexpr float kEnergyTooHigh = 3.5F;
constexpr float kEnergyTooLow = 0.2F;

// Aircraft this much noisier than beacons put the survey in question.
constexpr double kSuspectNoiseRatio = 4;
constexpr int kSuspectEchoCount = kSectorCount / 3;
constexpr std::size_t kFewestLengths = 6;
// Some place fits the lengths to any four aircraft.
constexpr std::size_t kFewestSources = 5;
constexpr std::size_t kMostLengths = 64;
constexpr double kSameShiftM = 5;
constexpr double kConfirmedWithin = 0.2;  // Two checks in a row must agree this well.
// Aircraft are often weaker than beacons.
constexpr double kAircraftNoiseRatio = 1.5;

std::size_t count_sources(std::span<const PathLength> lengths) {
  std::vector<SourceId> sources(lengths.size());
  std::ranges::transform(lengths, sources.begin(), &PathLength::source);
  std::ranges::sort(sources);
  return sources.size() - std::ranges::unique(sources).size();
}

}  // namespace

double Residual::sigmas() const {
  return late_ns.excess / std::sqrt(variance_ns2 + late_ns.others_variance);
}

void StationErrors::keep_length(const Residual& residual) {
  if (!residual.firm) {
    return;
  }
  const double from_survey_m = residual.to_aircraft_m.norm();
  const double from_shift_m = shift_m ? (residual.to_aircraft_m - *shift_m).norm() : from_survey_m;
  const double excess_m =
      (residual.late_ns.excess + residual.echo.late_ns + bias_ns) * kLightMetresPerNs +
      from_shift_m - from_survey_m;
  const double variance_m2 =
      (residual.late_ns.others_variance + kAircraftNoiseRatio * residual.beacon_noise_ns2) *
      square(kLightMetresPerNs);
  if (lengths.size() >= kMostLengths) {
    lengths.erase(lengths.begin());
  }
  lengths.push_back({residual.to_aircraft_m.cast<float>(), static_cast<float>(excess_m),
                     static_cast<float>(variance_m2), residual.source});
  new_lengths = std::min<std::uint16_t>(new_lengths + 1, kMostLengths);
}

void StationErrors::learn(const Residual& residual) {
  const double expected_ns2 = residual.variance_ns2 + residual.late_ns.others_variance;
  const double sigmas = std::clamp(residual.sigmas(), -kMostResidualSigmas, kMostResidualSigmas);
  double noise = noise_ns2.value_or(residual.beacon_noise_ns2);
  if (shift_m || proposed_shift_m || samples < kMostLengths ||
      is_troubled(residual.beacon_noise_ns2) || echo_map.count() >= kSuspectEchoCount) {
    keep_length(residual);
  } else if (!lengths.empty()) {
    lengths.erase(lengths.begin());
    new_lengths = 0;
  }

  if (!is_troubled(residual.beacon_noise_ns2) ||
      std::abs(residual.late_ns.excess) < kLongestEchoNs) {
    echo_map.learn(residual.sector, residual.late_ns.excess + residual.echo.late_ns,
                   expected_ns2 - square(residual.echo.sigma_ns), residual.source);
  }

  // The solver leaves out an arrival that is this late, so it is no part of the noise of fixes.
  // An echo comes out of the blue, and a run of late arrivals must still count as trouble.
  const bool echo = sigmas >= kMostResidualSigmas && trend < kTrendOfWrongBias / 3;
  // One aircraft's run of replies may share an echo, so it takes several aircraft to make a trend.
  const bool same = std::exchange(last_source, residual.source) == residual.source;
  repeats = static_cast<std::uint8_t>(same ? std::min(repeats + 1, kLongestRun) : 0);
  const bool counts = repeats < kLongestRun;
  trend += counts ? kRecentGain * (static_cast<float>(sigmas) - trend) : 0;
  energy += kRecentGain * (static_cast<float>(square(sigmas)) - energy);

  // The doubt about the bias may have grown since the table gave the arrival its variance.
  const double gain = bias_ns2 / std::max(expected_ns2, bias_ns2 + residual.noise_ns2 +
                                                            residual.late_ns.others_variance);
  // A smaller error is for bias_fit.h, which sees all stations.
  if (counts && bias_ns2 > kFirstBiasNs2) {
    bias_ns += gain * sigmas * std::sqrt(expected_ns2);
  }
  double bias_variance = bias_ns2 * (1 - gain) + kBiasWanderNs2;
  if (counts && trend * sigmas > 0 && std::abs(trend) > kTrendOfWrongBias) {
    bias_variance += square(residual.late_ns.excess) / 4;
    trend /= 2;
    energy = std::min(energy, kEnergyTooHigh / 2);
  }
  bias_ns2 = std::min(static_cast<float>(bias_variance), kMostBiasNs2);

  // The share of the scatter that is the station's own says how much the sample tells of it.
  const double own_share = residual.noise_ns2 / expected_ns2;
  const bool far_off = energy > kEnergyTooHigh || energy < kEnergyTooLow;
  const double information = samples * std::max(square(own_share), kLeastInformation) + 10;
  noise *=
      echo && !far_off ? 1 : 1 + own_share * (square(sigmas) - 1) / (far_off ? 3 : information);
  noise_ns2 = static_cast<float>(std::clamp(noise, ClockFilter::kLeastNoiseNs2, kMostNoiseNs2));
  samples = static_cast<std::uint16_t>(std::min(samples + 1, kMemory));
}

void StationErrors::move_bias(double ns) {
  bias_ns += ns;
  if (std::abs(ns) > kLongestEchoNs / 2) {
    echo_map = {};
    trend = 0;
    bias_ns2 = kMostBiasNs2;
  }
}

void StationErrors::fade_certainty(double kept) {
  if (bias_ns2 < kFirstBiasNs2) {
    bias_ns2 = std::min(kFirstBiasNs2,
                        static_cast<float>(1 / (kept / bias_ns2 + (1 - kept) / kFirstBiasNs2)));
  }
}

bool StationErrors::is_troubled(double beacon_noise_ns2) const {
  return energy > kEnergyTooHigh || noise_ns2 > kSuspectNoiseRatio * beacon_noise_ns2;
}

bool StationErrors::survey_is_due() const {
  return lengths.size() >= kFewestLengths &&
         new_lengths >= std::max<std::size_t>(2, lengths.size() / 4) &&
         count_sources(lengths) >= kFewestSources;
}

bool StationErrors::take_survey(const Resurvey& found, double beacon_noise_ns2, bool faulty) {
  new_lengths = 0;
  const bool elsewhere = found.finding == Resurvey::Finding::kElsewhere;
  const auto proposed_m =
      std::exchange(proposed_shift_m, elsewhere ? std::optional(found.shift_m) : std::nullopt);
  if (elsewhere) {
    if (!proposed_m ||
        (found.shift_m - *proposed_m).norm() > kConfirmedWithin * found.shift_m.norm()) {
      return false;
    }
    // Once it is about right, the finer learning goes on undisturbed.
    if (shift_m && !faulty && (found.shift_m - *shift_m).norm() < kSameShiftM) {
      return false;
    }
    shift_m = found.shift_m;
    echo_map = {};
    noise_ns2 = static_cast<float>(kAircraftNoiseRatio * beacon_noise_ns2 *
                                   square(std::max(found.misfit, 1.0)));
    bias_ns = found.offset_m / kLightMetresPerNs;
    bias_ns2 = *noise_ns2 / 8;
    return true;
  }
  if (found.finding != Resurvey::Finding::kAsSurveyed) {
    return false;
  }
  const bool moves_back = shift_m && lengths.size() == kMostLengths;
  if (moves_back) {
    bias_ns2 = kMostBiasNs2;
    shift_m.reset();
    echo_map = {};
  }
  if (faulty && !shift_m) {
    move_bias(found.offset_m / kLightMetresPerNs - bias_ns);
  }
  return moves_back;
}

bool StationErrors::is_seasoned() const { return samples == kMemory; }

bool StationErrors::is_unsettled() const {
  return samples < kMostLengths || bias_ns2 > kFirstBiasNs2 || energy > kEnergyTooHigh ||
         (new_lengths > 0 && lengths.size() < kMostLengths);
}

}  // namespace wam::engine
