// The recent cuts in memory. The top is the highest position heard of, and a cut below it counts
// only once parent hashes link it to the top, so a dead fork is never mistaken for history.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/peers/node_protocol.h"

namespace wam::cluster {

class Chain {
 public:
  struct Link {
    SharedCut cut;
    Digest hash = 0;
  };

  // Takes a cut that some etcd has decided, in any order. Returns whether it is the new top.
  bool learn(const SharedCut& cut);

  [[nodiscard]] const Link* top() const;
  [[nodiscard]] Position top_position() const;
  // Every tick from this one to the top is linked. 0 while there is no cut.
  [[nodiscard]] TickNumber linked_from() const { return linked_from_; }
  [[nodiscard]] const Link* at(TickNumber tick) const;  // Null unless linked.
  [[nodiscard]] bool holds(TickNumber tick, Digest hash) const;
  // Whether the top is this cut or descends from it. Nothing if the linked cuts cannot tell.
  [[nodiscard]] std::optional<bool> descends_from(Position position, Digest hash) const;

  // The linked cuts that are not yet synced, rising.
  [[nodiscard]] std::vector<Link> unsynced() const;
  [[nodiscard]] bool is_synced(TickNumber linked) const { return !unsynced_.contains(linked); }
  void mark_synced(const Link& link);
  // The highest cut that is synced along with every one since `first`.
  [[nodiscard]] const Link* synced_since(TickNumber first) const;

  // The skips recorded in linked cuts up to tick `last`.
  [[nodiscard]] std::vector<recording::Skip> skips_up_to(TickNumber last) const;

  // Of the newest linked cut that has one.
  [[nodiscard]] const recording::Upgrade* newest_upgrade() const;

  void forget_before(TickNumber tick);  // The top is always kept.

 private:
  void put(const SharedCut& cut);
  void link_downwards();

  std::map<TickNumber, Link> links_;
  TickNumber linked_from_ = 0;
  std::set<TickNumber> unsynced_;
  std::set<TickNumber> with_skips_;
  std::set<TickNumber> with_upgrade_;
};

}  // namespace wam::cluster
