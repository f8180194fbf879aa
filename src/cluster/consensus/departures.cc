#include "cluster/consensus/departures.h"

#include <algorithm>
#include <utility>

#include "base/contains.h"

namespace wam::cluster {
namespace {

bool rests_on(const recording::Cut& cut, NodeId node) {
  return contains(cut.electorate.present, node) || contains(cut.electorate.next, node) ||
         std::ranges::any_of(cut.gateways, [node](const recording::GatewayReach& blocks) {
           return contains(blocks.holders, node);
         });
}

}  // namespace

// A cut that this node has not seen may rest on anyone.
void Departures::poll() {
  const Position top = chain_.top_position();
  const Position before = std::exchange(followed_, top);
  if (top == before) {
    return;
  }
  std::map<NodeId, TickNumber> needed_through;
  for (const recording::Member& member : view_.settings().members) {
    if (!member.leaving || member.voter) {
      continue;
    }
    const auto known = needed_through_.find(member.id);
    TickNumber& needed = needed_through[member.id] =
        known != needed_through_.end() && top.epoch == before.epoch ? known->second : top.tick;
    for (TickNumber tick = top.tick; tick > std::max(before.tick, needed); --tick) {
      const Chain::Link* link = chain_.at(tick);
      needed = link == nullptr || rests_on(*link->cut, member.id) ? tick : needed;
    }
  }
  needed_through_ = std::move(needed_through);
}

// Upkeep vouches for a leaver only once all the nodes that keep data have checked, so one that is
// long dead does not have to.
bool Departures::is_drained(NodeId leaver) const {
  bool vouched_for = false;
  for (const Peer& peer : view_.peers()) {
    if (!peer.member.leaving && peer.responsive) {
      const StorageNews& news = peer.news.storage;
      if (!contains(news.drained, leaver) || news.drained_through < needed_through_.at(leaver)) {
        return false;
      }
      vouched_for = true;
    }
  }
  return vouched_for;
}

std::optional<recording::Settings> Departures::removal_in(const recording::Cut& next) const {
  for (const recording::Member& member : view_.settings().members) {
    if (member.leaving && !member.voter && needed_through_.contains(member.id) &&
        !rests_on(next, member.id) && is_drained(member.id)) {
      recording::Settings changed = view_.settings();
      std::erase(changed.members, member);
      return changed;
    }
  }
  return std::nullopt;
}

}  // namespace wam::cluster
