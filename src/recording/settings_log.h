// Keeps the log of changes that the settings carry with them.
#pragma once

#include <string>
#include <vector>

#include "recording/settings.h"

namespace wam::recording {

// What differs, in phrases for an operator.
[[nodiscard]] std::vector<std::string> differences(const Settings& before, const Settings& after);

// Gives `after` the log of `before`, and one entry more if they differ. The oldest entries make
// way.
void log_change(const Settings& before, Settings& after, WallTime time, const std::string& author);

// The changes that may undo an edit, if nothing shows which revision `wanted` was made from.
[[nodiscard]] std::vector<std::string> reversals(const Settings& settings, const Network& wanted);

}  // namespace wam::recording
