// This node's connections to the others. It dials each for the bulk messages that it sends. Two
// nodes share one connection for live messages, which the one with the higher id dials. TCP's
// acknowledgements then ride with the other's messages, and so does the sign that it is there.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "cluster/shell.h"
#include "net/connection.h"

namespace wam::node {

// For a connection that another node has dialled, until it says that it is the live one.
[[nodiscard]] net::ConnectionOptions peer_receiver_options();
[[nodiscard]] bool opens_live_link(ByteView message);
[[nodiscard]] net::ConnectionOptions live_link_options();

// Each is optional.
struct PeerLinkHandlers {
  std::function<void(cluster::NodeId, ByteView)> on_message;
  std::function<net::Connection*(cluster::NodeId)> live_link_from;  // Null if there is none.
  // Called whenever two or more nodes refuse this one as revoked or retired. That is how it learns,
  // since the others stop talking to it at once.
  std::function<void()> on_shut_out;
};

class PeerLinks {
 public:
  PeerLinks(net::Loop& loop, net::Credentials credentials, PeerLinkHandlers handlers = {});
  ~PeerLinks();
  PeerLinks(const PeerLinks&) = delete;
  PeerLinks& operator=(const PeerLinks&) = delete;

  // Dials new members, and drops those that have gone, moved or been revoked.
  void apply(const recording::Settings& settings);

  void send(cluster::NodeId node, cluster::Channel channel, SharedBytes message);

 private:
  class Link;

  void refused_by(cluster::NodeId node);

  net::Loop& loop_;
  PeerLinkHandlers handlers_;
  std::set<cluster::NodeId> refusers_;
  net::Credentials credentials_;
  std::map<cluster::NodeId, std::unique_ptr<Link>> links_;
};

}  // namespace wam::node
