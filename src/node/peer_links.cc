#include "node/peer_links.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <array>
#include <optional>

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
constexpr Duration kLiveKeepAlive = 200ms;  // Heartbeats leave no need for one.
constexpr Duration kBulkKeepAlive = kBulkSilence / 4;
constexpr Duration kConnectTimeout = 250ms;
constexpr Duration kLiveShelfLife = 500ms;
// For each channel, shared out among the links so that a stalled peer cannot use up the others'.
constexpr std::size_t kMaxUnsentBytes = 128 << 20;
constexpr std::size_t kLeastSharers = 2;
constexpr Duration kBetweenComplaints = 10s;
// Nodes start and restart a little apart, which is no news.
constexpr Duration kOutageWorthLogging = 3s;

constexpr Format kLiveLinkFormat{{'W', 'L', 'L'}, 1};  // Empty, and the first on such a link.

constexpr net::ConnectionOptions kBulkSender{.max_message_bytes = kEnvelopeOverhead,
                                             .max_unsent_bytes = kMaxUnsentBytes,
                                             .idle_timeout = kBulkSilence,
                                             .keep_alive = kBulkKeepAlive};

net::DiallerOptions dialler_options(const net::ConnectionOptions& connection,
                                    std::vector<std::string> revoked) {
  return {.connection = connection,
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
          .keep_alive = kBulkKeepAlive};
}

bool opens_live_link(ByteView message) {
  return message.size() == kEnvelopeOverhead &&
         read_envelope_header(message).format == kLiveLinkFormat;
}

net::ConnectionOptions live_link_options() {
  return {.max_message_bytes = cluster::kMaxNodeMessageBytes,
          .max_unsent_bytes = kMaxUnsentBytes,
          .idle_timeout = kLiveSilence,
          .max_queue_wait = kLiveShelfLife,
          .keep_alive = kLiveKeepAlive};
}

class PeerLinks::Link {
 public:
  Link(PeerLinks& owner, const recording::Member& node, const std::vector<std::string>& revoked)
      : owner_(owner),
        bulk_(owner.loop_, owner.credentials_, node, dialler_options(kBulkSender, revoked),
              {.on_open = [this] { opened(); },
               .on_closed = [this](const std::string& reason) { failed(reason); }}),
        proven_(owner.loop_) {
    if (node.id < owner.credentials_.holder().number) {
      live_.emplace(owner.loop_, owner.credentials_, node,
                    dialler_options(live_link_options(), revoked),
                    net::DiallerHandlers{
                        .on_open = [this] { live_.value().send(share(wrap(kLiveLinkFormat, {}))); },
                        .on_message =
                            [&handlers = owner.handlers_, id = node.id](ByteView message) {
                              if (handlers.on_message) {
                                handlers.on_message(id, message);
                              }
                            }});
    }
  }

  [[nodiscard]] bool leads_to(const recording::Member& node) const {
    return node.host == bulk_.node().host && node.port == bulk_.node().port;
  }

  void set_revoked(const std::vector<std::string>& serials) {
    bulk_.set_revoked(serials);
    if (live_) {
      live_->set_revoked(serials);
    }
  }

  void send(cluster::NodeId node, cluster::Channel channel, SharedBytes message) {
    if (channel == cluster::Channel::kBulk) {
      send_by(bulk_, channel, std::move(message));
    } else if (live_) {
      send_by(*live_, channel, std::move(message));
    } else if (const auto& link_from = owner_.handlers_.live_link_from;
               net::Connection* const link = link_from ? link_from(node) : nullptr) {
      send_by(*link, channel, std::move(message));
    }
  }

 private:
  void send_by(auto& link, cluster::Channel channel, SharedBytes message) {
    // One checkpoint may be more than a link's share, and must not shut out what follows it.
    std::size_t& largest = largest_queued_.at(static_cast<std::size_t>(channel));
    const std::size_t unsent = link.unsent_bytes();
    largest = std::min(largest, unsent);
    if (unsent - largest < kMaxUnsentBytes / std::max(owner_.links_.size(), kLeastSharers)) {
      largest = std::max(largest, message->size());
      link.send(std::move(message));
      return;
    }
    ++dropped_;
    if (const SteadyTime now = net::steady_now(); now >= next_complaint_) {
      next_complaint_ = now + kBetweenComplaints;
      spdlog::warn("{} does not keep up, and {} messages to it have been dropped so far",
                   bulk_.node().name, dropped_);
    }
  }

  void opened() {
    open_ = true;
    proven_.after(1s, [this] { recovered(); });
  }

  void failed(const std::string& reason) {
    // Before the handshake is over, anyone on the path could have said so.
    if (std::exchange(open_, false) && reason == net::kWeAreRevoked) {
      owner_.refused_by(bulk_.node().id);
    }
    proven_.cancel();
    const SteadyTime now = net::steady_now();
    failing_since_ = failing_since_.value_or(now);
    if (now - *failing_since_ >= kOutageWorthLogging && !std::exchange(logged_, true)) {
      spdlog::warn("cannot reach {} at {}: {}", bulk_.node().name, net::address_text(bulk_.node()),
                   reason);
    }
  }

  void recovered() {
    failing_since_.reset();
    if (std::exchange(logged_, false)) {
      spdlog::info("reached {} again", bulk_.node().name);
    }
  }

  PeerLinks& owner_;
  net::Dialler bulk_;
  std::optional<net::Dialler> live_;
  net::Timer proven_;
  std::array<std::size_t, 2> largest_queued_{};  // In bytes, for each channel.
  bool open_ = false;
  std::optional<SteadyTime> failing_since_;
  bool logged_ = false;
  std::uint64_t dropped_ = 0;
  SteadyTime next_complaint_;
};

PeerLinks::PeerLinks(net::Loop& loop, net::Credentials credentials, PeerLinkHandlers handlers)
    : loop_(loop), handlers_(std::move(handlers)), credentials_(std::move(credentials)) {}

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
      links_[member.id] = std::make_unique<Link>(*this, member, settings.revoked);
    }
  }
}

void PeerLinks::refused_by(cluster::NodeId node) {
  refusers_.insert(node);
  if (refusers_.size() >= 2 && handlers_.on_shut_out) {
    handlers_.on_shut_out();
  }
}

void PeerLinks::send(cluster::NodeId node, cluster::Channel channel, SharedBytes message) {
  if (const auto found = links_.find(node); found != links_.end()) {
    found->second->send(node, channel, std::move(message));
  }
}

}  // namespace wam::node
