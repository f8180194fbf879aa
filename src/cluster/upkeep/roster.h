// What upkeep knows about the other nodes, and what follows from that.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/upkeep/duties.h"
#include "cluster/upkeep/input.h"
#include "cluster/upkeep/messages.h"

namespace wam::cluster::upkeep {

class Roster {
 public:
  explicit Roster(NodeId self) : self_(self), duties_{self} {}

  void update(const UpkeepInput& input, SteadyTime now);
  // This node's own too. Returns whether the sender has restarted, or been away.
  bool hear(NodeId from, const News& news);
  void note_silence(NodeId node);  // It did not answer in time.

  [[nodiscard]] bool is_live(NodeId node) const;
  [[nodiscard]] std::vector<NodeId> live_peers() const;
  [[nodiscard]] const Duties& duties() const { return duties_; }
  [[nodiscard]] Digest keepers() const { return keepers_; }

  // The live peer to ask next: one that answers before one that lately did not, and then one of
  // `likely` or a voter before the rest. `turn` spreads the load among equals.
  [[nodiscard]] std::optional<NodeId> whom_to_ask(const std::set<NodeId>& likely,
                                                  const std::set<NodeId>& asked,
                                                  std::uint64_t turn) const;
  // The other members, however long they have been down.
  [[nodiscard]] std::vector<std::string> names_of_all_but(const std::set<NodeId>& these) const;

  // For the next cut. No one node's word raises them past anything that is on a disk.
  [[nodiscard]] Floors agreed_floors(const recording::Retention& retention) const;
  // The highest that any member has reached or proposes. None unless all have said.
  [[nodiscard]] std::optional<Floors> highest_claimed() const;
  // The highest that two members have reached, or one if this node holds nothing older.
  [[nodiscard]] Floors surely_reached() const;
  // Of those that have said, none holds anything older. None if none has a cut.
  [[nodiscard]] std::optional<Floors> oldest_held() const;
  // 0 unless they are enough, and have all said.
  [[nodiscard]] TickNumber held_by_keepers_through() const;
  // Those that had stopped taking work by then. See consensus/departures.h for later ticks.
  [[nodiscard]] std::vector<NodeId> drained() const;
  // Whether every node has shown that it holds its share, up to the latest start of any node.
  // Whatever came since then is on two disks that have not been away.
  [[nodiscard]] bool has_all_copies() const;
  // The same of this node alone, up to its own start, and with the reports if it votes.
  [[nodiscard]] bool has_own_share() const;

 private:
  struct Peer {
    recording::Member member;
    bool live = false;
    SteadyTime seen;
    std::optional<TickNumber> leaving_since;
    std::optional<News> news;
    SteadyTime news_at;
    std::optional<SteadyTime> silent_at;
  };

  [[nodiscard]] TickNumber proposed_floor(const recording::Retention& retention,
                                          TickNumber Floors::*floor) const;
  [[nodiscard]] Floors highest_reached() const;
  [[nodiscard]] std::vector<Reach> reaches() const;  // Of those that have said.
  // Null unless it is fresh, vouched for, and for the same keepers as this node sees.
  [[nodiscard]] const News* matching_news(const Peer& peer) const;
  [[nodiscard]] bool is_long_down(const Peer& peer) const;
  [[nodiscard]] const News* fresh_news(const Peer& peer) const;

  NodeId self_;
  Duties duties_;
  Digest keepers_ = 0;
  SteadyTime now_;
  std::map<NodeId, Peer> peers_;  // The members, this node among them.
};

}  // namespace wam::cluster::upkeep
