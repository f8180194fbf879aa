// How low the ground may be around each station, as far as the network description shows.
#pragma once

#include <vector>

#include "geo/network.h"

namespace wam::engine {

// In the order of `network.stations`, as heights above the ellipsoid.
[[nodiscard]] std::vector<float> lowest_ground_m(const Network& network);

}  // namespace wam::engine
