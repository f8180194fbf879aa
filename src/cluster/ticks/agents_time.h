// What the stations' agents take the time to be: the median of them all, whichever gateways they
// use.
#pragma once

#include <optional>
#include <vector>

#include "cluster/peers/view.h"

namespace wam::cluster {

// One gateway's readings, made few enough for a heartbeat.
[[nodiscard]] AgentClocks summary_of(std::vector<WallTime> readings);

// None if no node within reach hears an agent.
[[nodiscard]] std::optional<WallTime> agents_time(const View& view);

}  // namespace wam::cluster
