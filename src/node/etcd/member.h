// One life of this node's etcd member: admission, start, promotion, swaps, and its end. Its tasks
// keep it alive, and wind down by themselves after end().
#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <cstdint>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/child_process.h"
#include "node/etcd/client.h"
#include "node/etcd/etcd_register.h"
#include "node/etcd/member_options.h"
#include "node/etcd/roster.h"
#include "node/etcd/tunnel.h"

namespace wam::node::etcd {

class Member : public std::enable_shared_from_this<Member> {
 public:
  // `cleared` is ready once the member before this one is gone. Throws Error.
  Member(boost::asio::any_io_executor executor, EtcdOptions options, recording::Settings settings,
         std::uint64_t token, std::vector<recording::Member> voters,
         std::shared_future<void> cleared);

  void begin(Entry entry, Duration delay);
  void apply(const recording::Settings& settings);
  // Kills the process at once. Another thread waits for it and deletes its data.
  std::shared_future<void> end();

  [[nodiscard]] cluster::Register::State state() const { return state_; }
  [[nodiscard]] bool voting() const { return voting_; }
  [[nodiscard]] bool serves() const { return voting_ && own_answers_; }
  [[nodiscard]] bool is_sealed() const { return voting_ && lost_sockets_; }
  [[nodiscard]] bool leads() const { return voting_ && leads_; }
  void dismiss(const recording::Member& former);
  [[nodiscard]] bool is_dismissing() const { return dismissals_ > 0; }

  // The value afterwards. Call it only while voting().
  Task<std::optional<Bytes>> exchange(Bytes expected, Bytes desired);

 private:
  using Clock = std::chrono::steady_clock;

  Task<void> live(Entry entry, Duration delay);
  Task<void> rest(Duration duration);  // Throws once the member has ended, as does ask().
  Task<std::optional<boost::json::value>> ask(Client& client, std::string path, std::string body);

  [[nodiscard]] Client& peer() { return *peers_[peer_turn_ % peers_.size()]; }
  Task<Roster> ask_peer(std::string action, std::string body);  // Empty if it fails.

  Task<Roster> seek_admission();
  [[nodiscard]] const Seat* stuck_learner(const Roster& roster);
  Task<void> get_promoted(std::string id);
  Task<void> remove_seat_at(std::string url);
  void begin_voting();
  Task<boost::json::value> first_answer(std::string path);
  Task<void> watch();
  Task<void> ask_status();

  void start_process(const Roster& roster, Entry entry);
  Task<void> follow_output(int output);
  void run(Task<void> task);  // Whatever it throws ends the member.

  boost::asio::any_io_executor executor_;
  EtcdOptions options_;
  recording::Settings settings_;
  std::uint64_t token_;
  std::vector<recording::Member> voters_;
  recording::Member self_;
  std::filesystem::path program_;
  std::shared_ptr<Tunnel> tunnel_;
  std::filesystem::path sockets_;
  Client own_;
  std::vector<std::unique_ptr<Client>> peers_;

  std::shared_future<void> cleared_;
  cluster::Register::State state_ = cluster::Register::State::kJoining;
  bool voting_ = false;
  bool own_answers_ = false;
  bool leads_ = false;
  bool lost_sockets_ = false;
  std::string leader_known_in_;  // One of Raft's terms.
  int silent_checks_ = 0;
  int dismissals_ = 0;  // Under way.
  std::string cluster_id_;
  std::size_t peer_turn_ = 0;
  pid_t pid_ = 0;
  std::string learner_id_;  // Another node's, and since when it has been in our way.
  Clock::time_point learner_since_;
};

}  // namespace wam::node::etcd
