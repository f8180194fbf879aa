// For tests: level land at sea level around latitude and longitude 0, with one ridge.
#pragma once

#include "geo/terrain.h"

namespace wam {

// The ridge is 1,000 m high, and runs north and south from 0.30 to 0.31 degrees east.
inline Terrain ridge_terrain() {
  Terrain terrain{1, -1, 0.005, 0.005, 400, std::vector<std::int16_t>(160'000)};
  for (std::size_t row = 0; row < 400; ++row) {
    terrain.heights_m[row * 400 + 260] = terrain.heights_m[row * 400 + 261] = 1000;
  }
  return terrain;
}

}  // namespace wam
