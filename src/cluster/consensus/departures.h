// Removes a leaving node once nothing rests on its disk. The cuts say what does: each names its
// electors, and names a leaver among a block's holders only if the others' copies were too few.
#pragma once

#include <map>
#include <optional>

#include "cluster/consensus/chain.h"
#include "cluster/peers/view.h"

namespace wam::cluster {

class Departures {
 public:
  Departures(const View& view, const Chain& chain) : view_(view), chain_(chain) {}

  void poll();
  // The settings without one leaver, if `next`, which follows the top, may remove any.
  [[nodiscard]] std::optional<recording::Settings> removal_in(const recording::Cut& next) const;

 private:
  [[nodiscard]] bool is_drained(NodeId leaver) const;

  const View& view_;
  const Chain& chain_;
  Position followed_;
  std::map<NodeId, TickNumber> needed_through_;  // Of leavers without a vote.
};

}  // namespace wam::cluster
