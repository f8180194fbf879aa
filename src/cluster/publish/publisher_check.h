// Compares what the publishers made of each tick, so that none sends what no other has made too.
#pragma once

#include <deque>
#include <map>
#include <span>

#include "cluster/peers/mesh.h"

namespace wam::cluster {

// This node's publishers have given each other voter no later tick's digest.
using Seconded = std::map<NodeId, TickNumber>;

class PublisherCheck {
 public:
  // With no `seconded` it compares states, and its ticks are the numbers of checkpoints.
  PublisherCheck(Mesh& mesh, Seconded* seconded, TickNumber first_tick)
      : mesh_(mesh), seconded_(seconded), first_(first_tick) {}

  // Of this publisher's next tick. 0 says nothing, for or against.
  void add(Digest publication);
  void on_digests(NodeId node, const PublishedDigests& theirs);

  // These are for ticks that have been added. Forgets what the others said of earlier ones.
  [[nodiscard]] bool is_seconded(TickNumber tick);
  [[nodiscard]] bool is_contradicted(TickNumber tick) const;
  // For digests that were lost, or were sent before this publisher started.
  void ask_from(TickNumber tick);

 private:
  [[nodiscard]] PublishedDigests own_from(TickNumber tick) const;
  void tell(std::span<const NodeId> nodes, const PublishedDigests& own);
  void tell_the_others(const PublishedDigests& own);

  Mesh& mesh_;
  Seconded* seconded_;
  TickNumber first_;  // Of `own_`.
  std::deque<Digest> own_;
  std::map<TickNumber, std::map<NodeId, Digest>> others_;
  SteadyTime ask_at_;
};

}  // namespace wam::cluster
