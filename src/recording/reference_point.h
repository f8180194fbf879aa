// The point that a cluster's plane coordinates are counted from. Displays are set up for it, so all
// feeds and every replay must have the same one, and an edit of the network must not move it.
#pragma once

#include <optional>
#include <vector>

#include "recording/settings.h"

namespace wam::recording {

// To the nearest whole degree. None if there is no station.
[[nodiscard]] std::optional<Geodetic> centre_of(const std::vector<Station>& stations);

// The centre of the first stations that the cluster had.
[[nodiscard]] inline std::optional<Geodetic> reference_point(const Settings& settings) {
  return settings.reference_point ? settings.reference_point : centre_of(settings.network.stations);
}

}  // namespace wam::recording
