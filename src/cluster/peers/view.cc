#include "cluster/peers/view.h"

#include <fmt/core.h>
#include <utility>

#include "base/contains.h"
#include "recording/lineage.h"

namespace wam::cluster {
namespace {

// Moving lanes costs a catch-up, so a short pause is sat out on the other copies.
constexpr Duration kAliveWithin = 1500ms;
// Longer than an election or a restart, which should turn no client away.
constexpr Duration kRevocationsKnownFor = 10s;

}  // namespace

View::View(Shell& shell, NodeId self, recording::Settings settings, std::uint32_t engine_version)
    : shell_(shell), self_(self), settings_(std::move(settings)), reviewed_(shell.now()) {
  mine_.engine.version = engine_version;
  list_members();
}

void View::set_settings(const recording::Settings& settings) {
  if (settings_.since != Position{}) {  // What a lost history published says nothing of this one.
    mine_.ever_published = std::min(
        mine_.ever_published, recording::last_common_tick(settings_.lineage, settings.lineage));
  }
  settings_ = settings;
  list_members();
}

void View::list_members() {
  std::vector<Peer> peers;
  for (const recording::Member& member : settings_.members) {
    if (const Peer* known = peer(member.id); known != nullptr) {
      peers.push_back(*known);
    } else {
      const bool is_self = member.id == self_;
      peers.push_back({.news = is_self ? mine_ : others_news_[member.id],
                       .introduced = is_self,
                       .heard = now() - kResponsiveWithin,
                       .responsive = is_self,
                       .last_responsive = now()});
    }
    peers.back().member = member;
  }
  peers_ = std::move(peers);
  std::erase_if(others_news_, [this](const auto& entry) { return peer(entry.first) == nullptr; });
  mine_.settings = settings_.since;
  mine_.branch = recording::last_branch(settings_);
}

bool View::settings_are_newest() const {
  return std::ranges::none_of(peers_, [&](const Peer& other) {
    return other.responsive && other.news.settings > settings_.since;
  });
}

bool View::knows_revocations() const {
  return alone() || (up_to_date_at_ && now() - *up_to_date_at_ < kRevocationsKnownFor);
}

Peer* View::find(NodeId id) {
  const auto found = std::ranges::find(peers_, id, &Peer::id);
  return found == peers_.end() ? nullptr : &*found;
}

const Peer* View::peer(NodeId id) const {
  const auto found = std::ranges::find(peers_, id, &Peer::id);
  return found == peers_.end() ? nullptr : &*found;
}

bool View::is_voter() const {
  const Peer* me = peer(self_);
  return me != nullptr && me->member.voter;
}

std::vector<NodeId> View::voters() const {
  std::vector<NodeId> ids;
  for (const Peer& candidate : peers_) {
    if (candidate.member.voter) {
      ids.push_back(candidate.id());
    }
  }
  return ids;
}

std::vector<NodeId> View::others() const {
  std::vector<NodeId> ids;
  for (const Peer& candidate : peers_) {
    if (candidate.id() != self_) {
      ids.push_back(candidate.id());
    }
  }
  return ids;
}

bool View::is_silent(const Peer& other) const {
  return other.id() != self_ && now() - other.heard > kHeartbeatPeriod * 3 / 2;
}

std::optional<TickNumber> View::best_published() const {
  std::optional<TickNumber> best;
  for (const Peer& candidate : peers_) {
    if (candidate.alive) {
      best = std::max(best, candidate.news.engine.published);
    }
  }
  return best;
}

std::string View::name_of(NodeId id) const {
  const Peer* named = peer(id);
  return named != nullptr ? named->member.name : fmt::format("node {}", id);
}

void View::on_heard(NodeId from) {
  if (Peer* sender = find(from); sender != nullptr) {
    sender->heard = now();
    sender->other_engine.reset();
  }
}

void View::on_other_engine(NodeId from, std::uint32_t version) {
  if (Peer* sender = find(from); sender != nullptr) {
    sender->other_engine = version;
  }
}

void View::note_published(TickNumber tick) {
  mine_.ever_published = std::max(mine_.ever_published, tick);
}

void View::note_news(NodeId from, const Heartbeat& news) {
  if (Peer* sender = find(from); sender != nullptr) {
    sender->news_heard = now();
    sender->introduced = true;
    if (from != self_) {
      others_news_.at(from) = news;
    }
  }
}

void View::review_reach() {
  const SteadyTime at = now();
  const Duration gap = at - std::exchange(reviewed_, at);
  for (Peer& other : peers_) {
    if (gap > kResponsiveWithin) {
      // It is this node that stood still, and the others' silence is not yet known.
      other.last_responsive = other.last_responsive + gap;
    }
    const bool hears_us = contains(other.news.hears, self_);
    other.responsive = other.id() == self_ || (hears_us && at - other.heard < kResponsiveWithin);
    if (other.responsive) {
      other.last_responsive = at;
    }
    const bool alive = at - other.last_responsive < kAliveWithin;
    if (alive != other.alive) {
      shell_.log(alive ? Severity::kInfo : Severity::kWarning,
                 fmt::format("{} is {}", other.member.name, alive ? "back" : "out of reach"));
    }
    other.alive = alive;
  }
  const auto voters = std::ranges::count_if(
      peers_, [](const Peer& other) { return other.member.voter && other.responsive; });
  if (std::cmp_greater_equal(voters, quorum()) && settings_are_newest()) {
    up_to_date_at_ = at;
  }
}

}  // namespace wam::cluster
