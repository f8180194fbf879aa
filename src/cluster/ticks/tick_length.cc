#include "cluster/ticks/tick_length.h"

#include <algorithm>

namespace wam::cluster {

Duration length_after(const engine::Tick& tick, Duration usual) {
  if (tick.put_off_pct < 30) {
    return usual;
  }
  return std::max(engine::kTickLength * (tick.put_off_pct < 60 ? 2 : 4), usual);
}

}  // namespace wam::cluster
