#include "sim/traffic/registers.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "geo/geodesy.h"

namespace wam::sim {
namespace {

// Bits `first` to `last`, and the status bit before them.
std::uint64_t field(double steps, int first, int last) {
  const std::uint64_t status = 2ULL << (last - first);
  return (status | (std::llround(steps) & (status - 1))) << (56 - last);
}

}  // namespace

std::uint64_t any_register(const Motion& motion, const Map& map, Random& random) {
  const Point velocity = map.to_east_north(motion.velocity);
  const double track_steps = std::atan2(velocity.x(), velocity.y()) / kPi * 1024;
  const double knots = velocity.norm() * 3600 / 1852;
  const double climb_steps = motion.climb_m_per_s / kMetresPerFoot * 60 / 32;
  const double bound_for_ft = (motion.pressure_alt_m + 60 * motion.climb_m_per_s) / kMetresPerFoot;
  const double kelvin = std::max(288.15 - 0.0065 * motion.pressure_alt_m, 216.65);
  const double pressure = std::pow(kelvin / 288.15, 5.256) *
                          std::exp(-std::max(motion.pressure_alt_m - 11'000, 0.0) / 6342);
  const double mach = velocity.norm() / (20.047 * std::sqrt(kelvin));
  // Equivalent airspeed, and the first term of compressibility.
  const double indicated_kt =
      661.5 * mach * std::sqrt(pressure) * (1 + mach * mach * (1 - pressure) / 8);
  return random.pick(std::array{
      field(std::max(std::round(bound_for_ft / 1000), 1.0) * 1000 / 16, 2, 13) |
          field(2132, 28, 39),
      field(track_steps, 13, 23) | field(knots / 2, 25, 34) | field(knots / 2, 47, 56),
      field(track_steps, 2, 12) | field(indicated_kt, 14, 23) | field(mach / 0.004, 25, 34) |
          field(climb_steps, 36, 45) | field(climb_steps, 47, 56)});
}

}  // namespace wam::sim
