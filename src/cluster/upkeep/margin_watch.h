// Looks for what costs nothing while every node is there, and would cost reports after a failure: a
// member whose disk or link is slow, and a voter whose etcd this one cannot reach.
#pragma once

#include <bitset>
#include <map>

#include "cluster/consensus/chain.h"
#include "cluster/peers/mesh.h"

namespace wam::cluster {

class MarginWatch {
 public:
  explicit MarginWatch(Mesh& mesh) : mesh_(mesh) {}

  // Call it once a tick, with the present tick time. It fills in the heartbeat's MarginNews.
  void poll(const Chain& chain, WallTime now);

 private:
  using Looks = std::bitset<80>;  // 2 s of them, set where the member was behind.

  [[nodiscard]] bool lags(const Peer& peer, WallTime now);
  [[nodiscard]] bool reaches_etcd_of(const Peer& peer) const;

  Mesh& mesh_;
  MarginNews& news_ = mesh_.claim(&Heartbeat::margin);
  std::map<NodeId, Looks> looks_;
};

}  // namespace wam::cluster
