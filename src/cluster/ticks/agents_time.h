// What the stations' agents take the time to be: the median of them all, whichever gateways they
// use. An agent on a late link tries several, and still has one vote.
#pragma once

#include <optional>
#include <vector>

#include "cluster/peers/view.h"

namespace wam::cluster {

// One gateway's readings, made few enough for a heartbeat.
[[nodiscard]] AgentClocks summary_of(std::vector<AgentClock> clocks);

// None if no node within reach hears an agent. `quantile` is under 1.
[[nodiscard]] std::optional<WallTime> agents_time(const View& view, double quantile = 0.5);

}  // namespace wam::cluster
