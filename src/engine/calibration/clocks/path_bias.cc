#include "engine/calibration/clocks/path_bias.h"

#include <algorithm>
#include <cmath>

namespace wam::engine {
namespace {

// A round is one adjustment. There are five a second, and ten while a gross error is being watched.
constexpr int kMemoryRounds = 300;
// Nothing is learned until the fit has had time to settle who is wrong.
constexpr int kRoundsToWatch = 10;
constexpr int kRoundsToTrustGross = 15;
// More than 30 km is no fixed error, but a station that has two clocks.
constexpr double kLongestNs = 1e5;
// Less may be an echo, and more is a clock that is locked whole periods of a beacon off.
constexpr double kLeastConflictNs = 10e3;
constexpr double kMostConflictNs = 2e6;
constexpr int kRoundsOfConflict = 4;

}  // namespace

double PathBias::variance_ns2() const { return kNewPathNs2 * 10 / (rounds + 10); }

bool PathBias::is_gross(double noise_ns2) const {
  constexpr double kSigmas = 4;
  return ns * ns + misfit_ns2 > kGrossNs * kGrossNs + kSigmas * kSigmas * noise_ns2;
}

bool PathBias::is_in_conflict() const { return conflict_rounds == kRoundsOfConflict; }

void PathBias::learn(double residual_ns, double cell_move_ns) {
  const double off_ns = std::abs(ns + residual_ns);
  const bool conflicts = off_ns > kLeastConflictNs && off_ns < kMostConflictNs;
  conflict_rounds =
      static_cast<std::uint8_t>(conflicts ? std::min(conflict_rounds + 1, kRoundsOfConflict) : 0);
  rest_ns += static_cast<float>(cell_move_ns);
  if (std::abs(residual_ns) < kGrossNs) {
    ns += rounds < kRoundsToWatch ? 0 : residual_ns / (rounds - kRoundsToWatch + 3);
    steady_rounds = 0;
    // The fit would take the fading mean of an error that is over for a real one.
    rest_ns = std::abs(rest_ns) > 2 * kGrossNs ? static_cast<float>(residual_ns) : rest_ns;
  } else if (std::abs(residual_ns - rest_ns) > kGrossNs || std::abs(residual_ns) > kLongestNs) {
    steady_rounds = 0;
  } else if (++steady_rounds == kRoundsToTrustGross) {
    *this = {.ns = ns + rest_ns, .conflict_rounds = conflict_rounds};
    return;
  }
  rounds = static_cast<std::uint16_t>(std::min(rounds + 1, kMemoryRounds));
  rest_ns += (static_cast<float>(residual_ns) - rest_ns) / 4;
  misfit_ns2 += (static_cast<float>(residual_ns * residual_ns) - misfit_ns2) / 4;
}

}  // namespace wam::engine
