// What consumers got in a stretch of a run.
#pragma once

#include "world.h"

namespace wam::simulation {

struct Service {
  int reports = 0;
  Duration longest_silence{};
  Duration oldest{};
};

[[nodiscard]] Service service_between(const World& world, Duration from, Duration to);

// What to make of a tick that is empty, and so overdue that no report could be kept.
enum class Emptied : std::uint8_t { kIsSilence, kCounts };

// Between two that are not shed whole. The tiny world has few reports, so this is the surer sign.
[[nodiscard]] Duration longest_wait_for_a_tick(const World& world, Duration from, Duration to,
                                               Emptied emptied = Emptied::kIsSilence);

// The tiny world has few reports, so this gives the oldest that any tick could have had, by its cut
// and its wait. It kills the first node, to read its disk.
[[nodiscard]] Duration oldest_possible_since(World& world, Duration from);

}  // namespace wam::simulation
