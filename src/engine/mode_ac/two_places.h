// Whether two plots of one pass show two aircraft.
#pragma once

#include "engine/mode_ac/mode_ac_output.h"

namespace wam::engine {

// True only if both are firm, of one pass, and from two places. It compares their arrival times, so
// it needs neither height, and allows one station an echo.
[[nodiscard]] bool are_from_two_places(const Plot& plot, const Plot& other);

}  // namespace wam::engine
