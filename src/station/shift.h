// Moves the receptions of a file to the time at which they are played.
#pragma once

#include <utility>

#include "base/error.h"
#include "radio/reception.h"
#include "recording/wrapping.h"

namespace wam::station {

// Throws Error if a time would be out of range.
[[nodiscard]] inline std::pair<StationTime, WallTime> shifted(StationTime arrival,
                                                              WallTime delivered, Duration shift) {
  // A counter starts anywhere, and may have no room to go back. Its offset means nothing.
  const std::int64_t moved_ns = recording::plus(arrival.ns, shift.count());
  arrival.ns = moved_ns >= 0 ? moved_ns : arrival.ns;
  delivered.ns = recording::plus(delivered.ns, shift.count());
  if (std::min(arrival.ns, delivered.ns) < 0 ||
      std::max(arrival.ns, delivered.ns) >= kLatestTimeNs) {
    throw Error("a shift of {} ns puts a reception before 1970 or after 2115", shift.count());
  }
  return {arrival, delivered};
}

}  // namespace wam::station
