// Checks the surveys of stations and beacons against what traffic has shown.
#pragma once

#include <memory>
#include <vector>

#include "engine/calibration/records.h"

namespace wam::engine {

// Returns the stations whose `errors.shift_m` has changed.
[[nodiscard]] std::vector<StationIndex> check_station_surveys(Records& records);

// Sets each beacon's `shift_m`, which only names it: the stations' biases have taken up its error.
void check_beacon_surveys(Records& records, const Sites& surveyed, WallTime now);

// With each misplaced station moved to where it seems to be.
[[nodiscard]] std::shared_ptr<const Sites> corrected_sites(const Sites& surveyed,
                                                           const Records& records);

}  // namespace wam::engine
