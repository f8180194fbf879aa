// Standing multipath: a reflector makes one station late for what it hears from one direction.
#pragma once

#include <Eigen/Core>
#include <algorithm>
#include <array>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <span>

namespace wam::engine {

constexpr std::size_t kSectorCount = 24;
// A reflector's edges are placed in these finer steps, of about two degrees.
constexpr std::size_t kBearingsInASector = 8;
constexpr std::size_t kBearingCount = kSectorCount * kBearingsInASector;

// Of about equal width, round from east through north.
[[nodiscard]] inline std::size_t bearing_of(const Eigen::Vector2f& east_north) {
  const float sum = std::abs(east_north.x()) + std::abs(east_north.y());
  const float across = sum > 0 && sum < 1e30F ? east_north.x() / sum : 1;
  const float quarters = east_north.y() >= 0 ? 1 - across : 3 + across;
  return static_cast<std::size_t>(quarters * (kBearingCount / 4.0F)) % kBearingCount;
}
[[nodiscard]] inline std::size_t sector_of(const Eigen::Vector2f& east_north) {
  return bearing_of(east_north) / kBearingsInASector;
}

// Elevation goes in steps of 0.1 degrees at the horizon, and 0.4 at the top. That has all from 13.
constexpr std::size_t kLevelCount = 64;

// Of the unit vector `towards`, from a level that is good to 0.2 degrees.
[[nodiscard]] inline std::size_t level_of(const Eigen::Vector3d& towards,
                                          const Eigen::Vector3d& station_ecef_m) {
  constexpr double kPerEarthRadius = 1 / 6.371e6;
  constexpr double kLowest = -0.02;
  const double above = towards.dot(station_ecef_m) * kPerEarthRadius - kLowest;
  return above > 0 ? static_cast<std::size_t>(std::min(128 * std::sqrt(above), kLevelCount - 1.0))
                   : 0;
}

// The paths to a station that a reflector covers.
struct Arc {
  std::size_t first = 0;
  std::size_t width = 0;
  std::size_t ceiling = kLevelCount;  // Paths from this level up clear it.
  bool takes_beacons = false;         // Else they are heard directly, wherever they stand.

  [[nodiscard]] static constexpr Arc of(std::uint32_t detail) {
    return {(detail & 0xFFFF) % kBearingCount, (detail & 0xFFFF) / kBearingCount,
            kLevelCount - (detail >> 16 & 0xFF), detail >> 24 != 0};
  }
  [[nodiscard]] constexpr std::uint32_t detail() const {
    return static_cast<std::uint32_t>((first % kBearingCount + width * kBearingCount) |
                                      (kLevelCount - ceiling) << 16 |
                                      (takes_beacons ? 1U : 0U) << 24);
  }
  [[nodiscard]] constexpr bool covers(std::size_t bearing) const {
    return (bearing + kBearingCount - first) % kBearingCount < width;
  }
  [[nodiscard]] constexpr bool covers(std::size_t bearing, std::size_t level) const {
    return level < ceiling && covers(bearing);
  }
  [[nodiscard]] constexpr bool is_low() const { return ceiling < kLevelCount; }
  // Its bearings say all.
  [[nodiscard]] constexpr bool is_plain() const { return !is_low() && !takes_beacons; }
};

// What to take off an arrival, and the standard deviation of what is left.
struct Echo {
  std::int16_t late_ns = 0;
  std::uint16_t sigma_ns = 0;

  bool operator==(const Echo&) const = default;
};
// The faint ones.
using Echoes = std::array<Echo, kSectorCount>;

// A strong echo, as it is in force.
struct Reflector {
  // Each is the detail() of an Arc. Its edges and its ceiling lie between the last two.
  std::uint32_t likeliest = 0;
  std::uint32_t least = 0;
  std::uint32_t most = 0;
  std::uint32_t exceptions = 0;  // A bit for each sector in which a reply has broken the rule.
  std::int16_t late_ns = 0;
};

// `faint`, and what the reflectors add on that path.
[[nodiscard]] Echo with_reflectors(Echo faint, std::span<const Reflector> all, std::size_t bearing,
                                   std::size_t level);

}  // namespace wam::engine
