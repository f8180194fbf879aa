#include "cluster/ticks/tick_length.h"

#include <algorithm>

namespace wam::cluster {

// Disabled stations count too, so that maintenance changes nothing.
Duration usual_tick_length(const Network& network) {
  return engine::kTickLength * (network.stations.size() > kMostStationsOfASmallNetwork ? 2 : 1);
}

Duration length_after(const engine::Tick& tick, Duration usual) {
  if (tick.put_off_pct < 30) {
    return usual;
  }
  return std::max(engine::kTickLength * (tick.put_off_pct < 60 ? 2 : 4), usual);
}

}  // namespace wam::cluster
