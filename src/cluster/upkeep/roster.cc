#include "cluster/upkeep/roster.h"

#include <algorithm>
#include <tuple>

#include "base/contains.h"

namespace wam::cluster::upkeep {
namespace {

// Longer than a restart. If a node returns later, the copying stops, and only was in vain.
constexpr Duration kLongDown = 60s;
constexpr Duration kNewsLasts = 5s;
constexpr Duration kSilenceLasts = 30s;
// 5 s, by when every gateway knows that a node is leaving, and sends it no more blocks.
constexpr TickNumber kLeavingTicks = 200;

}  // namespace

void Roster::update(const UpkeepInput& input, SteadyTime now) {
  now_ = now;
  std::erase_if(peers_,
                [&](const auto& peer) { return input.settings.member(peer.first) == nullptr; });
  for (const recording::Member& member : input.settings.members) {
    const auto [entry, added] = peers_.try_emplace(member.id);
    Peer& peer = entry->second;
    peer.member = member;
    peer.live = member.id == self_ || contains(input.live, member.id);
    if (peer.live || added) {
      peer.seen = now;
    }
    if (!member.leaving) {
      peer.leaving_since.reset();
    } else if (!peer.leaving_since && input.settled_tick() != 0) {
      peer.leaving_since = std::max(input.settled_tick(), input.settings.since.tick);
    }
  }
}

void Roster::hear(NodeId from, News news) {
  if (const auto peer = peers_.find(from); peer != peers_.end()) {
    peer->second.news = std::move(news);
    peer->second.news_at = now_;
  }
}

void Roster::note_silence(NodeId node) {
  if (const auto peer = peers_.find(node); peer != peers_.end()) {
    peer->second.silent_at = now_;
  }
}

bool Roster::is_live(NodeId node) const {
  const auto peer = peers_.find(node);
  return peer != peers_.end() && peer->second.live;
}

std::vector<NodeId> Roster::live_peers() const {
  std::vector<NodeId> live;
  for (const auto& [id, peer] : peers_) {
    if (peer.live && id != self_) {
      live.push_back(id);
    }
  }
  return live;
}

std::size_t Roster::keepers_down() const {
  return std::ranges::count_if(duties().keeper_ids(), [&](NodeId id) { return !is_live(id); });
}

Duties Roster::duties() const {
  Duties duties{self_};
  for (const auto& [id, peer] : peers_) {
    duties.voter = duties.voter || (id == self_ && peer.member.voter);
    if (!peer.member.leaving && !is_long_down(peer)) {
      duties.keepers.push_back(peer.member);
    }
  }
  return duties;
}

std::optional<NodeId> Roster::whom_to_ask(const std::set<NodeId>& likely,
                                          const std::set<NodeId>& asked, std::uint64_t turn) const {
  std::vector<NodeId> candidates = live_peers();
  std::erase_if(candidates, [&](NodeId id) { return asked.contains(id); });
  if (candidates.empty()) {
    return std::nullopt;
  }
  std::ranges::rotate(candidates,
                      candidates.begin() + static_cast<std::ptrdiff_t>(turn % candidates.size()));
  return std::ranges::min(candidates, {}, [&](NodeId id) {
    const Peer& peer = peers_.at(id);
    const bool silent = peer.silent_at && now_ - *peer.silent_at < kSilenceLasts;
    return std::tuple(silent, !likely.contains(id), !peer.member.voter);
  });
}

bool Roster::is_everyone(const std::set<NodeId>& answered, bool voters_only) const {
  return std::ranges::all_of(peers_, [&](const auto& entry) {
    const auto& [id, peer] = entry;
    const bool written_off = peer.member.leaving && is_long_down(peer);
    return id == self_ || answered.contains(id) || written_off ||
           (voters_only && !peer.member.voter);
  });
}

Floors Roster::agreed_floors(const recording::Retention& retention) const {
  const auto agreed = [&](TickNumber Floors::*floor) {
    TickNumber reached = 0;
    std::size_t voters = 0;
    std::vector<TickNumber> proposed;
    for (const auto& [id, peer] : peers_) {
      voters += peer.member.voter ? 1 : 0;
      const News* news = fresh_news(peer);
      reached = std::max(reached, news == nullptr ? 0 : news->floors.*floor);
      // A voter that proposes 0 has no data that old, and so no opinion.
      if (news != nullptr && peer.member.voter && news->proposal &&
          news->proposal->retention == retention && news->proposal->floors.*floor != 0) {
        proposed.push_back(news->proposal->floors.*floor);
      }
    }
    return proposed.size() * 2 > voters ? std::max(reached, std::ranges::min(proposed)) : reached;
  };
  return {agreed(&Floors::receptions), agreed(&Floors::reports)};
}

std::vector<NodeId> Roster::drained() const {
  const std::vector<NodeId> keepers = duties().keeper_ids();
  const auto staying = static_cast<std::size_t>(
      std::ranges::count_if(peers_, [](const auto& peer) { return !peer.second.member.leaving; }));
  if (keepers.empty() || keepers.size() < std::min(kCopies, staying)) {
    return {};
  }
  TickNumber sound_through = ~TickNumber{0};
  for (const NodeId keeper : keepers) {
    const News* news = fresh_news(peers_.at(keeper));
    const bool same_shares = news != nullptr && news->keepers == keepers;
    sound_through = std::min(sound_through, same_shares ? news->sound_through : 0);
  }
  std::vector<NodeId> drained;
  for (const auto& [id, peer] : peers_) {
    if (peer.leaving_since && sound_through >= *peer.leaving_since + kLeavingTicks) {
      drained.push_back(id);
    }
  }
  return drained;
}

bool Roster::has_two_copies_through(TickNumber tick) const {
  const auto holds = [&](NodeId id) {
    const auto peer = peers_.find(id);
    const News* news = peer != peers_.end() ? fresh_news(peer->second) : nullptr;
    return (news != nullptr ? news->sound_through : 0) >= tick;
  };
  return holds(self_) || std::ranges::all_of(duties().keeper_ids(),
                                             [&](NodeId id) { return id == self_ || holds(id); });
}

bool Roster::is_long_down(const Peer& peer) const { return now_ - peer.seen > kLongDown; }

const News* Roster::fresh_news(const Peer& peer) const {
  return peer.news && now_ - peer.news_at < kNewsLasts ? &*peer.news : nullptr;
}

}  // namespace wam::cluster::upkeep
