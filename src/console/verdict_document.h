// The verdict as JSON, for `wam status --json` and the page alike. docs/status.md describes it.
#pragma once

#include <boost/json/object.hpp>

#include "protocol/operator_protocol.h"

namespace wam::console {

[[nodiscard]] boost::json::object verdict_document(const cluster::ServiceStatus& service);
[[nodiscard]] boost::json::object interference_document(const engine::Interference& event,
                                                        const std::string& text);

}  // namespace wam::console
