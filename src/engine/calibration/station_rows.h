// What a Mode A/C lane needs of a station for every reception, packed so that a whole network's
// stays in the processor's cache.
#pragma once

#include <cstdint>

#include "geo/network.h"
#include "geo/time.h"

namespace wam::engine {

// A stretch of one station's Mode A/C stamps that are all sure to be calibrated, and their network
// time to a nanosecond or two.
struct alignas(32) ClockRow {
  StationTime first;
  NetworkTime network_at_first;
  std::uint32_t length_ns = 0;
  float rate = 0;
  StationId id = 0;
  std::uint16_t station = 0;  // Its StationIndex.
  std::int16_t late_ns = 0;   // Than its Mode S stamps.
};

struct alignas(32) PlaceRow {
  float x_m = 0;  // ECEF.
  float y_m = 0;
  float z_m = 0;
  std::uint32_t station = 0;  // Its StationIndex.
  float spacing_m = 0;
  std::uint32_t island = 0;
  std::uint32_t shared_site = 0;
};

}  // namespace wam::engine
