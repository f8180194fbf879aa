// Finds a clock of which nothing is known, by the pattern of its beacon receptions.
//
// A beacon repeats the same bits, so a reception does not say which transmission it is of. But the
// gaps between transmissions are irregular: two matches fix offset and rate, and a third then has
// to agree to a microsecond, which chance does about once in a hundred million tries. Only for a
// beacon that keeps an exact period do wall clocks have to choose among the fits.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/calibration/clocks/clock_filter.h"
#include "engine/calibration/health/hand_overs.h"
#include "radio/reception.h"

namespace wam::engine {

// One station's reception of a beacon.
struct BeaconSighting {
  StationTime arrival;
  WallTime delivered;  // Less a backlog, where that is known.
  Frame frame;
  // Counts up over all sightings as they come. Unlike `arrival`, it survives a step of the clock.
  std::uint64_t order = 0;
  HandOver hand_over;
  bool stamp_is_behind = false;  // Its clock has stepped back from UTC.
};

// A transmission whose time is known, and the first sighting of it.
struct Landmark {
  CellTime sent;
  const BeaconSighting* first = nullptr;
  std::uint8_t hearers = 0;
  bool heard_too = false;  // The station that seeks its clock is one of those.
};

constexpr std::size_t kFewestToAcquire = 3;
constexpr std::size_t kFewestOnUtc = 2;

// `sightings` are oldest first, and `landmarks` by rising time. Returns the newest sightings that
// one steady clock explains, newest first, or nothing if there are fewer than kFewestToAcquire.
// Stamps that could be UTC must agree on a periodic fit, unless `doubt_stamps`: the true
// transmission may only be held up in a backlog.
[[nodiscard]] std::vector<TimePair> acquire(std::span<const BeaconSighting> sightings,
                                            std::span<const Landmark> landmarks,
                                            bool doubt_stamps = false);

// The same from the newest two sightings, for a clock that keeps UTC and has nothing against it.
// Its stamps say which transmissions they are of, and a rate that is next to none bears that out.
[[nodiscard]] std::vector<TimePair> acquire_on_utc(std::span<const BeaconSighting> sightings,
                                                   std::span<const Landmark> landmarks);

// Whether the gaps are multiples of one period, so that the pattern fits at other places too.
// True if there are too few to tell.
[[nodiscard]] bool is_periodic(std::span<const TimePair> pairs);

}  // namespace wam::engine
