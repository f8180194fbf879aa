// Stamps show only that the GNSS time of two groups of stations has parted, and calibration calls
// the smaller one astray. This tells which group a spoofer has taken, by other evidence.
#pragma once

#include <cstdint>
#include <vector>

#include "geo/geodesy.h"

namespace wam::engine {

// The places of stations, or of aircraft by their ADS-B.
struct Sides {
  std::vector<Ecef> astray_m;
  std::vector<Ecef> sound_m;
};

enum class SpoofedSide : std::uint8_t { kThoseAstray, kTheOthers, kUnknown };

// Some station must be astray. One spoofer covers a circle with a radius of `reach_m` at most.
[[nodiscard]] SpoofedSide spoofed_side(const Sides& stations, const Sides& aircraft,
                                       double reach_m);

}  // namespace wam::engine
