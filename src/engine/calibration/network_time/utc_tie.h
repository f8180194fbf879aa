// Ties network time to UTC. Beacons give only relative time, so this rests on many clocks that are
// each a little wrong, and no minority of them can move it.
//
// The agents' wall clocks say how late UTC can be: no later than the quickest of the recent
// hand-overs, nor than most stations remember from before a backlog. The stations' own stamps only
// take the hand-over's delay out of that, where most of them agree and lie close to it. In an
// island they need not lie close, if those of most of the network do.
//
// Stamps that have always been slow look the same as links that have always been late. The likelier
// is followed, and each station's clock is told how far off the other is, or that it is unchecked.
#pragma once

#include <optional>
#include <span>

#include "engine/calibration/network_time/islands.h"

namespace wam::engine {

struct UtcTie {
  Duration utc_less_network{};
  std::optional<WallTime> first_estimate_at;
  WallTime estimated_at;
  std::optional<WallTime> all_stamped_at;  // When every island last had stamps that agree.
  bool in_doubt = false;  // The largest island is, by too much for an airliner's position.

  // Follows the largest island, and moves any that has stepped, or strayed from it.
  void update(Records& records, std::span<const Island> islands, WallTime tick_time);

  [[nodiscard]] NetworkTime to_network(WallTime time) const {
    return NetworkTime{time.ns} - utc_less_network;
  }
  [[nodiscard]] WallTime to_utc(NetworkTime time) const {
    return WallTime{time.ns} + utc_less_network;
  }
  [[nodiscard]] bool is_settled(WallTime tick_time) const;
  [[nodiscard]] bool is_tied(WallTime tick_time) const {
    return first_estimate_at && tick_time - estimated_at < 5s;
  }
};

}  // namespace wam::engine
