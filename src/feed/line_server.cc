#include "feed/line_server.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <utility>

namespace wam::feed {
namespace {

constexpr Duration kKeepAliveEvery = 10s;
constexpr Duration kTendEvery = 50ms;

}  // namespace

LineServer::LineServer(net::Loop& loop, const net::Endpoint& at)
    : acceptor_(
          loop, at.host, at.port,
          [this, &loop](net::Descriptor connected, const std::string& /*address*/) {
            if (clients_.size() < kMostClients) {
              clients_.emplace_back(loop, std::move(connected));
            }
          },
          net::Acceptor::Peers::kOnlyRead),
      timer_(loop) {
  tend();
}

void LineServer::send(std::string_view lines, SteadyTime deadline) {
  sent_ = net::steady_now();
  for (Client& client : clients_) {
    client.unsent.insert(client.unsent.end(), lines.begin(), lines.end());
    client.due.push_back({client.written + client.unsent.size(), deadline});
    if (!client.waiting) {
      write(client);
    }
  }
  drop_laggards();
}

// What the kernel holds has not been delivered either.
bool LineServer::is_overdue(Client& client) {
  const std::uint64_t delivered = client.written - net::unacknowledged_bytes(client.descriptor);
  while (!client.due.empty() && client.due.front().bytes <= delivered) {
    client.due.pop_front();
  }
  const SteadyTime now = net::steady_now();
  return std::ranges::any_of(client.due, [&](const Due& due) { return due.by < now; });
}

void LineServer::drop_laggards() {
  clients_.remove_if([](Client& client) {
    if (!client.failed && (client.unsent.size() > kMostUnsentBytes || is_overdue(client))) {
      spdlog::warn("an SBS client is disconnected, because it has fallen behind");
      client.socket.reset_on_close();
      return true;
    }
    return client.failed;
  });
}

void LineServer::write(Client& client) {
  if (is_overdue(client)) {
    return;
  }
  const net::Transfer sent = client.socket.write(client.unsent);
  client.written += sent.bytes;
  client.unsent.erase(client.unsent.begin(),
                      client.unsent.begin() + static_cast<std::ptrdiff_t>(sent.bytes));
  client.failed = sent.failure.has_value();
  client.waiting = !client.failed && !client.unsent.empty();
  if (client.waiting) {
    client.socket.when_writable([&client] { write(client); });
  }
}

void LineServer::tend() {
  if (const SteadyTime now = net::steady_now(); now - sent_ >= kKeepAliveEvery) {
    send("\r\n", now + kKeepAliveEvery);
  }
  drop_laggards();
  timer_.after(kTendEvery, [this] { tend(); });
}

}  // namespace wam::feed
