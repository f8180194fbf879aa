// Weighs each fault that calibration has not ruled out again, by the residuals of one fix.
#pragma once

#include "engine/estimation/linear_fix.h"
#include "engine/estimation/stories.h"

namespace wam::engine {

// Adds a story for each size of each.
void weigh_faults(Exposure& exposure, const LinearFix& fix, Stories& stories);

}  // namespace wam::engine
