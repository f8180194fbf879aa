// Sends this node's results to the nodes that read them, one message to each for each step, and
// keeps them for a node that has to ask. Every copy sends its digests, and one copy the output.
#pragma once

#include <map>
#include <vector>

#include "cluster/peers/mesh.h"

namespace wam::cluster {

class ResultOutbox {
 public:
  ResultOutbox(Mesh& mesh, const SkipsHeeded& skips) : mesh_(mesh), skips_(skips) {}

  void send(TickNumber tick, const std::vector<UnitResult>& results);
  void on_fetch(NodeId asker, const FetchResults& fetch);
  [[nodiscard]] bool holds(const OddCopy& result) const;

  void forget_before(TickNumber tick) { kept_.erase(kept_.begin(), kept_.lower_bound(tick)); }
  void clear() { kept_.clear(); }

 private:
  [[nodiscard]] Readers readers_on(const Peer& peer, TickNumber tick, bool of_lanes) const;
  [[nodiscard]] UnitSet owed_to(const Peer& reader, TickNumber tick,
                                const std::vector<UnitResult>& results) const;
  void send_to(NodeId node, Results message, const UnitSet& with_output, Channel channel);

  Mesh& mesh_;
  const SkipsHeeded& skips_;
  std::map<TickNumber, std::vector<UnitResult>> kept_;
  std::vector<std::pair<NodeId, FetchResults>> standing_;
};

}  // namespace wam::cluster
