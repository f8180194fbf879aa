// A node's view of the cluster: the settings, who is there and what they last said. The parts of a
// node send through it, and write what they want known into mine().
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/peers/descriptions.h"
#include "cluster/peers/links.h"
#include "cluster/peers/node_protocol.h"
#include "cluster/shell.h"

namespace wam::cluster {

class Mesh {
 public:
  // A member, this node included.
  struct Peer {
    recording::Member member;
    Heartbeat news;
    bool introduced = false;  // `news` has arrived.
    SteadyTime heard;
    SteadyTime news_heard;
    SteadyTime settings_sent;
    // Heard within a few heartbeats, and hears us: worth waiting for.
    bool responsive = false;
    // Responsive not long ago, or this node has only just started: not yet worth replacing.
    bool alive = true;
    SteadyTime last_responsive;
    std::optional<std::uint32_t> other_engine;  // Of its last message, which was then ignored.
    TickNumber seconded_through = 0;  // This node's publisher has given it no later tick's digest.

    [[nodiscard]] NodeId id() const { return member.id; }
  };

  using Counters = std::map<std::string, std::uint64_t, std::less<>>;

  Mesh(Shell& shell, NodeId self, recording::Settings settings, std::uint32_t engine_version);

  [[nodiscard]] Shell& shell() const { return shell_; }
  [[nodiscard]] SteadyTime now() const { return shell_.now(); }
  [[nodiscard]] NodeId self() const { return self_; }

  [[nodiscard]] const recording::Settings& settings() const { return settings_; }
  // Ignored unless they are newer.
  void adopt(const recording::Settings& settings);
  // False while a node within reach has newer ones.
  [[nodiscard]] bool settings_are_newest() const;
  // Whether it has lately had the newest settings of enough voters to include one that saw the last
  // change. A node that has just started, or is cut off, may take revoked keys for sound ones.
  [[nodiscard]] bool knows_revocations() const;
  [[nodiscard]] bool alone() const { return settings_.members.size() == 1; }
  [[nodiscard]] bool is_voter() const;
  // How many disks must hold a block or a cut.
  [[nodiscard]] std::size_t quorum() const { return alone() ? 1 : 2; }

  [[nodiscard]] const std::vector<Peer>& peers() const { return peers_; }  // By rising id.
  [[nodiscard]] const Peer* peer(NodeId id) const;
  [[nodiscard]] std::vector<NodeId> voters() const;
  [[nodiscard]] std::vector<NodeId> others() const;
  // Nothing has come from it for longer than between two heartbeats. It may still be responsive.
  [[nodiscard]] bool is_silent(const Peer& other) const;
  // One slow node holds nothing up, while two others do its work too.
  template <class IsSlow>
  [[nodiscard]] bool cannot_bypass(IsSlow is_slow) const {
    return std::ranges::count_if(peers_, [&](const Peer& each) {
             return each.alive && is_slow(each.news);
           }) >= (std::ranges::count_if(peers_, &Peer::alive) < 3 ? 1 : 2);
  }
  // The furthest tick of any live node's publisher, if one runs.
  [[nodiscard]] std::optional<TickNumber> best_published() const;

  // To the nearest voters that make a quorum. Waits for other nodes grow by it.
  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  [[nodiscard]] const Links& links() const { return links_; }
  [[nodiscard]] Links& links() { return links_; }
  // Backlog fills links on purpose, and must be the first to go.
  [[nodiscard]] bool fresh_traffic_fills_links() const;
  [[nodiscard]] Descriptions& descriptions() { return descriptions_; }
  // Puts back what `from` took out. False if any is missing, which is then fetched.
  [[nodiscard]] bool complete(NodeMessage& message, std::span<const Digest> descriptions,
                              NodeId from);
  void seek_description(Digest name, NodeId holder);

  [[nodiscard]] Heartbeat& mine();
  [[nodiscard]] const Heartbeat& mine() const;
  // Sends the next heartbeat at once.
  void announce() { next_heartbeat_ = {}; }

  // This node may be among the receivers; see take_own_message().
  void send(std::span<const NodeId> to, const NodeMessage& message,
            Channel channel = Channel::kLive);
  void send(NodeId to, const NodeMessage& message, Channel channel = Channel::kLive);
  [[nodiscard]] bool has_own_message() const { return !own_messages_.empty(); }
  [[nodiscard]] std::optional<NodeMessage> take_own_message();

  void on_heard(NodeId from);
  void on_other_engine(NodeId from, std::uint32_t version);
  void note_seconded(NodeId node, TickNumber tick);
  void on_heartbeat(NodeId from, const Heartbeat& news);
  void refresh();                   // Brings `responsive` and `alive` up to date.
  void beat(Duration within = {});  // Sends the heartbeat if it is due within this time.

  void count(std::string_view name, std::uint64_t amount = 1);
  [[nodiscard]] const Counters& counters() const { return counters_; }
  [[nodiscard]] std::string name_of(NodeId id) const;

 private:
  Peer* find(NodeId id);
  [[nodiscard]] SharedBytes packed(const NodeMessage& message,
                                   const std::vector<Digest>& descriptions, Channel channel) const;
  void list_members();
  void review_links();
  void send_settings_to_absent();

  Shell& shell_;
  NodeId self_;
  recording::Settings settings_;
  Links links_;
  Duration round_trip_{};
  Descriptions descriptions_{shell_};
  Digest description_in_force_ = 0;
  Duration time_to_carry_{};  // The settings, whole.
  std::vector<Peer> peers_;
  Heartbeat once_removed_;  // Stands in for this node's entry when it is no longer a member.
  std::deque<NodeMessage> own_messages_;
  SteadyTime refreshed_;
  std::optional<SteadyTime> up_to_date_at_;
  SteadyTime next_heartbeat_;
  Counters counters_;
};

}  // namespace wam::cluster
