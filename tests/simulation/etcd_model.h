// etcd, as far as the cluster's logic can tell: seats, a quorum, elections, one value, requests
// that are lost, late, or applied with the reply lost, and the delays of journal/etcd.md.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "cluster/shell.h"
#include "life.h"
#include "wires.h"

namespace wam::simulation {

// One start of a node's member.
struct EtcdMember {
  NodeId node = 0;
  std::shared_ptr<Life> node_life;
  cluster::Register::State state = cluster::Register::State::kJoining;
  bool voting = false;
  // One that caught up by snapshot votes at once, and opens its port for clients only later.
  std::optional<Duration> port_opens_at;
  bool is_sealed = false;     // Its sockets are deleted, so it takes no new connection.
  int dismissals = 0;         // Under way.
  std::vector<NodeId> peers;  // Those whose ports it knows.

  [[nodiscard]] bool running() const {
    return state != cluster::Register::State::kStopped && node_life->running();
  }
};

// The members that share a token and a founding.
class EtcdGroup {
 public:
  EtcdGroup(Wires& wires, const std::vector<NodeId>& founders);

  void seat_founder(const std::shared_ptr<EtcdMember>& member);
  // Does the next step of joining: a removal, the entry as a learner, or the promotion.
  void step_join(const std::shared_ptr<EtcdMember>& member, const std::vector<NodeId>& voters);
  void dismiss(NodeId former);
  void hold_elections();
  void seal_members();

  // The leader, if it has a quorum.
  [[nodiscard]] const EtcdMember* leader() const;
  [[nodiscard]] bool serves(const EtcdMember& member) const;
  [[nodiscard]] bool port_is_open(const EtcdMember& member) const;
  // Through its own port or a peer's.
  [[nodiscard]] bool takes_requests_of(const EtcdMember& member) const;
  // Runs `action` at once or, if there is no leader, perhaps when there is one again.
  void commit(Action action);

  Bytes value;

 private:
  [[nodiscard]] bool has_quorum(const EtcdMember& member) const;
  [[nodiscard]] bool reaches_leader_through_a_peer(const EtcdMember& member) const;
  void remove(NodeId node);

  Wires& wires_;
  std::map<NodeId, std::shared_ptr<EtcdMember>> seats_;  // Null for a founder yet to start.
  std::shared_ptr<EtcdMember> leader_;
  std::optional<Duration> election_at_;
  std::vector<Action> uncommitted_;
};

// Every etcd of a run.
class EtcdModel {
 public:
  explicit EtcdModel(Wires& network);

  // Throws Violation if a node founds one token twice.
  EtcdGroup& found(std::uint64_t token, const std::vector<NodeId>& founders, NodeId node);
  [[nodiscard]] EtcdGroup* find(std::uint64_t token);
  [[nodiscard]] std::optional<NodeId> leader() const;
  void delete_sockets();  // Of every member.

  Wires& wires;
  double mishap_percent = 0;    // Of swaps, for each of: lost, late, reply lost.
  std::set<NodeId> walled_off;  // Followers that cannot connect to each other's ports.

 private:
  std::map<std::pair<std::uint64_t, std::vector<NodeId>>, EtcdGroup> groups_;
  std::set<std::pair<std::uint64_t, NodeId>> founded_;
};

class SimulatedRegister final : public cluster::Register {
 public:
  SimulatedRegister(EtcdModel& model, NodeId node, std::shared_ptr<Life> life);

  void found(std::uint64_t token, const std::vector<recording::Member>& voters) override;
  void join(std::uint64_t token, const std::vector<recording::Member>& voters) override;
  void stop() override;
  [[nodiscard]] State state() const override;
  [[nodiscard]] bool serves() const override;
  [[nodiscard]] bool is_sealed() const override { return member_ && member_->is_sealed; }
  [[nodiscard]] bool leads() const override { return leads_; }
  void dismiss(const recording::Member& former) override;
  [[nodiscard]] bool is_dismissing() const override { return member_ && member_->dismissals > 0; }
  [[nodiscard]] bool reaches(const recording::Member& voter) override;
  // NOLINTNEXTLINE(bugprone-exception-escape): not the swap of the standard library.
  void swap(const Bytes& expected, const Bytes& desired,
            std::function<void(std::optional<Bytes>)> done) override;

 private:
  void start_member(State state, const std::vector<recording::Member>& voters);
  void keep_dismissing(NodeId former);
  void keep_joining(std::uint64_t token, const std::vector<NodeId>& voters, Duration delay);
  [[nodiscard]] Duration draw_trip(NodeId leader);

  EtcdModel& model_;
  Timeline& timeline_;
  NodeId node_;
  std::shared_ptr<Life> life_;
  std::shared_ptr<EtcdMember> member_;
  EtcdGroup* group_ = nullptr;
  Duration recent_swap_{};
  bool leads_ = false;  // As of the last answer.
};

}  // namespace wam::simulation
