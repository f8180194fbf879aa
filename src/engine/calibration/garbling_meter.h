// Chooses the stations whose ungrouped Mode A/C receptions are worth searching.
//
// A lane sees only its own codes, so it cannot tell where garbling hides aircraft. But a reply that
// several others overlap reads as 7777, and every node is given those receptions. Their rate is
// highest at the stations around a crowd. journal/choosing-leftovers.md gives the trials.
#pragma once

#include <cstdint>
#include <memory>
#include <tuple>
#include <vector>

#include "engine/calibration/sites.h"
#include "engine/tick.h"

namespace wam::engine {

// A plain value that serial.h can encode.
class GarblingMeter {
 public:
  // Forgets all. Call it first, and after each edit of the network.
  void restart(const Sites& sites);

  // `reception` reads 7777.
  void hear(const Reception& reception, const Sites& sites);

  // Call several times a second. The last two are the tick's.
  void choose(Duration since_last, std::size_t stations_heard, Shedding shedding, int put_off_pct);

  // By StationIndex: whether the lanes hand over all of its leftovers.
  [[nodiscard]] const std::shared_ptr<const std::vector<std::uint8_t>>& pooled() const {
    return pooled_;
  }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.counts_, self.counted_s_, self.station_s_, self.pooled_);
  }

 private:
  std::vector<float> counts_;  // By StationIndex. These three fade alike.
  float counted_s_ = 0;
  float station_s_ = 0;  // That time, once for each station that was heard in it.
  std::shared_ptr<const std::vector<std::uint8_t>> pooled_ =
      std::make_shared<const std::vector<std::uint8_t>>();
};

}  // namespace wam::engine
