// A hill hides only the low paths, and hides beacons as well as aircraft. Such reflectors are too
// many to weigh them all, so this draws the arc that best parts each site's late paths from the
// rest.
#pragma once

#include <vector>

#include "engine/calibration/fit/adjustment.h"

namespace wam::engine {

// Those that were once proved, and others that are drawn from the residuals: as they are, and as
// they would be without the story's gross faults, to which they are then rivals. `covariance` is of
// the unknowns.
[[nodiscard]] std::vector<Fault> likely_reflectors(const Adjustment& adjustment,
                                                   const Eigen::MatrixXd& covariance);

}  // namespace wam::engine
