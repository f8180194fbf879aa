// A position is for the instant that its report names. Where calibration cannot tell which instant
// that was (utc_tie.h), the aircraft may be anywhere along its way.
#pragma once

#include "engine/calibration/context.h"
#include "engine/report.h"

namespace wam::engine {

// The errors of `report`, widened by the way flown in `doubt`.
[[nodiscard]] Accuracy accuracy_if_misdated(Duration doubt, const Report& report);

// Gives `report` those errors. False, with no change, if the doubt could put it over 150 m off.
[[nodiscard]] bool allow_for_dating(Duration doubt, Report& report);

// By the doubt of the report's stations. It also says whether their time is unchecked.
[[nodiscard]] bool allow_for_dating(const Context& context, Report& report);

}  // namespace wam::engine
