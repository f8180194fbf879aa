// Serves lines of text to whoever connects, as BaseStation programs expect. A client that falls
// behind is disconnected before anything stale can reach it, and holds up nobody else.
#pragma once

#include <cstdint>
#include <deque>
#include <list>
#include <string>
#include <string_view>

#include "net/endpoint.h"
#include "net/socket.h"

namespace wam::feed {

class LineServer {
 public:
  static constexpr std::size_t kMostClients = 64;
  static constexpr std::size_t kMostUnsentBytes = 2 << 20;  // Some 15 s of the customer's peak.

  // Throws Error if it cannot listen.
  LineServer(net::Loop& loop, const net::Endpoint& at);

  // A client whose machine has not taken them by `deadline` is disconnected.
  void send(std::string_view lines, SteadyTime deadline);

  [[nodiscard]] std::uint16_t port() const { return acceptor_.port(); }
  [[nodiscard]] std::size_t clients() const { return clients_.size(); }

 private:
  struct Due {
    std::uint64_t bytes = 0;  // Since the client connected.
    SteadyTime by;
  };
  struct Client {
    Client(net::Loop& loop, net::Descriptor connected)
        : descriptor(connected.get()), socket(loop, std::move(connected)) {}

    int descriptor;
    net::Socket socket;
    Bytes unsent;
    std::uint64_t written = 0;
    std::deque<Due> due;
    bool waiting = false;
    bool failed = false;
  };

  static void write(Client& client);
  [[nodiscard]] static bool is_overdue(Client& client);
  void drop_laggards();
  void tend();

  std::list<Client> clients_;
  net::Acceptor acceptor_;
  net::Timer timer_;
  SteadyTime sent_;
};

}  // namespace wam::feed
