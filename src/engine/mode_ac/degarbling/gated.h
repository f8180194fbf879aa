// A free reception, as the search for one aircraft sees it.
#pragma once

#include <cstdint>
#include <vector>

#include "radio/mode_ac.h"

namespace wam::engine {

struct Gated {
  double sent_m = 0;        // Light's way from the gate's middle to the send time that it implies.
  std::uint32_t place = 0;  // Among the free receptions.
  Code code = 0;
  std::uint8_t view = 0;
  mutable std::int8_t overlaps = -1;  // Other free receptions. Counted when first asked for.
};

// Those with one send time keep their order.
void sort_by_send_time(std::vector<Gated>& all);

}  // namespace wam::engine
