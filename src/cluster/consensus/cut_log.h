// Learns cuts, syncs them, votes for them, and works out which are settled.
//
// A cut is settled once a quorum of its electorate has synced it while they were members of its
// epoch, and then so is every cut before it. Only settled ticks are acknowledged or computed.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/consensus/chain.h"
#include "cluster/consensus/electorate.h"
#include "cluster/jobs.h"
#include "cluster/peers/mesh.h"
#include "cluster/status/disk_alarm.h"
#include "cluster/ticks/tick_clock.h"

namespace wam::cluster {

class CutLog {
 public:
  CutLog(Mesh& mesh, Jobs& jobs, TickClock& clock)
      : mesh_(mesh), jobs_(jobs), clock_(clock), alarm_(mesh, "cuts") {}

  // Takes a decided cut whose tick time was the present at about `at`.
  void learn(const SharedCut& cut, SteadyTime at);
  void on_head(NodeId voter, const Head& head);
  void on_fetch(NodeId asker, const FetchCuts& fetch);
  void on_cuts(const Cuts& cuts);

  // A voter needs every cut after the newest checkpoint before it votes, or the latest few if it
  // knows of none (0). The engine may need more.
  void poll(TickNumber newest_checkpoint, TickNumber engine_needs_from);

  [[nodiscard]] const Chain& chain() const { return chain_; }
  [[nodiscard]] TickNumber settled() const { return settled_; }
  [[nodiscard]] Duration since_settled() const { return mesh_.now() - settled_at_; }
  [[nodiscard]] WallTime tick_time() const { return clock_.read(mesh_.now()); }  // At present.
  // Whether two nodes have synced the top, as an epoch's first cut requires.
  [[nodiscard]] bool top_is_replicated() const;
  [[nodiscard]] Electorate electorate() const;  // Of the top.
  // Whether the node is a voter or one of the top's electors, and so belongs in etcd.
  [[nodiscard]] bool is_seated(NodeId node) const;
  // Whether a cut of this epoch makes up for all that the node's folder may have lost.
  [[nodiscard]] bool is_up_to_date_at(std::uint32_t epoch) const;
  // Whether it has voted for a cut of the last second.
  [[nodiscard]] bool votes_in_step(NodeId node) const;
  [[nodiscard]] bool has_voted_for_top(NodeId node, TickNumber or_below_by = 0) const;
  [[nodiscard]] Head head_of(const SharedCut& cut) const;  // Says only that it is decided.

  void add_problems(std::vector<std::string>& problems) const { alarm_.add_problem(problems); }

 private:
  struct Word {
    Position position;
    Digest hash = 0;
    TickNumber settled = 0;

    bool operator==(const Word&) const = default;
  };
  struct VoterWords {
    Word synced;
    Word voted;
  };

  [[nodiscard]] TickNumber votes_from(TickNumber newest_checkpoint) const;
  [[nodiscard]] bool is_member_of(std::uint32_t epoch) const;
  void sync();
  void speak(TickNumber votes_from);
  void tell_those_behind();
  void settle();
  void fetch_down_to(TickNumber first);

  Mesh& mesh_;
  Jobs& jobs_;
  TickClock& clock_;
  DiskAlarm alarm_;
  Chain chain_;
  // When its top came. The settings may since have become those of another history.
  Position settings_at_top_;
  std::shared_ptr<const recording::Lineage> lineage_at_top_ =
      std::make_shared<const recording::Lineage>();
  std::map<NodeId, VoterWords> words_;
  TickNumber settled_ = 0;
  SteadyTime settled_at_;
  bool syncing_ = false;
  std::pair<Digest, Head::Standing> spoken_;
  SteadyTime spoken_at_;
  TickNumber fetched_below_ = 0;
  SteadyTime fetched_at_;
  std::size_t fetch_turn_ = 0;
};

}  // namespace wam::cluster
