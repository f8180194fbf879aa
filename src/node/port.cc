#include "node/port.h"

#include <spdlog/spdlog.h>
#include <algorithm>

#include "base/contains.h"
#include "cluster/ingest/station_protocol.h"
#include "net/members.h"
#include "node/certificate.h"
#include "node/peer_links.h"

namespace wam::node {
namespace {

using cluster::ClientId;
using net::Role;

constexpr Duration kClientSilence = 30s;
constexpr Duration kBetweenComplaints = 10s;
// However stations flood, the other nodes are heard this often.
constexpr Duration kStationsTurn = 500us;
// Half of the window that TCP starts with. A sender of more may be waiting for room, and cannot be
// left until the next round.
constexpr std::size_t kMuchInput = 32 << 10;
constexpr Duration kStreamingGap = 1ms;

struct Allowance {
  net::ConnectionOptions connection;
  std::size_t connections = 0;  // For one certificate.
  // One machine holds the certificate, so its oldest connection is probably dead. Otherwise the
  // newcomer is refused, which keeps those that are working.
  bool newest_wins = false;
};

Allowance allowance_of(Role role) {
  constexpr net::ConnectionOptions kUploads{.max_message_bytes = cluster::kMaxUploadBytes,
                                            .max_unsent_bytes = 1 << 20,
                                            .idle_timeout = kClientSilence,
                                            .served = true};
  switch (role) {
    case Role::kNode:
      return {peer_receiver_options(), 8, true};
    case Role::kStation:
      return {kUploads, 8, true};
    case Role::kConcentrator:
      return {kUploads, 8192};
    case Role::kConsumer:  // Says nothing after subscribing, so it has no time-out.
      return {{.max_message_bytes = 1024, .max_unsent_bytes = 64 << 20}, 256};
    case Role::kOperator:
      break;
  }
  return {{.idle_timeout = kClientSilence}, 64};
}

cluster::Identity identity_of(const net::Holder& holder) {
  using Kind = cluster::Identity::Role;
  switch (holder.role) {
    case Role::kStation:
      return {Kind::kStation, holder.number};
    case Role::kConcentrator:
      return {Kind::kStation};
    case Role::kOperator:
      return {Kind::kOperator};
    default:
      return {Kind::kConsumer};
  }
}

}  // namespace

net::IsRevoked barred_by(const recording::Settings& settings) {
  return std::bind_front(net::is_shut_out,
                         recording::Settings{.members = settings.members,
                                             .next_node_id = settings.next_node_id,
                                             .revoked = settings.revoked,
                                             .revoked_holders = settings.revoked_holders});
}

Port::Port(net::Loop& loop, const net::Credentials& credentials, const PortOptions& options,
           PortHandlers handlers)
    : loop_(loop),
      max_clients_(options.max_clients),
      handlers_(std::move(handlers)),
      is_barred_(options.listener.is_revoked),
      teller_(loop),
      round_timer_(loop),
      streaming_timer_(loop),
      listener_(loop, credentials, options.listener, std::bind_front(&Port::accept, this)) {}

void Port::apply(const recording::Settings& settings) {
  is_barred_ = barred_by(settings);
  listener_.set_revoked(is_barred_);
  std::vector<ClientId> barred;
  for (const auto& [id, connection] : connections_) {
    if (is_barred_(connection->peer())) {
      barred.push_back(id);
    }
  }
  for (const ClientId id : barred) {
    drop(id);
  }
}

void Port::serve_stations() {
  if (round_.empty()) {
    round_.assign(stations_.begin(), stations_.end());
    round_began_ = net::steady_now();
  }
  go_on_with_round();
}

void Port::go_on_with_round() {
  for (const SteadyTime end = net::steady_now() + kStationsTurn; !round_.empty();) {
    if (net::steady_now() > end) {
      round_timer_.at({}, [this] { go_on_with_round(); });
      return;
    }
    serve(round_.back());
    round_.pop_back();
  }
  round_timer_.cancel();
  const Duration took = std::min(net::steady_now() - round_began_, engine::kTickLength);
  // It settles where few rounds take longer, since a station that is left over waits a whole tick.
  usual_round_ += (took - usual_round_) / (took > usual_round_ ? 4 : 32);
}

void Port::serve(ClientId id) {
  net::Connection* connection = find(id);
  if (connection == nullptr || connection->serve() < kMuchInput || contains(streaming_, id)) {
    return;
  }
  if (streaming_.empty()) {
    streaming_timer_.after(kStreamingGap, [this] { serve_streams(); });
  }
  streaming_.push_back(id);
}

void Port::serve_streams() {
  const SteadyTime end = net::steady_now() + kStationsTurn;
  for (std::size_t left = streaming_.size(); left > 0 && net::steady_now() <= end; --left) {
    const ClientId id = streaming_.front();
    streaming_.pop_front();
    serve(id);
  }
  if (!streaming_.empty()) {
    streaming_timer_.after(kStreamingGap, [this] { serve_streams(); });
  }
}

void Port::send(ClientId client, SharedBytes message) {
  net::Connection* connection = find(client);
  if (connection == nullptr) {
    return;
  }
  if (!connection->send(std::move(message))) {
    complain(connection->peer(), "was dropped, because it does not read");
    drop(client);
  }
}

std::size_t Port::unsent_bytes(ClientId client) const {
  const net::Connection* connection = find(client);
  return connection != nullptr ? connection->unsent_bytes() : 0;
}

void Port::pause(ClientId client, bool paused) {
  if (net::Connection* connection = find(client)) {
    connection->pause(paused);
  }
}

void Port::close(ClientId client) {
  std::erase(untold_, client);
  if (net::Connection* connection = find(client)) {
    connection->close();
    forget(client);
  }
}

void Port::accept(std::unique_ptr<net::SecureSocket> socket, const net::Holder& holder) {
  if (is_barred_ && is_barred_(holder)) {  // Since its handshake.
    return;
  }
  if (!make_room(holder)) {
    complain(holder, "was refused, because there are too many connections");
    return;
  }
  const ClientId id = next_id_++;
  net::ConnectionHandlers handlers{
      .on_message = [this, id](ByteView message) { handlers_.on_client_message(id, message); },
      .on_closed =
          [this, id](const std::string& reason) {
            const net::Holder& peer = find(id)->peer();
            spdlog::debug("{} {} left: {}", net::role_name(peer.role), peer.name, reason);
            drop(id);
          }};
  if (holder.role == Role::kNode) {
    handlers.on_message = [this, from = static_cast<cluster::NodeId>(holder.number)](
                              ByteView message) { handlers_.on_node_message(from, message); };
  }
  const net::ConnectionOptions options = allowance_of(holder.role).connection;
  connections_[id] =
      std::make_unique<net::Connection>(loop_, std::move(socket), options, std::move(handlers));
  if (options.served) {
    stations_.insert(id);
  }
  by_serial_[holder.serial].insert(id);
  if (holder.role != Role::kNode) {
    cluster::Identity identity = identity_of(holder);
    identity.certificate = certificate_of(holder);
    handlers_.on_client_opened(id, identity);
  }
}

bool Port::make_room(const net::Holder& holder) {
  const Allowance allowance = allowance_of(holder.role);
  const auto same = by_serial_.find(holder.serial);
  if (same != by_serial_.end() && same->second.size() >= allowance.connections) {
    if (!allowance.newest_wins) {
      return false;
    }
    drop(*same->second.begin());
  }
  return connections_.size() < max_clients_ || holder.role == Role::kNode ||
         holder.role == Role::kOperator;
}

net::Connection* Port::find(ClientId id) const {
  const auto found = connections_.find(id);
  return found != connections_.end() ? found->second.get() : nullptr;
}

// The logic is told on a later turn, because this may be inside one of its calls.
void Port::drop(ClientId id) {
  if (find(id)->peer().role != Role::kNode) {
    untold_.push_back(id);
    teller_.at({}, [this] {
      while (!untold_.empty()) {
        const ClientId gone = untold_.back();
        untold_.pop_back();
        handlers_.on_client_closed(gone);
      }
    });
  }
  forget(id);
}

void Port::forget(ClientId id) {
  const auto same = by_serial_.find(find(id)->peer().serial);
  same->second.erase(id);
  if (same->second.empty()) {
    by_serial_.erase(same);
  }
  stations_.erase(id);
  connections_.erase(id);
}

void Port::complain(const net::Holder& holder, const std::string& what) {
  if (const SteadyTime now = net::steady_now(); now >= next_complaint_) {
    next_complaint_ = now + kBetweenComplaints;
    spdlog::warn("{} {} (certificate {}) {}", net::role_name(holder.role), holder.name,
                 holder.serial, what);
  }
}

}  // namespace wam::node
