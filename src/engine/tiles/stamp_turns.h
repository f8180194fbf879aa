// Chooses the plots that a tile tests its stations' stamps with. A busy station is in hundreds a
// second, and the same test again so soon adds no weight. A plain value that serial.h can encode.
#pragma once

#include <cstdint>
#include <vector>

#include "engine/mode_ac/mode_ac_output.h"

namespace wam::engine {

class StampTurns {
 public:
  // Call it in each tick, before take().
  void begin_tick(WallTime now, std::size_t station_count);

  // True for the first few plots of each period, and then for a station's first.
  [[nodiscard]] bool take(const Plot& plot);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.period_, self.taken_, self.tested_);
  }

 private:
  std::int64_t period_ = 0;
  std::uint32_t taken_ = 0;            // In this period.
  std::vector<std::uint64_t> tested_;  // Likewise. A bit for each StationIndex.
};

}  // namespace wam::engine
