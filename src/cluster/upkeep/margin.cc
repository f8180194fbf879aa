#include "cluster/upkeep/margin.h"

#include <fmt/core.h>

#include "cluster/compute/placement.h"

namespace wam::cluster {
namespace {

using Weakness = std::optional<std::string>;

Weakness weakness_of_node(const Peer& peer) {
  const Heartbeat& news = peer.news;
  if (!peer.responsive) {
    return "is down or out of reach";
  }
  if (news.storage.repairing) {
    return "is fetching history";
  }
  if (news.storage.unread_too_long) {
    return "has copies that it has not read for too long, and is reading them";
  }
  if (peer.member.voter && !news.voter.dependable) {
    return "is not voting";
  }
  if (news.voter.spare_seat) {
    return "has yet to see a vote passed on";
  }
  // A consumer listens to two voters, which may be any two.
  if (peer.member.voter && !news.engine.out_of_service && !news.feed.live) {
    return "is not publishing";
  }
  return std::nullopt;
}

Weakness weakness_without(const recording::Member& lost, const View& view) {
  std::size_t voters = 0;
  std::size_t stores = 0;
  bool publisher = false;
  UnitSet once;
  UnitSet ready;
  UnitSet twice;
  for (const Peer& peer : view.peers()) {
    if (same_zone(peer.member, lost)) {
      continue;
    }
    voters += peer.member.voter ? 1 : 0;
    stores += peer.news.storing ? 1 : 0;
    if (!peer.news.engine.out_of_service) {
      publisher = publisher || (peer.member.voter && peer.news.feed.live);
      const EngineNews& news = peer.news.engine;
      twice |= (once & (news.live | news.ready)) | (ready & news.live);
      once |= news.live;
      ready |= news.ready;
    }
  }
  if (voters < 2) {
    return "too few voters";
  }
  if (stores < 2) {
    return "too few nodes that store";
  }
  if (!publisher) {
    return "no publisher";
  }
  return twice.all() ? Weakness{} : "lanes or tiles that too few nodes compute";
}

}  // namespace

Weakness weakness_of(const View& view, const recording::Cut* newest) {
  if (view.alone()) {
    return "it has only one node";
  }
  if (newest == nullptr) {
    return "no tick is known";
  }
  if (newest->upgrade) {
    return "a new engine is taking over";
  }
  if (newest->tick.shedding >= engine::Shedding::kSurplus) {
    return "it is overloaded";
  }
  for (const Peer& peer : view.peers()) {
    if (const Weakness weakness = weakness_of_node(peer)) {
      return fmt::format("{} {}", peer.member.name, *weakness);
    }
  }
  for (const Peer& peer : view.peers()) {
    const recording::Member& member = peer.member;
    if (const Weakness weakness = weakness_without(member, view)) {
      return fmt::format("the loss of zone {} would leave {}",
                         member.zone.empty() ? member.name : member.zone, *weakness);
    }
    if (peer.news.storage.short_of_copies) {
      return "not every node has checked its share of history yet";
    }
    if (const auto slow = peer.news.margin.slow) {
      return fmt::format("{} has a slow disk or link", view.name_of(*slow));
    }
    if (const auto voter = peer.news.margin.etcd_out_of_reach) {
      return fmt::format("{} cannot reach the etcd ports of {}", member.name, view.name_of(*voter));
    }
  }
  return std::nullopt;
}

}  // namespace wam::cluster
