// What the stations' agents say, as `wam status` prints it.
#pragma once

#include <boost/json/array.hpp>
#include <span>
#include <string>

#include "protocol/agent_condition.h"

namespace wam::admin {

[[nodiscard]] std::string agents_text(std::span<const cluster::AgentStatus> agents);
[[nodiscard]] boost::json::array agents_json(std::span<const cluster::AgentStatus> agents);

}  // namespace wam::admin
