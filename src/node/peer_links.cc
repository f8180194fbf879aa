#include "node/peer_links.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <array>

#include "cluster/node.h"
#include "net/dialler.h"
#include "net/members.h"

namespace wam::node {
namespace {

// TCP resends after 0.2, 0.6, 1.4, 3.0 s and so on, and after an outage would sit out the rest of
// its wait and then deliver old news. So a silent connection is dropped after the second resend,
// and each attempt to connect gets only one SYN. journal/node-links.md has the measurements.
constexpr Duration kLiveSilence = 700ms;
constexpr Duration kBulkSilence = 2s;
// Three fit in the shorter silence. In a large cluster more would be a quarter of all packets.
constexpr Duration kKeepAlive = 200ms;
constexpr Duration kQuietKeepAlive = 600ms;  // A bulk link is idle nearly all the time.
constexpr Duration kConnectTimeout = 250ms;
constexpr Duration kLiveShelfLife = 500ms;
// For each channel, shared out among the links so that a stalled peer cannot use up the others'.
constexpr std::size_t kMaxUnsentBytes = 128 << 20;
constexpr std::size_t kLeastSharers = 2;
constexpr Duration kBetweenComplaints = 10s;
// Nodes start and restart a little apart, which is no news.
constexpr Duration kOutageWorthLogging = 3s;

net::DiallerOptions dialler_options(cluster::Channel channel, std::vector<std::string> revoked) {
  const bool live = channel == cluster::Channel::kLive;
  return {.connection = {.max_message_bytes = kEnvelopeOverhead,
                         .max_unsent_bytes = kMaxUnsentBytes,
                         .idle_timeout = live ? kLiveSilence : kBulkSilence,
                         .max_queue_wait = live ? kLiveShelfLife : 0s,
                         .keep_alive = kBulkSilence / 4},
          .connect_timeout = kConnectTimeout,
          .handshake_timeout = 2s,
          .first_retry = 10ms,
          .longest_retry = 80ms,
          .revoked = std::move(revoked)};
}

}  // namespace

net::ConnectionOptions peer_receiver_options() {
  return {.max_message_bytes = cluster::kMaxNodeMessageBytes,
          .max_unsent_bytes = 1024,
          .idle_timeout = kBulkSilence,
          .keep_alive = kKeepAlive,
          .quiet_keep_alive = kQuietKeepAlive};
}

class PeerLinks::Link {
 public:
  Link(net::Loop& loop, const net::Credentials& credentials, const recording::Member& node,
       const std::vector<std::string>& revoked, std::function<void()> on_refused)
      : live_(loop, credentials, node, dialler_options(cluster::Channel::kLive, revoked),
              {.on_open = [this] { opened(); },
               .on_closed = [this](const std::string& reason) { failed(reason); }}),
        bulk_(loop, credentials, node, dialler_options(cluster::Channel::kBulk, revoked), {}),
        proven_(loop),
        on_refused_(std::move(on_refused)) {}

  [[nodiscard]] bool leads_to(const recording::Member& node) const {
    return node.host == live_.node().host && node.port == live_.node().port;
  }

  void set_revoked(const std::vector<std::string>& serials) {
    live_.set_revoked(serials);
    bulk_.set_revoked(serials);
  }

  void send(cluster::Channel channel, SharedBytes message, std::size_t max_unsent_bytes) {
    net::Dialler& dialler = channel == cluster::Channel::kLive ? live_ : bulk_;
    // One checkpoint may be more than a link's share, and must not shut out what follows it.
    std::size_t& largest = largest_queued_.at(static_cast<std::size_t>(channel));
    largest = std::min(largest, dialler.unsent_bytes());
    if (dialler.unsent_bytes() - largest < max_unsent_bytes) {
      largest = std::max(largest, message->size());
      dialler.send(std::move(message));
      return;
    }
    ++dropped_;
    if (const SteadyTime now = net::steady_now(); now >= next_complaint_) {
      next_complaint_ = now + kBetweenComplaints;
      spdlog::warn("{} does not keep up, and {} messages to it have been dropped so far",
                   live_.node().name, dropped_);
    }
  }

 private:
  void opened() {
    open_ = true;
    proven_.after(1s, [this] { recovered(); });
  }

  void failed(const std::string& reason) {
    // Before the handshake is over, anyone on the path could have said so.
    if (std::exchange(open_, false) && reason == net::kWeAreRevoked) {
      on_refused_();
    }
    proven_.cancel();
    const SteadyTime now = net::steady_now();
    failing_since_ = failing_since_.value_or(now);
    if (now - *failing_since_ >= kOutageWorthLogging && !std::exchange(logged_, true)) {
      spdlog::warn("cannot reach {} at {}: {}", live_.node().name, net::address_text(live_.node()),
                   reason);
    }
  }

  void recovered() {
    failing_since_.reset();
    if (std::exchange(logged_, false)) {
      spdlog::info("reached {} again", live_.node().name);
    }
  }

  net::Dialler live_;
  net::Dialler bulk_;
  net::Timer proven_;
  std::function<void()> on_refused_;
  std::array<std::size_t, 2> largest_queued_{};  // In bytes, for each channel.
  bool open_ = false;
  std::optional<SteadyTime> failing_since_;
  bool logged_ = false;
  std::uint64_t dropped_ = 0;
  SteadyTime next_complaint_;
};

PeerLinks::PeerLinks(net::Loop& loop, net::Credentials credentials,
                     std::function<void()> on_shut_out)
    : loop_(loop), on_shut_out_(std::move(on_shut_out)), credentials_(std::move(credentials)) {}

PeerLinks::~PeerLinks() = default;

void PeerLinks::apply(const recording::Settings& settings) {
  std::erase_if(links_, [&](const auto& link) {
    const recording::Member* member = settings.member(link.first);
    return member == nullptr || !link.second->leads_to(*member);
  });
  for (const recording::Member& member : settings.members) {
    if (const auto found = links_.find(member.id); found != links_.end()) {
      found->second->set_revoked(settings.revoked);
    } else if (member.id != credentials_.holder().number) {
      links_[member.id] = std::make_unique<Link>(loop_, credentials_, member, settings.revoked,
                                                 [this, id = member.id] { refused_by(id); });
    }
  }
}

void PeerLinks::refused_by(cluster::NodeId node) {
  refusers_.insert(node);
  if (refusers_.size() >= 2 && on_shut_out_) {
    on_shut_out_();
  }
}

void PeerLinks::send(cluster::NodeId node, cluster::Channel channel, SharedBytes message) {
  if (const auto found = links_.find(node); found != links_.end()) {
    found->second->send(channel, std::move(message),
                        kMaxUnsentBytes / std::max(links_.size(), kLeastSharers));
  }
}

}  // namespace wam::node
