// Standing multipath: a reflector makes one station late for the aircraft in one direction.
#pragma once

#include <Eigen/Core>
#include <array>
#include <cstddef>
#include <cstdint>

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

// What to take off an arrival from one sector, and the standard deviation of what is left.
struct Echo {
  std::int16_t late_ns = 0;
  std::uint16_t sigma_ns = 0;

  bool operator==(const Echo&) const = default;
};
using Echoes = std::array<Echo, kSectorCount>;

}  // namespace wam::engine
