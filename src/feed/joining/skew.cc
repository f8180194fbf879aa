#include "feed/joining/skew.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace wam::feed::joining {
namespace {

constexpr double kSlowestMPerS = 50;    // 10 m of error is then 200 ms.
constexpr double kLongestFlownS = 0.5;  // Over more, the error of the velocity would tell.
constexpr double kWidestM = 100;        // Across the track. Beyond, one of the centres is wrong.
constexpr std::size_t kFewestSamples = 9;
constexpr std::size_t kMostSamples = 49;
// In interquartile ranges over the root of the count: about five standard errors of a median.
constexpr double kErrorInSpreads = 5;
constexpr Duration kLeastError = 2ms;  // Rounding, and the way from an aircraft to a station.

}  // namespace

void Skew::add(const engine::TrackState& first, const engine::TrackState& second) {
  const Eigen::Vector3d velocity =
      (first.velocity_ecef_m_per_s + second.velocity_ecef_m_per_s).cast<double>() / 2;
  if (!first.has_velocity || !second.has_velocity || velocity.norm() < kSlowestMPerS) {
    return;
  }
  const Eigen::Vector3d between_m = second.ground() - first.ground();
  const double flown_s = between_m.dot(velocity) / velocity.squaredNorm();
  if (std::abs(flown_s) > kLongestFlownS || (between_m - flown_s * velocity).norm() > kWidestM) {
    return;
  }
  const Duration between = second.time - first.time;
  samples_.push_back({between, between - Duration{std::llround(flown_s * 1e9)}});
  if (samples_.size() > kMostSamples) {
    samples_.pop_front();
  }
  const std::size_t count = samples_.size();
  if (count < kFewestSamples) {
    return;
  }
  const auto quartiles = [&](Duration Sample::*field) {
    std::vector<Duration> all(count);
    std::ranges::transform(samples_, all.begin(), field);
    std::ranges::sort(all);
    return std::pair(all[count / 2], all[3 * count / 4] - all[count / 4]);
  };
  const auto [median, spread] = quartiles(&Sample::at_one_place);
  median_ = median;
  error_ = std::min(
      kLargestUnknown,
      kLeastError + std::chrono::round<Duration>(spread * kErrorInSpreads / std::sqrt(count)));
  // Centres whose slots begin together mostly report the same replies, which tell it exactly.
  if (const auto [exact, width] = quartiles(&Sample::between_reports);
      width < kLeastError && std::chrono::abs(exact - median) < error_) {
    median_ = exact;
    error_ = kLeastError;
  }
}

}  // namespace wam::feed::joining
