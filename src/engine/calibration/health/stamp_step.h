// Finds the step in which a receiver stamps: a tick of its 12 MHz counter, or the five or six of
// one sample if it does not interpolate. Rounding to that is most of such a receiver's noise.
#pragma once

#include <cstdint>

#include "geo/time.h"

namespace wam::engine {

struct StampStep {
  StationTime last;
  std::int64_t ticks = 0;  // The greatest common divisor of the latest `gaps`.
  std::uint8_t gaps = 0;

  void note(StationTime stamp);
  // 0 until it is known, and if the stamps are finer than ticks.
  [[nodiscard]] double ns() const;
};

}  // namespace wam::engine
