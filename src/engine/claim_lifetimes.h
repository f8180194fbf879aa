// How long what a Mode S transponder has said is reported, unless it says it again.
#pragma once

#include "geo/time.h"

namespace wam::engine {

// Radars ask for the squawk every few seconds, and ADS-B sends the callsign every 5 or 10 s.
constexpr Duration kIdentityLasts = 60s;
// A turn of the slowest radar, and the wait until a flag is wanted again.
constexpr Duration kFlagLasts = 15s;

}  // namespace wam::engine
