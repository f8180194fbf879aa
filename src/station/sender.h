// The station's side of docs/station-protocol.md: gets runs acknowledged by some gateway, fresh
// ones first. It serves one station or many, and does no I/O of its own. Not thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "net/shortlist.h"
#include "protocol/agent_condition.h"
#include "station/backlog_window.h"
#include "station/outbox.h"
#include "station/steering.h"
#include "station/thinner.h"
#include "station/upload_clock.h"

namespace wam::station {

struct SenderOptions {
  std::vector<recording::Member> gateways;  // In order of preference.
  std::uint64_t seed = 1;
  // Old receptions beyond this many are released.
  std::size_t most_backlog = std::numeric_limits<std::size_t>::max();
  std::size_t crowd = 0;  // How many more like this one a gateway has.
  // If set, the nodes are asked who the members are. It gets each answer, and returns the gateways
  // if they are to change.
  std::function<std::optional<std::vector<recording::Member>>(const cluster::NodeList&)> on_nodes;
  cluster::HistoryMark mark;  // The last that an earlier agent had from this cluster.
};

class Sender final : public net::Caller {
 public:
  // `switchboard` must outlive this.
  Sender(net::Switchboard& switchboard, const SenderOptions& options, Outbox::OnSettled on_settled);

  // They go out at the next poll(). None may be empty or longer than kLongestRun.
  void add(std::vector<Run> runs);
  void add_backlog(std::vector<Run> runs);  // Old, whatever the wall clock says.

  // To the gateway in use, if that takes one.
  void tell(const cluster::AgentCondition& condition);

  void limit_backlog(std::size_t receptions) { options_.most_backlog = receptions; }

  void on_open(net::Line line) override;
  void on_message(net::Line line, ByteView message) override;
  void on_closed(net::Line line, const std::string& reason) override;
  SteadyTime poll() override;

  // The backlog then also waits while `other`, which sends to another centre, sees a queue, unless
  // our own receipts show that it is not on the link. It must outlive this, or the next call.
  void share_link_with(const Sender* other) { other_ = other; }

  // When a station that has just added its runs should add the next.
  [[nodiscard]] SteadyTime next_upload() const { return upload_clock_.next(switchboard_.now()); }

  [[nodiscard]] const Outbox& outbox() const { return outbox_; }
  [[nodiscard]] bool is_connected() const;  // The gateway in use has answered.
  [[nodiscard]] std::optional<NodeId> gateway() const { return steering_.gateway(); }
  [[nodiscard]] std::uint64_t receptions_sent() const { return sent_; }  // Repeats included.
  // Whoever can, keeps it for the next agent.
  [[nodiscard]] const cluster::HistoryMark& mark() const { return mark_; }
  // Whether the last refusal is one that only an operator can end.
  [[nodiscard]] bool is_barred() const { return barred_; }
  // The last refusal or failure, in words. Empty if there has been none.
  [[nodiscard]] const std::string& trouble() const { return trouble_; }

 private:
  // To the gateway in use, and only while there is a backlog.
  struct BacklogLine {
    net::Line line;
    bool open = false;
    Gauge gauge;
    SteadyTime last_used;
    BacklogWindow window;
  };

  [[nodiscard]] WallTime wall_clock() const;
  void set_upload_clock(net::Line line);
  void forget(net::Line line);
  [[nodiscard]] std::vector<Run> greeting(net::Line line);
  void on_mark(NodeId node, const cluster::HistoryMark& mark);
  void ask_nodes(NodeId node);
  void follow(const cluster::NodeList& nodes, std::vector<recording::Member> gateways);
  void let_leaver_go();
  void set_gateways(const std::vector<recording::Member>& gateways);
  void complain(NodeId node, const cluster::RefusedRange& refusal);
  void on_refusal(net::Line line, const cluster::RefusedRange& refusal);
  void send_fresh(std::optional<NodeId> node);
  [[nodiscard]] bool holds_other_up() const;
  void tend_backlog_line();
  void send_backlog();
  std::uint64_t upload(net::Line line, const Outbox::Taken& runs);

  net::Switchboard& switchboard_;
  SenderOptions options_;
  const Sender* other_ = nullptr;
  net::Shortlist shortlist_;
  Steering steering_;
  Outbox outbox_;
  Thinner thinner_;
  UploadClock upload_clock_;
  std::map<NodeId, Duration> paces_;
  SteadyTime clocked_;     // By a receipt.
  SteadyTime last_heard_;  // From any node.
  std::optional<BacklogLine> backlog_;
  SteadyTime backlog_resumes_;
  Duration backlog_pause_{};
  SteadyTime ask_nodes_at_;
  std::optional<SteadyTime> leaver_kept_until_;  // As the last of the gateways.
  cluster::HistoryMark mark_;
  std::map<NodeId, cluster::HistoryMark> shown_;
  std::map<NodeId, bool> takes_conditions_;  // Known from a line's first receipt.
  std::uint64_t sent_ = 0;
  bool barred_ = false;
  std::optional<cluster::Refusal> last_refusal_;
  SteadyTime next_complaint_;
  std::string trouble_;
};

}  // namespace wam::station
