// The part of `wam status` that gives the load.
#pragma once

#include <string>

#include "admin/health.h"

namespace wam::admin {

// Whole lines. None until a node has measured itself.
[[nodiscard]] std::string load_text(const Health& health);

}  // namespace wam::admin
