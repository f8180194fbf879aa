// Keeps a voter in a working etcd: it joins one if there is one, and otherwise founds a new one
// together with all the other voters.
//
// Founding takes all of them because any one disk may be old. Each first pledges: it stops its
// member, stops voting, and states its newest cut. Each founds only when every voter has seen the
// same pledges. Every settled cut had two votes before the pledges, so at least one pledge covers
// it, and the new epoch goes on from the highest.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/consensus/cut_log.h"
#include "cluster/peers/mesh.h"

namespace wam::cluster {

class EpochKeeper {
 public:
  // What the first cut of an epoch must follow.
  struct Founding {
    Position head;
    std::optional<NodeId> without;
  };

  EpochKeeper(Mesh& mesh, const CutLog& log) : mesh_(mesh), log_(log) {}

  void poll();
  void on_etcd_answered() { answered_ = mesh_.now(); }
  [[nodiscard]] Outcome go_on_without(NodeId voter);

  [[nodiscard]] const std::optional<Founding>& founding() const { return founding_; }
  void add_problems(std::vector<std::string>& problems) const;

 private:
  using Phase = VoterNews::Phase;

  [[nodiscard]] VoterNews& mine() { return mesh_.mine().voter; }
  [[nodiscard]] std::vector<const Mesh::Peer*> needed_voters() const;
  [[nodiscard]] std::optional<Epoch> working_epoch() const;
  [[nodiscard]] bool should_join(const Epoch& working) const;
  [[nodiscard]] bool should_pledge();
  [[nodiscard]] bool should_renew();
  void follow_member();
  void enter(Phase phase, const Epoch& epoch);
  void renew();
  void join(const Epoch& epoch);
  void pledge();
  bool try_to_found();

  Mesh& mesh_;
  const CutLog& log_;
  SteadyTime entered_;
  std::optional<SteadyTime> answered_;
  std::optional<SteadyTime> all_stuck_since_;
  std::optional<SteadyTime> turn_to_renew_since_;
  std::vector<NodeId> joining_with_;
  std::optional<NodeId> without_;
  std::optional<Founding> founding_;
};

}  // namespace wam::cluster
