// Track-to-track association: whether a track follows an aircraft that is known already, as another
// track, a Mode S aircraft, placed or not, or a beacon. Place, velocity and codes each add to the
// logarithm of the odds that the two are one.
#pragma once

#include <cstdint>

#include "engine/mode_ac/tracking/track_table.h"

namespace wam::engine {

enum class Identity : std::uint8_t {
  kOwn,       // No other target is its aircraft.
  kDoubtful,  // One may be, or it may be a phantom of its neighbours.
  kOther,     // One is. If that is a track, the two have been merged.
};

// As of the last reply of the track in `row`, which is `sure` if it could be reported. Brings the
// track's correlation up to date.
[[nodiscard]] Identity correlate(std::uint32_t row, bool sure, TrackTable& table,
                                 const Context& context);

}  // namespace wam::engine
