// A part of a network, and traffic over it, that stand for the whole in a trial.
#pragma once

#include <cstddef>
#include <string>

#include "geo/network.h"

namespace wam::sizing {

// The `count` enabled stations nearest to the middle, with the beacons and airports among them.
// Throws Error if none is enabled.
[[nodiscard]] Network middle_of(const Network& network, std::size_t count);

struct Traffic {
  int aircraft = 0;
  std::string scenario;  // As TOML.
};

// A rate alone does not say how many aircraft make it. The more each station hears, the more of
// that is taken to come from more hearers and more radars, as it does in real networks.
[[nodiscard]] Traffic traffic_for(const Network& network, double receptions_per_s);

}  // namespace wam::sizing
