// A network description can be a thousand times as large as a cut. So messages between nodes, and
// etcd's value, name it by its digest. A node that lacks it drops the message, as if that were
// lost, and fetches the description.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "cluster/peers/node_protocol.h"

namespace wam::cluster {

class Descriptions {
 public:
  Descriptions(const Shell& shell, Blobs& blobs) : shell_(shell), blobs_(blobs) {}

  Digest keep(const Network& network);  // For a minute after its last use.
  // Also keeps `in_force`, and forgets those that are no longer in use.
  [[nodiscard]] std::vector<Digest> held(Digest in_force);

  [[nodiscard]] static bool may_be_in(const NodeMessage& message);
  // Keeps those in it, and returns their digests in order.
  [[nodiscard]] std::vector<Digest> take_out(NodeMessage& message);
  // Returns one that is missing, and the message is then of no use.
  [[nodiscard]] std::optional<Digest> put_back(NodeMessage& message, std::span<const Digest> names);

  void seek(Digest name, NodeId holder);
  void collect();  // Those that have been fetched.

 private:
  struct Held {
    Network network;
    SharedBytes encoded;
    SteadyTime used;
  };
  struct Sought {
    Blobs::Holders holders;
    SteadyTime asked;
  };

  const Shell& shell_;
  Blobs& blobs_;
  std::map<Digest, Held> held_;
  std::map<Digest, Sought> sought_;
};

}  // namespace wam::cluster
