#include "engine/mode_ac/two_places.h"

#include <algorithm>
#include <cmath>

#include "engine/mode_ac/degarbling/search_gate.h"

namespace wam::engine {

bool are_from_two_places(const Plot& plot, const Plot& other) {
  // A move changes a difference of two ranges by up to twice its length.
  constexpr double kLeastSpreadM = 60;
  constexpr double kSpreadMPerS = 2 * 300;
  constexpr double kSigmas = 4;
  constexpr std::size_t kFewestShared = 4;

  const Duration between = std::chrono::abs(plot.time - other.time);
  if (between > kBeamPass || !plot.firm() || !other.firm()) {
    return false;
  }
  boost::container::static_vector<double, kMostHearings> later_ns;
  double variance_ns2 = 0;
  for (const Hearing& own : plot.hearings) {
    if (const auto its = std::ranges::find(other.hearings, own.station, &Hearing::station);
        its != other.hearings.end()) {
      later_ns.push_back(static_cast<double>(own.after_ns) - its->after_ns);
      variance_ns2 += static_cast<double>(own.variance_ns2) + its->variance_ns2;
    }
  }
  const std::size_t count = later_ns.size();
  if (count < kFewestShared) {
    return false;
  }
  std::ranges::sort(later_ns);
  const double spread_ns =
      std::min(later_ns[count - 2] - later_ns[0], later_ns[count - 1] - later_ns[1]);
  const double noise_ns = kSigmas * std::sqrt(variance_ns2 / static_cast<double>(count));
  return kLightMetresPerNs * (spread_ns - noise_ns) >
         kLeastSpreadM + kSpreadMPerS * to_seconds(between);
}

}  // namespace wam::engine
