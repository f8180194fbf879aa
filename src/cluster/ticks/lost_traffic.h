// Gets the engine past a tick whose blocks no disk has, which takes the loss of two disks or more.
//
// A node that has been told by every member that it lacks them names the tick among its failures
// and no longer computes it. Silence is no such answer. Once every node has, a cut records that the
// tick has no traffic. So no node computes it in both ways. A member that is down may hold the
// blocks, even one that is leaving, and is waited for until it has been replaced or removed.
//
// A node may have computed the tick before its blocks were lost. Alone, it can publish nothing, so
// if reports stand still it must let go of its state before the tick can be given up.
#pragma once

#include "cluster/compute/block_supply.h"
#include "cluster/consensus/chain.h"
#include "cluster/peers/mesh.h"

namespace wam::cluster {

class LostTraffic {
 public:
  LostTraffic(Mesh& mesh, EngineNews& news, const Chain& chain, const BlockSupply& supply)
      : mesh_(mesh), news_(news), chain_(chain), supply_(supply), incomplete_at_(mesh.now()) {}

  void review();
  // Whether this node's state rests on a tick that no other can compute any more.
  [[nodiscard]] bool is_past_a_lost_tick() const;

 private:
  Mesh& mesh_;
  EngineNews& news_;
  const Chain& chain_;
  const BlockSupply& supply_;
  SteadyTime incomplete_at_;  // When a member was last out of reach.
  SteadyTime loss_shown_until_;
};

[[nodiscard]] bool all_have_given_up(const Mesh& mesh, const recording::Skip& lost);

}  // namespace wam::cluster
