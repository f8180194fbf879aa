// The gate on risk: how far the errors that calibration has not ruled out may have moved one fix.
//
// Each fault is weighed again by the fix's own residuals, and projected through the fix's gain. The
// chances that it is then off by over 150 m are summed, as in ARAIM (Blanch and others, 2015), but
// with odds that follow the evidence. docs/tracking.md gives the rules.
#pragma once

#include <span>

#include "engine/calibration/context.h"
#include "engine/calibration/fit/doubts.h"
#include "engine/solving/solver.h"

namespace wam::engine {

// That a station's Mode A/C stamps are off by one size, before any test.
constexpr double kModeAcOffsetChance = 0.03;

// `fix` was solved from `timings`, which are of `stations`. `exposure` has a row for each. A Mode
// A/C track weighs each reception by itself, so only a Mode S fix is also tested for a glitch in
// one.
[[nodiscard]] Risk risk_of(const Fix& fix, std::span<const Timing> timings,
                           std::span<const StationId> stations, bool mode_ac, Exposure& exposure);

// With what calibration doubts at present. Valid until this thread's next call.
[[nodiscard]] Exposure& exposure_of(const Fix& fix, std::span<const StationId> stations,
                                    SignalKind kind, const Context& context);

}  // namespace wam::engine
