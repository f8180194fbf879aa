// Turns calibration's records into verdicts for operators.
#pragma once

#include "engine/calibration/health/health.h"
#include "engine/calibration/network_time/utc_tie.h"
#include "engine/calibration/records.h"

namespace wam::engine {

[[nodiscard]] NetworkHealth diagnose(const Records& records, const Sites& sites, const UtcTie& tie,
                                     const NetworkHealth& before, WallTime now);

}  // namespace wam::engine
