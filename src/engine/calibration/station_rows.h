// What a Mode A/C lane needs of a station for every reception, packed so that a whole network's
// stays in the processor's cache.
#pragma once

#include <cstdint>

#include "geo/network.h"
#include "geo/time.h"

namespace wam::engine {

// A stretch of one station's Mode A/C stamps that are all sure to be calibrated, and their network
// time to a nanosecond.
struct alignas(32) ClockRow {
  static constexpr int kRateBits = 38;

  StationTime first;
  NetworkTime network_at_first;
  std::uint32_t length_ns = 0;
  std::int32_t rate = 0;
  StationId id = 0;
  std::uint16_t station = 0;  // Its StationIndex.
  std::int16_t late_ns = 0;   // Than its Mode S stamps.

  [[nodiscard]] bool covers(StationId own, StationTime heard) const {
    return own == id && static_cast<std::uint64_t>((heard - first).count()) < length_ns;
  }
  [[nodiscard]] NetworkTime to_network(StationTime heard) const {
    const Duration since = heard - first;
    return network_at_first + since + Duration{since.count() * rate >> kRateBits};
  }
};

struct PlaceRow {
  float x_m = 0;  // ECEF.
  float y_m = 0;
  float z_m = 0;
  float spacing_m = 0;
  std::uint32_t island = 0;
  std::uint32_t shared_site = 0;
};

}  // namespace wam::engine
