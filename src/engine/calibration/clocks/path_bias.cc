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

}  // namespace

double PathBias::variance_ns2() const { return kNewPathNs2 * 10 / (rounds + 10); }

void PathBias::learn(double residual_ns, double cell_move_ns) {
  rest_ns += static_cast<float>(cell_move_ns);
  if (std::abs(residual_ns) < kGrossNs) {
    ns += rounds < kRoundsToWatch ? 0 : residual_ns / (rounds - kRoundsToWatch + 3);
    steady_rounds = 0;
  } else if (std::abs(residual_ns - rest_ns) > kGrossNs || std::abs(residual_ns) > kLongestNs) {
    steady_rounds = 0;
  } else if (++steady_rounds == kRoundsToTrustGross) {
    *this = {ns + rest_ns};
    return;
  }
  rounds = static_cast<std::uint16_t>(std::min(rounds + 1, kMemoryRounds));
  rest_ns += (static_cast<float>(residual_ns) - rest_ns) / 4;
  misfit_ns2 += (static_cast<float>(residual_ns * residual_ns) - misfit_ns2) / 4;
}

}  // namespace wam::engine
