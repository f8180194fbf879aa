// Ties network time to UTC. Beacons give only relative time, so this rests on many clocks that are
// each a little wrong, and no one of them can move it.
//
// Where the stations' own stamps agree with each other and with their agents, their median is UTC.
// Otherwise the agents' wall times are used: each is late by its hand-over, so the earliest count.
#pragma once

#include <optional>
#include <span>

#include "engine/calibration/network_time/islands.h"

namespace wam::engine {

struct UtcTie {
  Duration utc_less_network{};
  std::optional<WallTime> first_estimate_at;
  WallTime estimated_at;

  // Follows the largest island, and moves any other that has strayed from it.
  void update(Records& records, std::span<const Island> islands, WallTime tick_time);

  [[nodiscard]] NetworkTime to_network(WallTime time) const {
    return NetworkTime{time.ns} - utc_less_network;
  }
  [[nodiscard]] WallTime to_utc(NetworkTime time) const {
    return WallTime{time.ns} + utc_less_network;
  }
  [[nodiscard]] bool is_due(WallTime tick_time) const;
  [[nodiscard]] bool is_tied(WallTime tick_time) const {
    return first_estimate_at && tick_time - estimated_at < 5s;
  }
};

}  // namespace wam::engine
