// The load as JSON, for `wam status` and the console. docs/load.md has the fields.
#pragma once

#include <boost/json/object.hpp>
#include <span>

#include "protocol/operator_protocol.h"

namespace wam::console {

[[nodiscard]] boost::json::value load_document(const std::optional<cluster::NodeLoad>& load);
[[nodiscard]] boost::json::object load_document(const cluster::ClusterLoad& load,
                                                std::span<const cluster::MemberStatus> members);

}  // namespace wam::console
