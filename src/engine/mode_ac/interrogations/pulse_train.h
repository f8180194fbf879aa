// Follows one radar from pulse to pulse through a crowd, with no knowledge of any aircraft.
//
// An aircraft answers several pulses in a row, so each station hears it again after just the gap
// between them. That gap is the same for all in the beam, and is the lag on which most pairs of
// receptions agree, as in a defruiter. Each gap is measured afresh, so any stagger will do.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "engine/mode_ac/degarbling/pool.h"

namespace wam::engine {

// The replies to one pulse reach a crowd's stations within this of their mean time.
constexpr Duration kBurstReach = 350us;
// Radars pulse 50 to 450 times a second.
constexpr Duration kShortestPulseGap = 1500us;
constexpr Duration kLongestPulseGap = 21ms;

// The receptions of the replies to one pulse. A plain value that serial.h can encode.
struct Volley {
  static constexpr std::size_t kFewestOfStrong = 8;  // Repeats. One aircraft may give fewer.

  NetworkTime heard;  // About their mean time.
  // Between the last few pulses, the newest last. Empty for the first.
  boost::container::static_vector<Duration, 8> gaps;
  std::uint8_t unheard = 0;  // So many pulses, up to this one, are only supposed.
  // The times of those that repeat a reception of the pulse before, rising. Only these are surely
  // not of another radar.
  std::vector<NetworkTime> repeats;
};

[[nodiscard]] bool is_same_gap(Duration gap, Duration other);

[[nodiscard]] std::span<const Pool::Entry> entries_around(NetworkTime heard, StationIndex station,
                                                          const Pool& pool);

// The next that `stations` heard, if there is one before `until`. The busiest come first.
[[nodiscard]] std::optional<Volley> next_volley(const Volley& last, NetworkTime until,
                                                std::span<const StationIndex> stations,
                                                const Pool& pool);

}  // namespace wam::engine
