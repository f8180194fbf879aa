// What each role may ask of a node.
#pragma once

#include <optional>
#include <string>

#include "protocol/operator_protocol.h"

namespace wam::cluster {

// Why `role` may not make this request, under these settings. Empty if it may.
[[nodiscard]] std::optional<std::string> denial_of(const OperatorRequest& request,
                                                   Identity::Role role,
                                                   const recording::Settings& current);

}  // namespace wam::cluster
