#include "node/port.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <optional>

#include "net/certificate.h"
#include "net/members.h"
#include "node/peer_links.h"

namespace wam::node {
namespace {

using cluster::ClientId;
using net::Role;

constexpr std::size_t kMostUnsentOfAFeed = 64 << 20;
constexpr Duration kBetweenExpiries = 5s;
constexpr Duration kBetweenComplaints = 10s;

struct Allowance {
  std::optional<net::ConnectionOptions> connection;  // None: one of the StationLines.
  std::size_t connections = 0;                       // For one certificate.
  // One machine holds the certificate, so its oldest connection is probably dead. Otherwise the
  // newcomer is refused, which keeps those that are working.
  bool newest_wins = false;
};

Allowance allowance_of(Role role) {
  switch (role) {
    case Role::kNode:
      return {peer_receiver_options(), 8, true};
    case Role::kStation:
      return {std::nullopt, 8, true};
    case Role::kConcentrator:
      return {std::nullopt, 8192};
    case Role::kConsumer:  // Says nothing after subscribing, so it has no time-out.
      return {
          net::ConnectionOptions{.max_message_bytes = 1024, .max_unsent_bytes = kMostUnsentOfAFeed},
          256};
    default:
      break;
  }
  return {net::ConnectionOptions{.max_unsent_bytes = kMostUnsentOfAFeed}, 64};  // May subscribe.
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
    case Role::kMaintainer:
      return {Kind::kMaintainer};
    case Role::kViewer:
    case Role::kArchivist:
      return {Kind::kViewer};
    case Role::kAuthority:
      return {Kind::kAuthority};
    default:
      return {Kind::kConsumer};
  }
}

}  // namespace

net::IsRevoked barred_by(const recording::Settings& settings) {
  return std::bind_front(net::is_shut_out, net::keys_only(settings));
}

Port::Port(net::Loop& loop, const net::Credentials& credentials, const PortOptions& options,
           PortHandlers handlers)
    : loop_(loop),
      options_(options),
      handlers_(std::move(handlers)),
      is_barred_(options.listener.is_revoked),
      teller_(loop),
      listener_(loop, credentials, options.listener, std::bind_front(&Port::accept, this)) {}

void Port::apply(const recording::Settings& settings, const recording::Settings& earlier) {
  is_barred_ = [now = barred_by(settings), once = barred_by(earlier)](const net::Holder& holder) {
    return now(holder) || (holder.role != net::Role::kNode && once(holder));
  };
  listener_.set_revoked(is_barred_);
  if (handlers_.history != nullptr) {
    handlers_.history->set_barred(is_barred_);
  }
  listener_.set_members(settings.members);
  drop_those_shut_out();
}

// TLS looks at a certificate's dates only in the handshake. The wall clock may have stepped since,
// so the time that was then left must have passed too.
void Port::drop_those_shut_out() {
  expiry_timer_.after(kBetweenExpiries, [this] { drop_those_shut_out(); });
  const WallTime now = options_.wall_clock();
  std::vector<ClientId> barred;
  for (const auto& [id, caller] : callers_) {
    if ((caller.holder.expires < now && caller.valid_until < net::steady_now()) ||
        is_barred_(caller.holder)) {
      barred.push_back(id);
    }
  }
  for (const ClientId id : barred) {
    drop(id);
  }
}

void Port::serve_stations_by(SteadyTime seal) {
  for (StationThread& thread : station_threads_) {
    thread.lines.serve_by(seal);
  }
}

bool Port::has_served_stations() {
  return std::ranges::all_of(station_threads_, [](auto& one) { return one.lines.has_served(); });
}

bool Port::collect_uploads(std::size_t enough_bytes) {
  const auto has_more = [](const StationThread& thread) { return thread.lines.has_uncollected(); };
  const bool anew = std::ranges::none_of(station_threads_, has_more);
  for (StationThread& thread : station_threads_) {
    if (anew) {
      thread.lines.fetch_news();
    }
    thread.lines.collect(enough_bytes);
  }
  return std::ranges::none_of(station_threads_, has_more);
}

Port::StationThread& Port::emptiest_thread() {
  const auto emptiest = std::ranges::min_element(station_threads_, {}, &StationThread::count);
  if (emptiest != station_threads_.end() &&
      (emptiest->count < options_.lines_for_a_thread ||
       station_threads_.size() >= options_.most_station_threads)) {
    return *emptiest;
  }
  const auto on_message = [this](ClientId id, ByteView message) {
    if (callers_.contains(id)) {
      handlers_.on_client_message(id, message);
    }
  };
  return station_threads_.emplace_back(
      StationLines::Handlers{on_message, std::bind_front(&Port::on_closed, this)});
}

