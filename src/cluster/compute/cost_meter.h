// What each unit costs and how slow each node is, from the work that comes with the results.
#pragma once

#include <map>
#include <span>

#include "cluster/compute/ballots.h"
#include "cluster/compute/placement.h"

namespace wam::cluster {

class CostMeter {
 public:
  // A node, and the units whose results it can be expected to send.
  struct Expected {
    NodeId node = 0;
    UnitSet units;
    Duration round_trip{};
  };

  // The results of one tick by unit, and the units that each node should have sent.
  void add(std::span<const Ballots::Taken> of_tick, WallTime time,
           std::span<const Expected> expected);

  [[nodiscard]] bool has_measured() const;
  [[nodiscard]] const Costs& costs() const { return costs_; }
  // The time that the node takes, over the mean of its own and its partners' for the same units.
  // Results that come too late bring no times, so it also rises while many are late, or keep a
  // tick waiting.
  [[nodiscard]] double slowness_of(NodeId node) const;
  [[nodiscard]] double time_taken_by(NodeId node) const;  // The same by the times alone.

 private:
  struct Compared {
    double own_us = 0;
    double mean_us = 0;
    double handicap = 1;
  };

  Costs costs_{};
  std::map<NodeId, Compared> compared_;
  std::size_t ticks_ = 0;
  WallTime last_tick_;
};

}  // namespace wam::cluster
