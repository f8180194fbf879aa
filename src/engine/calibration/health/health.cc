#include "engine/calibration/health/health.h"

#include <array>
#include <cstddef>

namespace wam::engine {
namespace {

template <std::size_t kCount, class Verdict>
std::string_view pick(const std::array<std::string_view, kCount>& names, Verdict verdict) {
  const auto index = static_cast<std::size_t>(verdict);
  return index < kCount ? names[index] : "unknown";
}

}  // namespace

std::string_view name(StationVerdict verdict) {
  return pick<11>({"sound", "disabled", "silent", "late", "no_beacon", "settling", "recalibrating",
                   "clock_jumped", "clock_unstable", "misplaced", "timing_fault"},
                  verdict);
}

std::string_view name(BeaconVerdict verdict) {
  return pick<4>({"sound", "disabled", "silent", "misplaced"}, verdict);
}

}  // namespace wam::engine
