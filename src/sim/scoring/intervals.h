// Cuts one aircraft's flight into the intervals in which a report is due.
#pragma once

#include <span>
#include <vector>

#include "sim/scoring/airspace.h"

namespace wam::sim {

struct Span {
  WallTime from;
  WallTime to;  // Not included.

  [[nodiscard]] bool holds(WallTime time) const { return from <= time && time < to; }
};

// A report of the aircraft.
struct Sighting {
  WallTime time;
  bool good = false;  // In time, and close enough.
};

struct Interval {
  WallTime start;
  Zone zone;
  int most_heard = 0;  // By usable stations, for any one reply.
  int reports = 0;
  bool delivered = false;
};

// Which is taken of the grids that miss equally few. Where replies are sparse, some of those put
// into one slot the reports of two.
enum class Ties : bool { kToFirst, kToFewestRepeats };

// The whole 1 s and 5 s slots within `scored` that four usable stations heard a reply in. Each of
// the two grids has the phase that misses least. A 1 s slot must be terminal throughout; a 5 s slot
// counts the replies sent en route. `zones` has one for each sample, and `sightings` is by time.
[[nodiscard]] std::vector<Interval> due_intervals(const TrueFlight& flight,
                                                  std::span<const Zone> zones,
                                                  std::span<const Sighting> sightings, Span scored,
                                                  Ties ties = Ties::kToFirst);

}  // namespace wam::sim
