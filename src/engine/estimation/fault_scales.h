// Weighs what may be wrong with a fix's measurements by its own residuals, and adds a story for
// each size of each fault.
#pragma once

#include <span>

#include "engine/calibration/fit/latenesses.h"
#include "engine/estimation/linear_fix.h"
#include "engine/estimation/stories.h"

namespace wam::engine {

// One whose mean plus two deviations moves the fix by less than `harmless_m` has no chance.
void weigh_faults(const Latenesses& all, const LinearFix& fix, double harmless_m, Stories& stories);
void weigh_faults(std::span<const FeltFaults::Local> all, const LinearFix& fix, double harmless_m,
                  Stories& stories);

// One measurement, which may have an echo or a fault that has only just begun.
struct GlitchTest {
  Fault fault;
  double pull;
  double visible;   // The information that the residuals hold about its error.
  double evidence;  // For the residuals with no glitch at all, against the solver's own account.
  Eigen::Vector3d gain;
};
void weigh_glitches(std::span<const GlitchTest> all, Stories& stories);

}  // namespace wam::engine
