// A node's place among the others: its view of them, the heartbeats that keep that fresh, and the
// way to send to them.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>

#include "base/error.h"
#include "cluster/peers/links.h"
#include "cluster/peers/transport.h"
#include "cluster/peers/view.h"

namespace wam::cluster {

class Mesh : public View {
 public:
  using Counters = std::map<std::string, std::uint64_t, std::less<>>;

  Mesh(Shell& shell, NodeId self, recording::Settings settings, std::uint32_t engine_version);

  using View::shell;

  // Ignored unless they are newer.
  void adopt(const recording::Settings& settings);

  // A section of this node's heartbeat, for the one part that writes it. It lasts as long as the
  // mesh.
  template <class Section>
  [[nodiscard]] Section& claim(Section Heartbeat::*section) {
    ensure(claimed_.insert(&(own_news().*section)).second, "each section has one writer");
    return own_news().*section;
  }
  // Sends the next heartbeat at once.
  void announce() { next_heartbeat_ = {}; }
  void beat(Duration within = {});  // Sends the heartbeat if it is due within this time.
  void on_heartbeat(NodeId from, const Heartbeat& news);
  void refresh();  // Brings `responsive` and `alive` up to date.

  // This node may be among the receivers.
  void send(std::span<const NodeId> to, const NodeMessage& message,
            Channel channel = Channel::kLive) {
    transport_.send(to, message, channel);
  }
  void send(NodeId to, const NodeMessage& message, Channel channel = Channel::kLive) {
    send(std::span(&to, 1), message, channel);
  }
  [[nodiscard]] Transport& transport() { return transport_; }

  // To the nearest voters that make a quorum. Waits for other nodes grow by it.
  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  [[nodiscard]] const Links& links() const { return links_; }
  [[nodiscard]] Links& links() { return links_; }
  [[nodiscard]] bool backlog_flows() const;  // Through any gateway.
  // Backlog fills links on purpose, and must be the first to go.
  [[nodiscard]] bool fresh_traffic_fills_links() const;
  [[nodiscard]] Blobs& blobs() { return blobs_; }
  // The other nodes among these that can be asked, in an order of this node's own.
  [[nodiscard]] Blobs::Holders in_reach(const Blobs::Holders& holders) const;
  [[nodiscard]] Descriptions& descriptions() { return descriptions_; }
  // Puts back what `from` took out. False if any is missing, which is then fetched.
  [[nodiscard]] bool complete(NodeMessage& message, std::span<const Digest> descriptions,
                              NodeId from);
  void seek_description(Digest name, NodeId holder);

  void count(std::string_view name, std::uint64_t amount = 1);
  [[nodiscard]] const Counters& counters() const { return counters_; }

 private:
  void apply_settings();
  void send_for_blobs(NodeId to, const Blobs::Message& message);
  void review_links();
  void send_settings_to_absent();

  Links links_;
  Duration round_trip_{};
  Blobs blobs_{shell(), std::bind_front(&Mesh::send_for_blobs, this)};
  Descriptions descriptions_{shell(), blobs_};
  Transport transport_{shell(), self(), mine().engine.version, descriptions_};
  Digest description_in_force_ = 0;
  Duration time_to_carry_{};  // The settings, whole.
  std::map<NodeId, SteadyTime> settings_sent_;
  std::set<const void*> claimed_;
  SteadyTime next_heartbeat_;
  Counters counters_;
};

}  // namespace wam::cluster