void Port::send(ClientId client, SharedBytes message) {
  const Caller* caller = find(client);
  if (caller == nullptr) {
    return;
  }
  if (!caller->connection) {
    caller->thread->lines.send(client, *message);
  } else if (!caller->connection->send(std::move(message))) {
    complain(caller->holder, "was dropped, because it does not read");
    drop(client);
  }
}

std::size_t Port::unsent_bytes(ClientId client) const {
  const Caller* caller = find(client);
  return caller != nullptr && caller->connection ? caller->connection->unsent_bytes() : 0;
}

cluster::Transit Port::transit(ClientId client) const {
  const Caller* caller = find(client);
  if (caller == nullptr || !caller->connection) {
    return {};
  }
  return {caller->connection->undelivered_bytes(), caller->connection->least_round_trip()};
}

void Port::pause(ClientId client, bool paused) {
  if (const Caller* caller = find(client)) {
    caller->connection ? caller->connection->pause(paused)
                       : caller->thread->lines.pause(client, paused);
  }
}

void Port::close(ClientId client) {
  std::erase(untold_, client);
  if (const Caller* caller = find(client)) {
    if (caller->connection) {
      caller->connection->close();
    }
    forget(client);
  }
}

void Port::accept(std::unique_ptr<net::SecureSocket> socket, const net::Holder& holder) {
  if (is_barred_ && is_barred_(holder)) {  // Since its handshake.
    return;
  }
  if (socket->tls->claims().reads_history && handlers_.history != nullptr) {
    handlers_.history->accept(std::move(socket));
    return;
  }
  if (!make_room(holder)) {
    complain(holder, "was refused, because there are too many connections");
    return;
  }
  const ClientId id = next_id_++;
  Caller& caller =
      callers_[id] = {holder, net::steady_now() + (holder.expires - options_.wall_clock())};
  if (const auto options = allowance_of(holder.role).connection) {
    caller.connection = std::make_unique<net::Connection>(loop_, std::move(socket), *options,
                                                          handlers_for(id, holder));
  } else {
    caller.thread = &emptiest_thread();
    caller.thread->lines.add(id, std::move(socket));
    ++caller.thread->count;
  }
  by_serial_[holder.serial].insert(id);
  if (holder.role != Role::kNode) {
    cluster::Identity identity = identity_of(holder);
    identity.certificate = net::certificate_of(holder);
    handlers_.on_client_opened(id, identity);
  }
}

net::ConnectionHandlers Port::handlers_for(ClientId id, const net::Holder& holder) {
  net::ConnectionHandlers handlers{
      .on_message = [this, id](ByteView message) { handlers_.on_client_message(id, message); },
      .on_closed = std::bind_front(&Port::on_closed, this, id)};
  if (holder.role == Role::kNode) {
    handlers.on_message = [this, from = static_cast<cluster::NodeId>(holder.number)](
                              ByteView message) { handlers_.on_node_message(from, message); };
  }
  return handlers;
}

void Port::on_closed(ClientId id, std::string_view reason) {
  if (const Caller* caller = find(id)) {
    const net::Holder& peer = caller->holder;
    spdlog::debug("{} {} left: {}", net::role_name(peer.role), peer.name, reason);
    drop(id);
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
  return callers_.size() < options_.max_clients || holder.role == Role::kNode ||
         identity_of(holder).role >= cluster::Identity::Role::kOperator;
}

const Port::Caller* Port::find(ClientId id) const {
  const auto found = callers_.find(id);
  return found != callers_.end() ? &found->second : nullptr;
}

// The logic is told on a later turn, because this may be inside one of its calls.
void Port::drop(ClientId id) {
  if (find(id)->holder.role != Role::kNode) {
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
  const Caller& caller = *find(id);
  if (!caller.connection) {
    caller.thread->lines.close(id);
    --caller.thread->count;
  }
  const auto same = by_serial_.find(caller.holder.serial);
  same->second.erase(id);
  if (same->second.empty()) {
    by_serial_.erase(same);
  }
  callers_.erase(id);
}

void Port::complain(const net::Holder& holder, const std::string& what) {
  if (const SteadyTime now = net::steady_now(); now >= next_complaint_) {
    next_complaint_ = now + kBetweenComplaints;
    spdlog::warn("{} {} (certificate {}) {}", net::role_name(holder.role), holder.name,
                 holder.serial, what);
  }
}

}  // namespace wam::node
