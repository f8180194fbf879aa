#include "cluster/upkeep/roster.h"

#include <algorithm>
#include <functional>
#include <tuple>

#include "base/contains.h"

namespace wam::cluster::upkeep {
namespace {

// Longer than a restart. If a node returns later, the copying stops, and only was in vain.
constexpr Duration kLongDown = 60s;
constexpr Duration kNewsLasts = 5s;
constexpr Duration kSilenceLasts = 30s;
// 5 s, by when its lanes have moved and its agents have heard that it is leaving.
constexpr TickNumber kLeavingTicks = 200;

bool is_whole(const Holding& holding, TickNumber in_doubt_through) {
  return !holding.backlog && holding.through >= in_doubt_through;
}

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

  Duties duties{self_};
  for (const auto& [id, peer] : peers_) {
    duties.voter = duties.voter || (id == self_ && peer.member.voter);
    if (!peer.member.leaving && !is_long_down(peer)) {
      duties.keepers.push_back(peer.member);
    }
  }
  if (duties != duties_) {
    duties_ = std::move(duties);
    keepers_ = digest(serial::encode(duties_.keepers));
  }
}

bool Roster::hear(NodeId from, const News& news) {
  const auto peer = peers_.find(from);
  if (peer == peers_.end()) {
    return false;
  }
  const News* before = fresh_news(peer->second);
  const bool is_back = before == nullptr || before->in_doubt_through != news.in_doubt_through;
  peer->second.news = news;
  peer->second.news_at = now_;
  return is_back;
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

std::vector<std::string> Roster::names_of_all_but(const std::set<NodeId>& these) const {
  std::vector<std::string> names;
  for (const auto& [id, peer] : peers_) {
    if (id != self_ && !these.contains(id)) {
      names.push_back(peer.member.name);
    }
  }
  return names;
}

Floors Roster::agreed_floors(const recording::Retention& retention) const {
  const Floors proposed{proposed_floor(retention, &Floors::receptions),
                        proposed_floor(retention, &Floors::reports)};
  // As when one node starts on an archive, and the others on empty disks.
  const std::optional<Floors> oldest = oldest_held();
  const bool held_by_none = oldest && reaches().size() == peers_.size();
  return held_by_none ? proposed.at_least(oldest->at_most(highest_reached())) : proposed;
}

// The highest that most voters allow. One that lacks old checkpoints holds up no other.
TickNumber Roster::proposed_floor(const recording::Retention& retention,
                                  TickNumber Floors::*floor) const {
  std::vector<TickNumber> allowed;
  for (const auto& [id, peer] : peers_) {
    if (peer.member.voter) {
      const News* news = fresh_news(peer);
      const bool says =
          news != nullptr && news->reach && news->reach->proposal.retention == retention;
      allowed.push_back(says ? news->reach->proposal.floors.*floor : 0);
    }
  }
  std::ranges::sort(allowed, std::greater{});
  return allowed.empty() ? 0 : allowed[allowed.size() / 2];
}

std::optional<Floors> Roster::highest_claimed() const {
  const std::vector<Reach> said = reaches();
  Floors highest = highest_reached();
  for (const Reach& reach : said) {
    highest = highest.at_least(reach.proposal.floors);
  }
  return said.size() == peers_.size() ? std::optional(highest) : std::nullopt;
}

Floors Roster::highest_reached() const {
  Floors highest;
  for (const Reach& reach : reaches()) {
    highest = highest.at_least(reach.floors).at_least(reach.expired);
  }
  return highest;
}

Floors Roster::surely_reached() const {
  Floors highest;
  Floors second;
  for (const Reach& reach : reaches()) {
    const Floors reached = reach.floors.at_least(reach.expired);
    second = second.at_least(highest.at_most(reached));
    highest = highest.at_least(reached);
  }
  const auto own = peers_.find(self_);
  const News* news = own != peers_.end() ? fresh_news(own->second) : nullptr;
  const TickNumber first = news != nullptr && news->reach ? news->reach->first_tick : 0;
  return second.at_least(highest.at_most({first, first}));
}

std::optional<Floors> Roster::oldest_held() const {
  std::optional<Floors> oldest;
  for (const Reach& reach : reaches()) {
    if (reach.first_tick != 0) {
      const Floors held = reach.floors.at_least({reach.first_tick, reach.first_tick});
      oldest = oldest.value_or(held).at_most(held);
    }
  }
  return oldest;
}

std::vector<Reach> Roster::reaches() const {
  std::vector<Reach> said;
  for (const auto& [id, peer] : peers_) {
    if (const News* news = fresh_news(peer); news != nullptr && news->reach) {
      said.push_back(*news->reach);
    }
  }
  return said;
}

TickNumber Roster::held_by_keepers_through() const {
  const std::vector<recording::Member>& keepers = duties_.keepers;
  const auto staying = static_cast<std::size_t>(
      std::ranges::count_if(peers_, [](const auto& peer) { return !peer.second.member.leaving; }));
  if (keepers.empty() || keepers.size() < std::min(kCopies, staying)) {
    return 0;
  }
  TickNumber held_through = ~TickNumber{0};
  for (const recording::Member& keeper : keepers) {
    const News* news = matching_news(peers_.at(keeper.id));
    if (news == nullptr) {
      return 0;
    }
    held_through = std::min({held_through, news->receptions.through,
                             keeper.voter ? news->reports.through : held_through});
  }
  return held_through;
}

std::vector<NodeId> Roster::drained() const {
  const TickNumber held_through = held_by_keepers_through();
  std::vector<NodeId> drained;
  for (const auto& [id, peer] : peers_) {
    if (peer.leaving_since && held_through >= *peer.leaving_since + kLeavingTicks) {
      drained.push_back(id);
    }
  }
  return drained;
}

bool Roster::has_all_copies() const {
  TickNumber in_doubt_through = 0;
  for (const auto& [id, peer] : peers_) {
    const News* news = matching_news(peer);
    if (!peer.live || news == nullptr || !news->in_doubt_through || !news->reach) {
      return false;
    }
    in_doubt_through = std::max(in_doubt_through, *news->in_doubt_through);
  }
  // A new voter may take hours to fetch them, and two copies will do.
  std::size_t with_reports = 0;
  for (const auto& [id, peer] : peers_) {
    if (!is_whole(peer.news->receptions, in_doubt_through)) {
      return false;
    }
    with_reports += peer.member.voter && is_whole(peer.news->reports, in_doubt_through) ? 1 : 0;
  }
  return with_reports >= 2;
}

bool Roster::has_own_share() const {
  const auto own = peers_.find(self_);
  const News* news = own != peers_.end() ? matching_news(own->second) : nullptr;
  return news != nullptr && news->in_doubt_through && news->reach &&
         is_whole(news->receptions, *news->in_doubt_through) &&
         (!duties_.voter || is_whole(news->reports, *news->in_doubt_through));
}

const News* Roster::matching_news(const Peer& peer) const {
  const News* news = fresh_news(peer);
  return news != nullptr && news->vouches && news->keepers == keepers_ ? news : nullptr;
}

bool Roster::is_long_down(const Peer& peer) const { return now_ - peer.seen > kLongDown; }

const News* Roster::fresh_news(const Peer& peer) const {
  return peer.news && now_ - peer.news_at < kNewsLasts ? &*peer.news : nullptr;
}

}  // namespace wam::cluster::upkeep
