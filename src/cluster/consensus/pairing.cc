#include "cluster/consensus/pairing.h"

#include <algorithm>

namespace wam::cluster {
namespace {

Party party_of(const Peer& peer) { return {peer.id(), peer.news.life}; }

bool is_fellow_member(const Mesh& mesh, const Peer& peer) {
  const VoterNews& voter = peer.news.voter;
  return peer.responsive && voter.phase == VoterNews::Phase::kMember &&
         voter.epoch == mesh.mine().voter.epoch;
}

// Its vote for the last cut shows that. But where all are apart, the third voter learns of a cut
// only after the second, and its vote is behind by the length of its links.
bool is_near_and_quick(const Mesh& mesh, const CutLog& log, NodeId voter) {
  const Duration round_trip = std::min(mesh.links().round_trip(voter), 2 * engine::kTickLength);
  const bool all_are_apart = mesh.round_trip() > engine::kTickLength / 4;
  return log.has_voted_for_top(voter, all_are_apart ? 2 + round_trip / engine::kTickLength : 0);
}

}  // namespace

std::optional<Lease> next_lease(const Mesh& mesh, const CutLog& log, std::optional<Party> present,
                                NodeId late) {
  const Peer* best = nullptr;
  int followers = 0;
  for (const Peer& peer : mesh.peers()) {
    if (peer.id() == mesh.self() || peer.id() == late || peer.news.life == 0 ||
        !is_fellow_member(mesh, peer)) {
      continue;
    }
    const bool stays = present == party_of(peer);
    if (!stays && !(peer.news.voter.working && is_near_and_quick(mesh, log, peer.id()))) {
      continue;
    }
    const bool leads = peer.news.voter.leads;
    followers += leads ? 0 : 1;
    if (best == nullptr || (leads == best->news.voter.leads ? stays : !leads)) {
      best = &peer;
    }
  }
  if (best == nullptr || (mesh.mine().voter.leads && followers >= 2)) {
    return std::nullopt;
  }
  return Lease{{mesh.self(), mesh.mine().life}, party_of(*best)};
}

bool is_at_hand(const Mesh& mesh, const Party& party) {
  const Peer* peer = mesh.peer(party.node);
  return peer != nullptr && party_of(*peer) == party && is_fellow_member(mesh, *peer);
}

bool has_third_voter(const Mesh& mesh, NodeId partner) {
  return std::ranges::any_of(mesh.peers(), [&](const Peer& peer) {
    return peer.id() != mesh.self() && peer.id() != partner && is_fellow_member(mesh, peer) &&
           !mesh.is_silent(peer);
  });
}

}  // namespace wam::cluster
