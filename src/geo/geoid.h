// Mean sea level by EGM96, from the 15' grid in Debian's package proj-data.
#pragma once

#include "geo/network.h"

namespace wam {

// Above the ellipsoid. The grid is sought in $PROJ_DATA, or else /usr/share/proj, at the first
// call. Throws Error if it is not there.
[[nodiscard]] double sea_level_at(const Geodetic& place);

}  // namespace wam
