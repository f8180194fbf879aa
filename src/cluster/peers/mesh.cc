#include "cluster/peers/mesh.h"

#include <fmt/core.h>
#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <tuple>
#include <utility>

#include "base/contains.h"
#include "recording/lineage.h"

namespace wam::cluster {
namespace {

// A gateway sends it a little sooner, with every second block.
constexpr Duration kHeartbeatPeriod = 55ms;
// Longer than one TCP retransmission (200 ms), so that a lost packet is not a lost node.
constexpr Duration kResponsiveWithin = 300ms;
// Moving lanes costs a catch-up, so a short pause is sat out on the other copies.
constexpr Duration kAliveWithin = 1500ms;
// Longer than an election or a restart, which should turn no client away.
constexpr Duration kRevocationsKnownFor = 10s;
constexpr Duration kSettingsResend = 500ms;
constexpr Duration kSettingsToAbsent = 2s;
// A copy that is sent sooner only queues behind the last. 3 s for the largest description.
constexpr Duration kToCarryAByte = 3us;
// Further apart, reports cannot be on time through a failure.
constexpr Duration kLongestRoundTrip = 80ms;

}  // namespace

Mesh::Mesh(Shell& shell, NodeId self, recording::Settings settings, std::uint32_t engine_version)
    : shell_(shell), self_(self), settings_(std::move(settings)), refreshed_(shell.now()) {
  once_removed_.engine.version = engine_version;
  list_members();
}

void Mesh::adopt(const recording::Settings& settings) {
  if (settings.since > settings_.since) {
    if (settings_.since != Position{}) {  // What a lost history published says nothing of this one.
      TickNumber& published = mine().engine.ever_published;
      published =
          std::min(published, recording::last_common_tick(settings_.lineage, settings.lineage));
    }
    settings_ = settings;
    list_members();
  }
}

bool Mesh::settings_are_newest() const {
  return std::ranges::none_of(peers_, [&](const Peer& other) {
    return other.responsive && other.news.settings > settings_.since;
  });
}

bool Mesh::knows_revocations() const {
  return alone() || (up_to_date_at_ && now() - *up_to_date_at_ < kRevocationsKnownFor);
}

void Mesh::list_members() {
  time_to_carry_ = kToCarryAByte * std::ssize(serial::encode(settings_));
  description_in_force_ = descriptions_.keep(settings_.network);
  once_removed_ = mine();
  std::vector<Peer> peers;
  for (const recording::Member& member : settings_.members) {
    if (const Peer* known = peer(member.id); known != nullptr) {
      peers.push_back(*known);
    } else {
      const bool is_self = member.id == self_;
      peers.push_back({.news = is_self ? once_removed_ : Heartbeat{},
                       .introduced = is_self,
                       .heard = now() - kResponsiveWithin,
                       .responsive = is_self,
                       .last_responsive = now()});
    }
    peers.back().member = member;
  }
  peers_ = std::move(peers);
  mine().settings = settings_.since;
  mine().history.branch = recording::last_branch(settings_);
  shell_.apply(settings_);
}

Mesh::Peer* Mesh::find(NodeId id) {
  const auto found = std::ranges::find(peers_, id, &Peer::id);
  return found == peers_.end() ? nullptr : &*found;
}

const Mesh::Peer* Mesh::peer(NodeId id) const {
  const auto found = std::ranges::find(peers_, id, &Peer::id);
  return found == peers_.end() ? nullptr : &*found;
}

Heartbeat& Mesh::mine() {
  Peer* me = find(self_);
  return me != nullptr ? me->news : once_removed_;
}

const Heartbeat& Mesh::mine() const {
  const Peer* me = peer(self_);
  return me != nullptr ? me->news : once_removed_;
}

bool Mesh::is_voter() const {
  const Peer* me = peer(self_);
  return me != nullptr && me->member.voter;
}

std::vector<NodeId> Mesh::voters() const {
  std::vector<NodeId> ids;
  for (const Peer& candidate : peers_) {
    if (candidate.member.voter) {
      ids.push_back(candidate.id());
    }
  }
  return ids;
}

std::vector<NodeId> Mesh::others() const {
  std::vector<NodeId> ids;
  for (const Peer& candidate : peers_) {
    if (candidate.id() != self_) {
      ids.push_back(candidate.id());
    }
  }
  return ids;
}

bool Mesh::is_silent(const Peer& other) const {
  return other.id() != self_ && now() - other.heard > kHeartbeatPeriod * 3 / 2;
}

std::optional<TickNumber> Mesh::best_published() const {
  std::optional<TickNumber> best;
  for (const Peer& candidate : peers_) {
    if (candidate.alive) {
      best = std::max(best, candidate.news.engine.published);
    }
  }
  return best;
}

std::string Mesh::name_of(NodeId id) const {
  const Peer* named = peer(id);
  return named != nullptr ? named->member.name : fmt::format("node {}", id);
}

void Mesh::send(std::span<const NodeId> to, const NodeMessage& message, Channel channel) {
  SharedBytes bytes;
  for (const NodeId node : to) {
    if (node == self_) {
      own_messages_.push_back(message);
      continue;
    }
    if (!bytes && Descriptions::may_be_in(message)) {
      NodeMessage slim = message;
      const std::vector<Digest> names = descriptions_.take_out(slim);
      bytes = packed(slim, names, channel);
    } else if (!bytes) {
      bytes = packed(message, {}, channel);
    }
    shell_.send_to_node(node, channel, bytes);
  }
}

SharedBytes Mesh::packed(const NodeMessage& message, const std::vector<Digest>& descriptions,
                         Channel channel) const {
  const auto sent = channel == Channel::kLive ? std::optional(now()) : std::nullopt;
  return share(pack(kNodeFormat, std::tie(mine().engine.version, message, descriptions, sent)));
}

bool Mesh::complete(NodeMessage& message, std::span<const Digest> descriptions, NodeId from) {
  const auto missing =
      descriptions.empty() ? std::nullopt : descriptions_.put_back(message, descriptions);
  if (missing) {
    seek_description(*missing, from);
  }
  return !missing;
}

void Mesh::seek_description(Digest name, NodeId holder) {
  const auto holds = [&](const Peer& other) {
    return other.id() != self_ && other.responsive && contains(other.news.descriptions, name);
  };
  const Peer* named = peer(holder);
  const auto other = std::ranges::find_if(peers_, holds);
  if (const auto fetch = descriptions_.seek(name)) {
    send((named != nullptr && holds(*named)) || other == peers_.end() ? holder : other->id(),
         *fetch);
  }
}

void Mesh::send(NodeId to, const NodeMessage& message, Channel channel) {
  send(std::span(&to, 1), message, channel);
}

std::optional<NodeMessage> Mesh::take_own_message() {
  if (own_messages_.empty()) {
    return std::nullopt;
  }
  NodeMessage message = std::move(own_messages_.front());
  own_messages_.pop_front();
  return message;
}

void Mesh::on_heard(NodeId from) {
  if (Peer* sender = find(from); sender != nullptr) {
    sender->heard = now();
    sender->other_engine.reset();
  }
}

void Mesh::on_other_engine(NodeId from, std::uint32_t version) {
  if (Peer* sender = find(from); sender != nullptr) {
    sender->other_engine = version;
  }
}

void Mesh::note_seconded(NodeId node, TickNumber tick) {
  if (Peer* told = find(node); told != nullptr) {
    told->seconded_through = std::max(told->seconded_through, tick);
  }
}

void Mesh::on_heartbeat(NodeId from, const Heartbeat& news) {
  Peer* sender = find(from);
  if (sender == nullptr) {
    return;
  }
  sender->news = news;
  links_.on_news(from, news.life, news.links, mine().life, now());
  sender->news_heard = now();
  sender->introduced = true;
  if (news.settings < settings_.since && now() - sender->settings_sent >= kSettingsResend) {
    sender->settings_sent = now();
    send(from, settings_);
  }
}

void Mesh::refresh() {
  const SteadyTime at = now();
  const Duration gap = at - std::exchange(refreshed_, at);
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
  review_links();
}

void Mesh::review_links() {
  boost::container::small_vector<NodeId, 48> in_reach;
  boost::container::small_vector<Duration, 4> to_voters;
  for (const Peer& other : peers_) {
    if (other.responsive && other.id() != self_) {
      in_reach.push_back(other.id());
    }
    if (other.responsive && other.member.voter) {
      to_voters.push_back(links_.round_trip(other.id()));
    }
  }
  links_.review({in_reach.data(), in_reach.size()}, now());
  std::ranges::sort(to_voters);
  if (to_voters.size() >= quorum()) {
    round_trip_ = std::min(to_voters[quorum() - 1], kLongestRoundTrip);
  }
}

bool Mesh::fresh_traffic_fills_links() const {
  return links_.are_full() && std::ranges::none_of(peers_, [](const Peer& each) {
           return each.responsive && each.news.blocks.hold_backlog;
         });
}

void Mesh::beat(Duration within) {
  if (now() + within < next_heartbeat_) {
    return;
  }
  next_heartbeat_ = now() + kHeartbeatPeriod;
  Heartbeat& news = mine();
  news.wall_clock = shell_.wall_clock();
  news.links = links_.news(now());
  news.descriptions = descriptions_.held(description_in_force_);
  news.hears.clear();
  for (Peer& other : peers_) {
    if (other.id() == self_) {
      other.news_heard = now();
    } else if (now() - other.heard < kResponsiveWithin) {
      news.hears.push_back(other.id());
    }
  }
  send(others(), news);
  // On a starved node it is not the links that make messages wait.
  if (const auto queued = links_.queued(now()); queued && !news.may_be_starved) {
    send(others(), *queued, Channel::kBulk);
  }
  send_settings_to_absent();
}

// A member that has lost its disk knows only the peers in its cluster file. If those have all been
// retired, it sends no heartbeat that could be answered, and can fetch nothing.
void Mesh::send_settings_to_absent() {
  if (!is_voter() || settings_.since == Position{}) {
    return;
  }
  for (Peer& other : peers_) {
    // At a cold start, founding may be waiting for it.
    const bool yet_to_speak =
        !other.introduced && now() - other.last_responsive > kResponsiveWithin;
    const Duration gap =
        std::max(other.alive ? kSettingsResend : kSettingsToAbsent, time_to_carry_);
    if ((!other.alive || yet_to_speak) && now() - other.settings_sent >= gap) {
      other.settings_sent = now();
      shell_.send_to_node(other.id(), Channel::kBulk, packed(settings_, {}, Channel::kBulk));
    }
  }
}

void Mesh::count(std::string_view name, std::uint64_t amount) {
  const auto found = counters_.find(name);
  (found != counters_.end() ? found->second : counters_[std::string(name)]) += amount;
}

}  // namespace wam::cluster
