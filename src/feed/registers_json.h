// A report's Mode S registers as members of its JSON. docs/consumers.md lists the fields.
#pragma once

#include <string>

#include "engine/report.h"

namespace wam::feed {

// Each has a comma before it.
[[nodiscard]] std::string registers_json(const engine::Registers& registers);

}  // namespace wam::feed
