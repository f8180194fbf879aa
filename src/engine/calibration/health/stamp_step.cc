#include "engine/calibration/health/stamp_step.h"

#include <algorithm>
#include <chrono>
#include <numeric>
#include <utility>

namespace wam::engine {
namespace {

constexpr std::int64_t kThirdsOfNsPerTick = 250;
// Each of two stamps is cut to whole nanoseconds.
constexpr std::int64_t kSlackInThirds = 3;
constexpr Duration kLongestGap = 1h;
// By chance, so many gaps share a factor of five or more once in 300 times.
constexpr std::uint8_t kFewestGaps = 4;
// A larger divisor than a microsecond is a beacon's period.
constexpr std::int64_t kMostTicks = 12;

}  // namespace

void StampStep::note(StationTime stamp) {
  const Duration gap = std::chrono::abs(stamp - std::exchange(last, stamp));
  const std::int64_t thirds = 3 * std::min(gap, kLongestGap).count() + kSlackInThirds;
  if (gap >= kLongestGap || thirds % kThirdsOfNsPerTick > 2 * kSlackInThirds) {
    *this = {.last = stamp};
  } else if (gap > 0s) {
    ticks = std::gcd(ticks, thirds / kThirdsOfNsPerTick);
    gaps = std::min<std::uint8_t>(gaps + 1, kFewestGaps);
  }
}

double StampStep::ns() const {
  const std::int64_t step = ticks > kMostTicks ? 1 : ticks;
  return gaps < kFewestGaps ? 0 : static_cast<double>(step * kThirdsOfNsPerTick) / 3;
}

}  // namespace wam::engine
