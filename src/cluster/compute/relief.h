// With two nodes left each computes everything, so no unit can move. But stations can, and their
// uploads cost about as much as the engine. See journal/faster-survivor.md.
#pragma once

#include "cluster/compute/cost_meter.h"
#include "cluster/peers/view.h"

namespace wam::cluster {

class Relief {
 public:
  void review(const View& view, const CostMeter& meter, SteadyTime now);
  // The share of its stations that this node would have use the other.
  [[nodiscard]] int share_pct() const { return share_pct_; }

 private:
  int share_pct_ = 0;
  SteadyTime holds_until_;
};

}  // namespace wam::cluster
