// For tests of later stages: a context in which every clock keeps UTC and every link is prompt.
#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "engine/calibration/context.h"
#include "engine/tiles/tiling.h"

namespace wam::engine {

struct IdealConditions {
  double noise_ns = 20;
  Duration link_delay = 50ms;
};

// Each clock has measured a beacon every 400 ms, so receptions of the last 3 s are calibrated.
[[nodiscard]] inline std::vector<StationClock> ideal_clocks(const Sites& sites, WallTime now,
                                                            double noise_ns) {
  StationClock clock{.station_at = {now.ns},
                     .network_at = {now.ns},
                     .noise_ns2 = static_cast<float>(noise_ns * noise_ns),
                     .refusal = std::nullopt};
  for (StationTime& measured : clock.measured) {
    measured = clock.station_at - 400ms * ++clock.measured_count;
  }
  return {sites.size(), clock};
}

// Change the parts to make a station stale or an island, and then make a Context of them.
[[nodiscard]] inline Context::Parts ideal_parts(const std::shared_ptr<const Sites>& sites,
                                                const Tick& tick,
                                                const IdealConditions& conditions = {}) {
  return {.tick = tick,
          .prompt_delay = conditions.link_delay,
          .clocks = std::make_shared<const ClockTable>(
              sites, ideal_clocks(*sites, tick.time, conditions.noise_ns)),
          .heights = std::make_shared<const HeightMap>(),
          .health = std::make_shared<const NetworkHealth>(),
          .tiling = std::make_shared<const Tiling>(sites->network())};
}

}  // namespace wam::engine
