// How much history may go, and whether what must stay fits on the disk.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "recording/recording.h"

namespace wam::cluster {

struct Sharing {
  std::size_t nodes = 3;
  double fullest_share = 1;  // Of all blocks, the most that one node stores once another is lost.
};

// The free disk that each node needs, with room to spare, in a cluster that hears
// `receptions_per_s`.
[[nodiscard]] double disk_bytes_needed(const recording::Retention& retention,
                                       double receptions_per_s, const Sharing& sharing);

// The longest retention, of receptions and reports alike, for which `disk_bytes` are enough.
[[nodiscard]] Duration retention_that_fits(std::uint64_t disk_bytes, double receptions_per_s,
                                           const Sharing& sharing);

namespace upkeep {

// No floor is honoured beyond these, whatever the clocks or a cut say. They count ticks, of the
// usual `tick_length`.
[[nodiscard]] recording::Floors highest_floors(const recording::Retention& retention,
                                               engine::TickNumber now, Duration tick_length);

// The highest floors that keep all that is inside its retention time at tick `now`, and a
// checkpoint from which to replay it. Reads the disk.
[[nodiscard]] recording::Floors expired_floors(const recording::Recording& recording,
                                               const recording::Retention& retention,
                                               const engine::Tick& now, Duration tick_length);

// How long until the disk is full, at the rate of the last day before tick `packed_through`. None
// if the retention fits, or it is too early to say.
[[nodiscard]] std::optional<Duration> disk_lasts(const recording::Recording& recording,
                                                 const recording::Retention& retention,
                                                 engine::TickNumber packed_through,
                                                 Duration tick_length);

}  // namespace upkeep
}  // namespace wam::cluster
