// Long durations as people write them: 90s, 45m, 12h, 30d.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "geo/time.h"

namespace wam {

constexpr std::string_view kDurationRule = "use a whole number and s, m, h or d, as in 30d";

// Empty unless it is from one second to 100 years.
[[nodiscard]] std::optional<Duration> parse_duration(std::string_view text);

// In the largest unit that gives its whole seconds exactly.
[[nodiscard]] std::string duration_text(Duration duration);

// Rounded down to the largest unit that leaves at least three of them.
[[nodiscard]] Duration round_duration(Duration duration);

}  // namespace wam
