// Four floats side by side. Every 64-bit processor has registers of that width, and sums across
// them are formed in a fixed order, so the bits are the same everywhere.
#pragma once

#include <array>
#include <cmath>
#include <cstddef>

namespace wam::engine {

constexpr std::size_t kQuadWidth = 4;
using Quad = float __attribute__((vector_size(kQuadWidth * sizeof(float))));

inline Quad roots(Quad quad) {
  return Quad{std::sqrt(quad[0]), std::sqrt(quad[1]), std::sqrt(quad[2]), std::sqrt(quad[3])};
}

// The firsts of the four, the seconds, and so on.
inline std::array<Quad, 4> transposed(Quad a, Quad b, Quad c, Quad d) {
  const Quad ab_low = __builtin_shufflevector(a, b, 0, 4, 1, 5);
  const Quad ab_high = __builtin_shufflevector(a, b, 2, 6, 3, 7);
  const Quad cd_low = __builtin_shufflevector(c, d, 0, 4, 1, 5);
  const Quad cd_high = __builtin_shufflevector(c, d, 2, 6, 3, 7);
  return {__builtin_shufflevector(ab_low, cd_low, 0, 1, 4, 5),
          __builtin_shufflevector(ab_low, cd_low, 2, 3, 6, 7),
          __builtin_shufflevector(ab_high, cd_high, 0, 1, 4, 5),
          __builtin_shufflevector(ab_high, cd_high, 2, 3, 6, 7)};
}

// The sum across each of the four.
inline Quad totals(Quad a, Quad b, Quad c, Quad d) {
  const Quad ab =
      __builtin_shufflevector(a, b, 0, 4, 1, 5) + __builtin_shufflevector(a, b, 2, 6, 3, 7);
  const Quad cd =
      __builtin_shufflevector(c, d, 0, 4, 1, 5) + __builtin_shufflevector(c, d, 2, 6, 3, 7);
  return __builtin_shufflevector(ab, cd, 0, 1, 4, 5) + __builtin_shufflevector(ab, cd, 2, 3, 6, 7);
}

inline float total(Quad quad) { return (quad[0] + quad[2]) + (quad[1] + quad[3]); }

}  // namespace wam::engine
