// Two doubles side by side. Every 64-bit processor has registers of that width, and each half is
// rounded as a lone double would be, so the bits are the same everywhere.
#pragma once

#include <Eigen/Core>
#include <cmath>
#include <cstring>

#include "engine/solving/quad.h"

namespace wam::engine {

using Pair = double __attribute__((vector_size(2 * sizeof(double))));

inline Pair roots(Pair pair) { return Pair{std::sqrt(pair[0]), std::sqrt(pair[1])}; }

// Two vectors side by side.
struct VectorPair {
  Pair x;
  Pair y;
  Pair z;

  static VectorPair of(const Eigen::Vector3d& a, const Eigen::Vector3d& b) {
    return {Pair{a.x(), b.x()}, Pair{a.y(), b.y()}, Pair{a.z(), b.z()}};
  }

  template <class Vector>
  [[nodiscard]] Pair dot(const Vector& other) const {
    return x * other[0] + (y * other[1] + z * other[2]);
  }
  [[nodiscard]] Pair norm() const { return roots(x * x + (y * y + z * z)); }
};

// Four floats of a list, from `first` on.
template <class Floats>
Quad quad_at(const Floats& floats, std::size_t first) {
  Quad quad;
  std::memcpy(&quad, &floats[first], sizeof quad);
  return quad;
}

template <class Floats>
void store(Quad quad, Floats& floats, std::size_t first) {
  std::memcpy(&floats[first], &quad, sizeof quad);
}

}  // namespace wam::engine
