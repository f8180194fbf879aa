// For asking one question of four stations or places at a time.
#pragma once

#include <Eigen/Core>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

#include "engine/solving/quad.h"

namespace wam::engine {

// A comparison of Quads gives one too, with -1 for yes and 0 for no.
using WholeQuad = std::int32_t __attribute__((vector_size(sizeof(Quad))));

// Farther than anything is asked for.
constexpr float kOutInSpaceM = 1e9F;

inline Quad quad_at(const float* first) {
  Quad values;
  std::memcpy(&values, first, sizeof values);
  return values;
}

inline WholeQuad quad_at(const std::int32_t* first) {
  WholeQuad values;
  std::memcpy(&values, first, sizeof values);
  return values;
}

// The squares of the distances from `point` to four others.
inline Quad squares_from(const Eigen::Vector3f& point, const float* x, const float* y,
                         const float* z) {
  const Quad along_x = quad_at(x) - point.x();
  const Quad along_y = quad_at(y) - point.y();
  const Quad along_z = quad_at(z) - point.z();
  return along_x * along_x + along_y * along_y + along_z * along_z;
}

inline std::int32_t total(WholeQuad quad) { return (quad[0] + quad[2]) + (quad[1] + quad[3]); }

inline bool any(WholeQuad answers) {
  const auto halves = std::bit_cast<std::array<std::uint64_t, 2>>(answers);
  return (halves[0] | halves[1]) != 0;
}

// Bit i is answer i.
inline std::uint32_t bits_of(WholeQuad answers) {
  return static_cast<std::uint32_t>(total(answers & WholeQuad{1, 2, 4, 8}));
}

}  // namespace wam::engine
