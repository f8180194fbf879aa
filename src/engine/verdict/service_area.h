// Where the network was built to place aircraft. Farther out, its geometry magnifies every doubt,
// so a sound network withholds some of the airliners that it hears.
#pragma once

#include "engine/calibration/sites.h"

namespace wam::engine {

// Within an airport's radius, within 40 km of an enabled station, or with such stations all round.
[[nodiscard]] bool is_in_service_area(const Ecef& aircraft, const Sites& sites);

}  // namespace wam::engine
