// The cluster's users: the real station sender, the real feed merger, and an operator.
#pragma once

#include <functional>
#include <list>
#include <optional>
#include <set>

#include "client.h"
#include "feed/merger.h"
#include "station/sender.h"

namespace wam::simulation {

void drop_mark(Bytes& message);  // For Client::alter_sent: an agent of 0.4.0.

// Speaks for some of the stations.
class Agent {
 public:
  Agent(World& world, std::set<StationId> stations, cluster::HistoryMark mark = {});

  void add_backlog(Duration age, Duration length);
  [[nodiscard]] Client& client() { return client_; }
  [[nodiscard]] const cluster::HistoryMark& mark() const { return sender_.mark(); }
  [[nodiscard]] const cluster::NodeList& nodes() const { return nodes_; }
  // Whether all that it heard by then has been acknowledged.
  [[nodiscard]] bool is_saved_through(Duration time) const;
  // The longest that a fresh reception has waited to be acknowledged, since the last call.
  Duration take_longest_wait() { return std::exchange(longest_wait_, {}); }

 private:
  std::optional<std::vector<recording::Member>> follow(const cluster::NodeList& nodes);
  std::vector<station::Run> runs_between(station::RunMaker& maker, WallTime from, WallTime to);
  void listen();
  void settled(const station::Run& run, station::Outcome outcome);

  World& world_;
  std::set<StationId> stations_;
  Client client_;
  cluster::NodeList nodes_;
  station::Sender sender_;
  station::RunMaker maker_;
  WallTime heard_through_;
  bool has_listened_ = false;
  Duration longest_wait_{};
  WallTime backlog_from_ = Timeline::kStart;
  std::multiset<WallTime> unsaved_;  // When each run was heard.
};

class Consumer final : private feed::Consumer, private net::Caller {
 public:
  Consumer(World& world, const std::string& name, std::optional<std::uint64_t> from_seq);

  [[nodiscard]] Client& client() { return client_; }
  [[nodiscard]] std::uint64_t next_seq() const { return rules_.next_seq().value_or(0); }
  // The longest wait between two ticks since the last call, the present wait included.
  Duration take_longest_silence();

 private:
  void start(std::optional<std::uint64_t> from_seq);
  void on_open(net::Line line) override { merger_->on_open(line); }
  void on_message(net::Line line, ByteView message) override;
  void on_closed(net::Line line, const std::string& reason) override {
    merger_->on_closed(line, reason);
  }
  SteadyTime poll() override { return merger_->poll(); }
  void on_publication(const engine::Publication& publication) override;
  void on_gap(feed::Gap gap) override;
  [[nodiscard]] bool allows_one_more_break();

  World& world_;
  Client client_;
  std::optional<feed::Merger> merger_;
  FeedRules rules_;
  std::optional<std::uint64_t> from_seq_;
  std::optional<Duration> live_from_;  // When it asked for the present.
  std::size_t breaks_ = 0;
  Duration last_heard_{};
  Duration longest_silence_{};
};

// Edits the settings, and tries one node after another until the edit has nothing left to change.
class Operator final : private net::Caller {
 public:
  using Edit = std::function<void(recording::Settings&)>;

  Operator(World& world, Edit edit, Action done);
  [[nodiscard]] bool is_done() const { return !done_; }

 private:
  void on_open(net::Line line) override;
  void on_message(net::Line line, ByteView message) override;
  void on_closed(net::Line /*line*/, const std::string& /*reason*/) override {}
  SteadyTime poll() override;

  World& world_;
  Client client_;
  Edit edit_;
  Action done_;
  std::optional<net::Line> line_;
  SteadyTime next_try_;
};

// One request to one node, sent once.
class Order final : private net::Caller {
 public:
  Order(World& world, NodeId node, cluster::OperatorRequest request);

 private:
  void on_open(net::Line line) override;
  void on_message(net::Line line, ByteView /*message*/) override { client_.hang_up(line); }
  void on_closed(net::Line /*line*/, const std::string& /*reason*/) override {}
  SteadyTime poll() override { return client_.now() + 1h; }

  Client client_;
  cluster::OperatorRequest request_;
};

struct Outsiders {
  explicit Outsiders(World& world, cluster::HistoryMark mark = {});  // That its agents have kept.

  std::list<Agent> agents;
  std::list<Consumer> consumers;
  std::list<Operator> operators;
  std::list<Order> orders;
};

}  // namespace wam::simulation
