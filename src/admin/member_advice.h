// What an operator should know of a cluster that has grown.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "recording/settings.h"

namespace wam::admin {

// A sentence for each point.
[[nodiscard]] std::vector<std::string> advice_on_members(
    std::span<const recording::Member> members);

}  // namespace wam::admin
