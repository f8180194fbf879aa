// Reads a report back from its line of JSON, as this release or an earlier one printed it.
#pragma once

#include <string_view>

#include "engine/report.h"

namespace wam::feed {

// The report prints as the same line. Its accuracy may differ from the original's by 3 cm. Throws
// Error if the line is not a report.
[[nodiscard]] engine::Report parse_report(std::string_view line);

}  // namespace wam::feed
