// Sends this node's lane results to the publishers, and keeps them for one that has to ask.
#pragma once

#include <map>
#include <vector>

#include "cluster/compute/run.h"
#include "cluster/peers/mesh.h"

namespace wam::cluster {

class ResultOutbox {
 public:
  explicit ResultOutbox(Mesh& mesh) : mesh_(mesh) {}

  void send(const Run::Yield& yield);
  void on_fetch(NodeId publisher, const FetchResults& fetch);

  void forget_before(TickNumber tick) { kept_.erase(kept_.begin(), kept_.lower_bound(tick)); }
  // Whether all these lanes' results for the tick are kept.
  [[nodiscard]] bool has(TickNumber tick, const LaneSet& lanes) const;

 private:
  Mesh& mesh_;
  std::map<TickNumber, std::vector<LaneResult>> kept_;
};

}  // namespace wam::cluster
