// How far apart the receptions of one Mode A/C reply can be.
#pragma once

#include "geo/time.h"

namespace wam::engine {

// Two tables may calibrate one reception a little differently.
constexpr Duration kSameReception = 200ns;

// The radio horizon between an airliner and a hill.
constexpr double kFarthestHearingM = 550'000;
constexpr Duration kLongestFlight = 1850us;

}  // namespace wam::engine
