// A node's one port, and every connection made to it. The certificate decides whether the caller is
// a node or a client, and which limits hold for it. docs/limits.md lists them.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <functional>
#include <limits>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "cluster/node.h"
#include "net/listener.h"
#include "node/history_server.h"
#include "node/station_lines.h"

namespace wam::node {

// As the methods of cluster::Node.
struct PortHandlers {
  std::function<void(cluster::NodeId, ByteView)> on_node_message;
  std::function<void(cluster::ClientId, const cluster::Identity&)> on_client_opened;
  std::function<void(cluster::ClientId, ByteView)> on_client_message;
  std::function<void(cluster::ClientId)> on_client_closed;
  HistoryServer* history = nullptr;  // Takes over those who call to read history.
};

struct PortOptions {
  net::ListenerOptions listener;
  std::size_t max_clients = 16384;  // Nodes and operators are let in beyond it.
  // Stations get a further thread whenever each has this many of their connections.
  std::size_t lines_for_a_thread = 512;
  std::size_t most_station_threads = 1;
  std::function<WallTime()> wall_clock = net::wall_now;
};

// Revoked certificates and retired nodes.
[[nodiscard]] net::IsRevoked barred_by(const recording::Settings& settings);

class Port {
 public:
  // Throws Error if it cannot listen.
  Port(net::Loop& loop, const net::Credentials& credentials, const PortOptions& options,
       PortHandlers handlers);

  // Closes, and from now on refuses, revoked certificates and nodes that have been retired.
  // What was revoked `earlier` bars only clients: a history that is put back needs its own nodes.
  void apply(const recording::Settings& settings, const recording::Settings& earlier = {});

  // Stations are heard only through these three; see StationLines.
  void serve_stations_by(SteadyTime seal);
  [[nodiscard]] bool has_served_stations();
  // False if it stopped at `enough_bytes` from a thread. The next call then goes on from there.
  bool collect_uploads(std::size_t enough_bytes = std::numeric_limits<std::size_t>::max());

  // As the methods of cluster::Shell.
  void send(cluster::ClientId client, SharedBytes message);
  [[nodiscard]] std::size_t unsent_bytes(cluster::ClientId client) const;
  [[nodiscard]] cluster::Transit transit(cluster::ClientId client) const;
  void pause(cluster::ClientId client, bool paused);
  void close(cluster::ClientId client);

  [[nodiscard]] std::uint16_t number() const { return listener_.port(); }

 private:
  struct StationThread {
    explicit StationThread(StationLines::Handlers handlers) : lines(std::move(handlers)) {}

    StationLines lines;
    std::size_t count = 0;
  };

  struct Caller {
    net::Holder holder;
    SteadyTime valid_until;                       // By the wall clock that let it in.
    std::unique_ptr<net::Connection> connection;  // None for a station.
    StationThread* thread = nullptr;              // Only for a station.
  };

  void accept(std::unique_ptr<net::SecureSocket> socket, const net::Holder& holder);
  [[nodiscard]] net::ConnectionHandlers handlers_for(cluster::ClientId id,
                                                     const net::Holder& holder);
  [[nodiscard]] StationThread& emptiest_thread();
  void on_closed(cluster::ClientId id, std::string_view reason);
  [[nodiscard]] bool make_room(const net::Holder& holder);
  [[nodiscard]] const Caller* find(cluster::ClientId id) const;
  void drop_those_shut_out();
  void drop(cluster::ClientId id);
  void forget(cluster::ClientId id);
  void complain(const net::Holder& holder, const std::string& what);

  net::Loop& loop_;
  PortOptions options_;
  PortHandlers handlers_;
  net::IsRevoked is_barred_;
  cluster::ClientId next_id_ = 1;
  boost::unordered_flat_map<cluster::ClientId, Caller> callers_;
  std::map<std::string, std::set<cluster::ClientId>> by_serial_;
  std::vector<cluster::ClientId> untold_;  // Dropped, and the logic has yet to hear of it.
  net::Timer teller_;
  net::Timer expiry_timer_{loop_};
  std::list<StationThread> station_threads_;
  SteadyTime next_complaint_;
  net::Listener listener_;
};

}  // namespace wam::node
