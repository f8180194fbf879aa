// A node's view of the cluster: the settings, who is there, and what they last said. It sends
// nothing, so it is all that a part needs in order to judge.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/peers/heartbeat.h"
#include "cluster/shell.h"

namespace wam::cluster {

// A gateway sends it a little sooner, with every second block.
constexpr Duration kHeartbeatPeriod = 55ms;
// Longer than one TCP retransmission (200 ms), so that a lost packet is not a lost node.
constexpr Duration kResponsiveWithin = 300ms;

// A member, this node included.
struct Peer {
  recording::Member member;
  const Heartbeat& news;
  bool introduced = false;  // `news` has arrived.
  SteadyTime heard;
  SteadyTime news_heard;
  // Heard within a few heartbeats, and hears us: worth waiting for.
  bool responsive = false;
  // Responsive not long ago, or this node has only just started: not yet worth replacing.
  bool alive = true;
  SteadyTime last_responsive;
  std::optional<std::uint32_t> other_engine;  // Of its last message, which was then ignored.

  [[nodiscard]] NodeId id() const { return member.id; }
};

class View {
 public:
  View(const View&) = delete;
  View& operator=(const View&) = delete;

  [[nodiscard]] SteadyTime now() const { return shell_.now(); }
  [[nodiscard]] NodeId self() const { return self_; }
  [[nodiscard]] const Heartbeat& mine() const { return mine_; }

  [[nodiscard]] const recording::Settings& settings() const { return settings_; }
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

  [[nodiscard]] std::string name_of(NodeId id) const;

  void on_heard(NodeId from);
  void on_other_engine(NodeId from, std::uint32_t version);
  void note_published(TickNumber tick);  // By any publisher.

 protected:
  View(Shell& shell, NodeId self, recording::Settings settings, std::uint32_t engine_version);
  ~View() = default;

  [[nodiscard]] Shell& shell() const { return shell_; }
  [[nodiscard]] Heartbeat& own_news() { return mine_; }
  void set_settings(const recording::Settings& settings);
  void note_news(NodeId from, const Heartbeat& news);
  void review_reach();

 private:
  Peer* find(NodeId id);
  void list_members();

  Shell& shell_;
  NodeId self_;
  recording::Settings settings_;
  Heartbeat mine_;
  std::map<NodeId, Heartbeat> others_news_;
  std::vector<Peer> peers_;
  SteadyTime reviewed_;
  std::optional<SteadyTime> up_to_date_at_;
};

}  // namespace wam::cluster
