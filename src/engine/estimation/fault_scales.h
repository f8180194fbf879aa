// Weighs each fault that calibration has not ruled out again, by the residuals of one fix.
#pragma once

#include "engine/estimation/linear_fix.h"
#include "engine/estimation/stories.h"

namespace wam::engine {

// Adds them to `stories`, and the likely ones to `lasting_m2`, whose rows are those of FixError.
void weigh_faults(Exposure& exposure, const LinearFix& fix, Stories& stories,
                  Eigen::Matrix4d& lasting_m2);

}  // namespace wam::engine
