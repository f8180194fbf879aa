#include "cluster/upkeep/margin_watch.h"

namespace wam::cluster {
namespace {

// The age of the newest cut on a member's disk, when word of it arrives, is a round trip and one or
// two syncs. Once that member is needed a report waits about three times as long, and it has 700
// ms.
constexpr Duration kLongestLag = 175ms;
constexpr TickNumber kTicksLookedBack = 16;  // More than that lag.

}  // namespace

void MarginWatch::poll(const Chain& chain, WallTime now) {
  const TickNumber top = chain.top_position().tick;
  for (TickNumber tick = top; chain.at(tick) != nullptr && tick + kTicksLookedBack > top; --tick) {
    if (chain.is_synced(tick)) {
      news_.synced = chain.at(tick)->cut->tick.time;
      break;
    }
  }
  news_.slow.reset();
  news_.etcd_out_of_reach.reset();
  for (const Peer& peer : mesh_.peers()) {
    if (lags(peer, now)) {
      news_.slow = peer.id();
    }
    if (!reaches_etcd_of(peer)) {
      news_.etcd_out_of_reach = peer.id();
    }
  }
}

// For most of the time, so that one slow sync is not held against it.
bool MarginWatch::lags(const Peer& peer, WallTime now) {
  const WallTime heard = peer.id() == mesh_.self() ? now : now - (mesh_.now() - peer.news_heard);
  Looks& looks = looks_[peer.id()];
  if (peer.responsive) {
    looks <<= 1;
    looks[0] = heard - peer.news.margin.synced > kLongestLag;
  }
  return 2 * looks.count() > looks.size();
}

bool MarginWatch::reaches_etcd_of(const Peer& peer) const {
  return peer.id() == mesh_.self() || !peer.member.voter || !mesh_.is_voter() ||
         mesh_.shell().cut_register().reaches(peer.member);
}

}  // namespace wam::cluster
