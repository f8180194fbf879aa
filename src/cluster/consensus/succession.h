// Decides who votes, one step in a cut. A vote passes on in three steps, so that it is given up
// only when its replacement works:
//
//  1. The successor becomes a fourth voter. It joins etcd and starts to publish.
//  2. Once it votes in step, it takes the other's place in the electorate.
//  3. Once three others are dependable and publish, the other stops being a voter.
//
// An elector that is absent drops out of the electorate even if there is no successor. Every later
// cut is then on both other disks, so those two can found an epoch by themselves.
//
// Safety does not depend on when these steps are taken. See docs/consensus.md.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/consensus/cut_log.h"
#include "cluster/peers/view.h"

namespace wam::cluster {

class Succession {
 public:
  Succession(const View& view, const CutLog& log) : view_(view), log_(log) {}

  void poll();  // Notes who is there.

  // Each gives the step that is due, if any. `electors` are those of the cut that will carry it.
  [[nodiscard]] std::optional<std::vector<NodeId>> next_electors(
      const std::vector<NodeId>& electors) const;
  [[nodiscard]] std::optional<recording::Settings> next_voters(const std::vector<NodeId>& electors);

 private:
  struct Seat {
    const Peer* peer = nullptr;
    Duration absent_for{};
    bool lost = false;     // Absent for so long that its vote should go to another node.
    bool ready = false;    // Its votes could settle cuts now.
    bool leaving = false;  // Or out of service, and so no publisher.
    bool shares_zone = false;
    bool elector = false;
  };

  // The seated nodes, from the one most worth keeping to the least.
  [[nodiscard]] std::vector<Seat> ranked(const std::vector<NodeId>& electors) const;
  [[nodiscard]] const Peer* successor(const std::vector<Seat>& seats) const;

  void note_failure_to_vote(const Peer& peer);

  const View& view_;
  const CutLog& log_;
  std::map<NodeId, SteadyTime> idle_since_;  // Of voters that answer, and do not vote.
  SteadyTime polled_;
  std::map<NodeId, Duration> absent_for_;
  std::map<NodeId, SteadyTime> failed_;  // It could not use a vote, and rests until then.
};

}  // namespace wam::cluster
