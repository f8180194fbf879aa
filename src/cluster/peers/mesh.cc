#include "cluster/peers/mesh.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <utility>

#include "base/contains.h"

namespace wam::cluster {
namespace {

constexpr Duration kSettingsResend = 500ms;
constexpr Duration kSettingsToAbsent = 2s;
// A copy that is sent sooner only queues behind the last. 3 s for the largest description.
constexpr Duration kToCarryAByte = 3us;
// Further apart, reports cannot be on time through a failure.
constexpr Duration kLongestRoundTrip = 80ms;

}  // namespace

Mesh::Mesh(Shell& shell, NodeId self, recording::Settings settings, std::uint32_t engine_version)
    : View(shell, self, std::move(settings), engine_version) {
  apply_settings();
}

void Mesh::adopt(const recording::Settings& settings) {
  if (settings.since > this->settings().since) {
    set_settings(settings);
    apply_settings();
  }
}

void Mesh::apply_settings() {
  time_to_carry_ = kToCarryAByte * std::ssize(serial::encode(settings()));
  description_in_force_ = descriptions_.keep(settings().network);
  shell().apply(settings());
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
    return other.id() != self() && other.responsive && contains(other.news.descriptions, name);
  };
  const Peer* named = peer(holder);
  const auto other = std::ranges::find_if(peers(), holds);
  if (named == nullptr || !holds(*named)) {
    holder = other != peers().end() ? other->id() : holder;
  }
  descriptions_.seek(name, holder);
}

Blobs::Holders Mesh::in_reach(const Blobs::Holders& holders) const {
  Blobs::Holders reached;
  for (std::size_t turn = 0; turn < holders.size(); ++turn) {
    const Peer* holder = peer(holders[(self() + turn) % holders.size()]);
    if (holder != nullptr && holder->responsive && holder->id() != self()) {
      reached.push_back(holder->id());
    }
  }
  return reached;
}

void Mesh::send_for_blobs(NodeId to, const Blobs::Message& message) {
  if (const auto* fetch = std::get_if<FetchBlobs>(&message)) {
    send(to, *fetch);
  } else {
    send(to, std::get<BlobSlices>(message), Channel::kBulk);
  }
}

void Mesh::on_heartbeat(NodeId from, const Heartbeat& news) {
  if (peer(from) == nullptr) {
    return;
  }
  note_news(from, news);
  links_.on_news(from, news.life, news.links, mine().life, now());
  if (news.settings < settings().since && now() - settings_sent_[from] >= kSettingsResend) {
    settings_sent_[from] = now();
    send(from, settings());
  }
}

void Mesh::refresh() {
  review_reach();
  review_links();
  blobs_.tidy();
}

void Mesh::review_links() {
  boost::container::small_vector<NodeId, 48> in_reach;
  boost::container::small_vector<Duration, 4> to_voters;
  std::size_t most_heard = 0;
  for (const Peer& other : peers()) {
    if (other.responsive && other.id() != self()) {
      in_reach.push_back(other.id());
      most_heard = std::max(most_heard, other.news.hears.size());
    }
    if (other.responsive && other.member.voter) {
      to_voters.push_back(links_.round_trip(other.id()));
    }
  }
  links_.on_running(now(), mine().load.may_be_starved);
  links_.review({in_reach.data(), in_reach.size()}, std::max(in_reach.size(), most_heard), now());
  std::ranges::sort(to_voters);
  if (to_voters.size() >= quorum()) {
    round_trip_ = std::min(to_voters[quorum() - 1], kLongestRoundTrip);
  }
}

bool Mesh::fresh_traffic_fills_links() const { return links_.are_full() && !backlog_flows(); }

bool Mesh::backlog_flows() const {
  return std::ranges::any_of(
      peers(), [](const Peer& each) { return each.responsive && each.news.gateway.holds_backlog; });
}

void Mesh::beat(Duration within) {
  if (now() + within < next_heartbeat_) {
    return;
  }
  next_heartbeat_ = now() + kHeartbeatPeriod;
  Heartbeat& news = own_news();
  news.wall_clock = shell().wall_clock();
  news.links = links_.news(now());
  news.descriptions = descriptions_.held(description_in_force_);
  news.hears.clear();
  for (const Peer& other : peers()) {
    if (other.id() != self() && now() - other.heard < kResponsiveWithin) {
      news.hears.push_back(other.id());
    }
  }
  note_news(self(), news);
  send(others(), news);
  if (const auto queued = links_.queued(now())) {
    send(others(), *queued, Channel::kBulk);
  }
  send_settings_to_absent();
}

// A member that has lost its disk knows only the peers in its cluster file. If those have all been
// retired, it sends no heartbeat that could be answered, and can fetch nothing.
void Mesh::send_settings_to_absent() {
  if (!is_voter() || settings().since == Position{}) {
    return;
  }
  for (const Peer& other : peers()) {
    // At a cold start, founding may be waiting for it.
    const bool yet_to_speak =
        !other.introduced && now() - other.last_responsive > kResponsiveWithin;
    const Duration gap =
        std::max(other.alive ? kSettingsResend : kSettingsToAbsent, time_to_carry_);
    if ((!other.alive || yet_to_speak) && now() - settings_sent_[other.id()] >= gap) {
      settings_sent_[other.id()] = now();
      transport_.send_whole(other.id(), settings());
    }
  }
}

void Mesh::count(std::string_view name, std::uint64_t amount) {
  const auto found = counters_.find(name);
  (found != counters_.end() ? found->second : counters_[std::string(name)]) += amount;
}

}  // namespace wam::cluster
