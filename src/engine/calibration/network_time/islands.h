// An island's time is a free choice: beacons tie its clocks only to each other. This makes the
// choice, so that network time is smooth and runs at the rate of the median clock.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "engine/calibration/records.h"

namespace wam::engine {

// A tie must still be under 2 s old when the next adjustment replaces this one. That is within
// 125 ms only because a tie over 1 s old splits the network into parts, and Timekeeper then asks
// for an update at every listening.
constexpr Duration kOldestTie = kMaxCalibrationAge - 125ms;

struct Island {
  std::vector<StationIndex> stations;
  std::vector<std::size_t> beacons;

  void take_in(const Island& other);
};

// Sorts them largest first, and tells each station the place of its own.
void number_islands(std::vector<Island>& islands, Records& records);

// Moves an island's time, all clocks alike: by `ns` at `now`, and by `rate` from there on.
void shift(Records& records, const Island& island, NetworkTime now, double ns, double rate);

// Shifts a newly adjusted island so that most of its clocks stay where `previous` had them.
void keep_smooth(Records& records, const Island& island,
                 std::span<const std::optional<AdjustedClock>> previous, NetworkTime now);

// Turns the islands' rates towards that of the median clock. `islands` are largest first.
void steer(Records& records, std::span<const Island> islands, NetworkTime now);

}  // namespace wam::engine
