// Checks the surveys of stations and beacons against what traffic has shown.
#pragma once

#include <memory>
#include <vector>

#include "engine/calibration/records.h"

namespace wam::engine {

// Returns the stations whose `errors.shift_m` has changed.
[[nodiscard]] std::vector<StationIndex> check_station_surveys(Records& records);

// Whether the path has had a measurement within the age that a calibration may have.
[[nodiscard]] bool is_fresh(const Path& path, WallTime now);

// The station's clock by this path and the surveys alone, but for a constant of the beacon's.
[[nodiscard]] double reading_ns(const BeaconRecord& beacon, const Path& path, StationTime at);

// How much longer a flight takes when its sender is shifted. `said_m` leads from the sender's
// survey to the far end.
[[nodiscard]] double lengthening_ns(const Eigen::Vector3d& said_m, const Eigen::Vector3d& shift_m);

// Names the beacon, and puts the shift's whole effect on its paths. What its hearers had learned
// while they followed it is forgotten.
void blame_beacon(BeaconRecord& beacon, const Eigen::Vector3d& shift_m, Records& records);

// Sets each beacon's `shift_m`, which only names it: the stations' biases have taken up its error.
void check_beacon_surveys(Records& records, const Sites& surveyed, WallTime now);

// With each misplaced station moved to where it seems to be.
[[nodiscard]] std::shared_ptr<const Sites> corrected_sites(const Sites& surveyed,
                                                           const Records& records);

}  // namespace wam::engine
