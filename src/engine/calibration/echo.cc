#include "engine/calibration/echo.h"

#include "geo/maths.h"

namespace wam::engine {

Echo with_reflectors(Echo faint, std::span<const Reflector> all, std::size_t bearing,
                     std::size_t level) {
  constexpr double kMostNs = 30'000;
  double late_ns = faint.late_ns;
  double variance_ns2 = maths::square(1.0 * faint.sigma_ns);
  for (const Reflector& each : all) {
    const auto is_in = [&](std::uint32_t arc) { return Arc::of(arc).covers(bearing, level); };
    late_ns += is_in(each.likeliest) ? each.late_ns : 0;
    if (is_in(each.most) != is_in(each.least) ||
        (each.exceptions >> bearing / kBearingsInASector & 1U) != 0) {
      variance_ns2 += maths::square(1.0 * each.late_ns);
    }
  }
  return {static_cast<std::int16_t>(std::clamp(late_ns, -kMostNs, kMostNs)),
          static_cast<std::uint16_t>(std::min(std::sqrt(variance_ns2), kMostNs))};
}

}  // namespace wam::engine
