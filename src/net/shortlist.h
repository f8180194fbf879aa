// Keeps lines open to the two most preferred nodes that serve well. A node that fails is shunned
// for a time that doubles, and the next takes its place. Once the better node is sound again, the
// stand-in is let go.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "net/switchboard.h"

namespace wam::net {

using recording::NodeId;

class Shortlist {
 public:
  // `nodes` are in order of preference. The seed keeps many clients from returning together.
  // While one line is sound, a stand-in for the other is dialled at a random time within `spread`.
  Shortlist(Switchboard& switchboard, const std::vector<recording::Member>& nodes,
            std::uint64_t seed, Duration spread = {});

  // Lines to nodes that stay are kept.
  void set_nodes(const std::vector<recording::Member>& nodes);

  // Dials what is missing, and hangs up on what is spare unless it is `needed`. Returns those.
  std::vector<NodeId> tend(const std::function<bool(NodeId)>& needed);

  void opened(NodeId node);
  void answered(NodeId node);  // It serves. An open line alone does not show that.
  void shun(NodeId node);      // The line stays open, for want of a better one.
  void vouch(NodeId node);     // It serves, if late, so no stand-in is dialled while it is shunned.
  void hurry();                // The next tend() does not wait to dial a stand-in.
  void pardon(NodeId node);
  // It keeps its line, but all that are not `burdened` are preferred to it.
  void set_burdened(NodeId node, bool burdened) { entries_[rank(node)].burdened = burdened; }
  void redial(NodeId node);  // Hangs up and pardons, so that tend() may dial it at once.
  void drop(NodeId node, const std::string& reason);  // Hangs up, shuns, and says why.

  [[nodiscard]] bool is_open(NodeId node) const;
  [[nodiscard]] bool is_sound(NodeId node) const;  // Open, has answered, and is not shunned.
  [[nodiscard]] bool prefers(NodeId node, NodeId other) const;
  // The most preferred such node that is sound, or else that is open.
  [[nodiscard]] std::optional<NodeId> best_where(const std::function<bool(NodeId)>& eligible) const;
  [[nodiscard]] std::optional<NodeId> best_besides(std::optional<NodeId> node) const {
    return best_where([node](NodeId other) { return other != node; });
  }

  [[nodiscard]] const recording::Member& member(NodeId node) const;
  [[nodiscard]] const std::string& last_failure() const { return last_failure_; }

 private:
  enum class State : std::uint8_t { kClosed, kDialling, kOpen, kAnswered };

  struct Entry {
    recording::Member member;
    State state = State::kClosed;
    SteadyTime dialled;
    std::optional<SteadyTime> failed;
    Duration penalty{};
    SteadyTime shunned_until;
    bool burdened = false;
    bool vouched = false;  // Since it was last shunned.
  };

  [[nodiscard]] std::size_t rank(NodeId node) const;
  [[nodiscard]] std::size_t dial_what_is_missing();
  [[nodiscard]] bool may_dial(const Entry& entry, int serving);
  void penalise(Entry& entry, Duration longest);
  [[nodiscard]] Duration jittered(Duration wait);
  void hang_up(Entry& entry);

  Switchboard& switchboard_;
  std::vector<Entry> entries_;
  std::minstd_rand random_;
  Duration spread_;
  std::optional<SteadyTime> short_until_;  // How long one sound line will do.
  bool hurried_ = false;
  SteadyTime next_parting_;
  std::string last_failure_;
};

}  // namespace wam::net
