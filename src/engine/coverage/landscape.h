// A network description does not say where the sea lies, what stands on each station's skyline, or
// which beacons it hears. A landscape is one guess at all of these; together they cover the doubt.
#pragma once

#include <span>
#include <vector>

#include "engine/coverage/islands.h"
#include "geo/network.h"
#include "geo/viewshed.h"

namespace wam::engine {

struct Landscape {
  struct View {
    double horizon_m = 0;
    double skyline_slope = -1;  // Nothing that lies lower than this is seen.
  };

  double sea_level_m = 0;   // Above the ellipsoid.
  std::vector<View> views;  // One for each station.
  Islands islands;
};

// Equally likely, and the same for the same network. The last has the lowest sea.
// `obstructed_share` is how many of the paths near the horizon meet hills or buildings. With a
// model of the terrain there is a viewshed for each station, and otherwise none.
[[nodiscard]] std::vector<Landscape> guess_landscapes(const Network& network,
                                                      double obstructed_share,
                                                      std::span<const Viewshed> viewsheds);

}  // namespace wam::engine
