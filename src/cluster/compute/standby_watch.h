// Decides when this node must run the units for which it stands by. A false alarm costs only
// processor time, since the standby is then a third copy.
#pragma once

#include <map>
#include <vector>

#include "cluster/compute/ballots.h"
#include "cluster/compute/duty.h"

namespace wam::cluster {

class StandbyWatch {
 public:
  explicit StandbyWatch(const View& view) : view_(view) {}

  // The units that this node must run, if it has them. Call it once a tick.
  [[nodiscard]] UnitSet review(Duration reports_stalled_for, bool overloaded);

 private:
  void weigh_complaints(bool stalled, bool overloaded);

  const View& view_;
  SteadyTime reviewed_;
  std::map<NodeId, SteadyTime> doubted_until_;     // Some node has not heard these.
  std::map<NodeId, SteadyTime> in_the_way_until_;  // They were late while reports stood still.
  NodeId slow_ = 0;
  SteadyTime slow_since_;
  SteadyTime slow_until_;
};

// The nodes whose results are late at this one, or do not come.
[[nodiscard]] std::vector<NodeId> late_nodes(const View& view, const Planner& planner,
                                             const Ballots& ballots);

}  // namespace wam::cluster
