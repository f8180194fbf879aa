// Chooses the gateway for fresh receptions.
//
// While that gateway is in doubt, because it is slow or a better one is back, a *contest* runs:
// everything goes to a rival too, and whichever saves it in time is used from then on. A stall of
// the whole cluster therefore moves nobody. Contests draw on a budget of time, so that a cluster
// that is slow from overload is not sent everything twice. While nothing is wrong, a better gateway
// is first tried with one upload, since a change of members moves most stations.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "engine/tick.h"
#include "net/shortlist.h"
#include "station/gauge.h"
#include "station/recent_least.h"

namespace wam::station {

using recording::NodeId;

class Steering {
 public:
  // Both must outlive this.
  Steering(net::Switchboard& switchboard, net::Shortlist& shortlist);

  [[nodiscard]] std::optional<NodeId> gateway() const { return gateway_; }
  [[nodiscard]] std::optional<NodeId> rival() const;

  // Whether the gateway in use is keeping up.
  [[nodiscard]] bool is_prompt() const;
  // Whether it answers well after it did at best, as when the link holds a queue.
  [[nodiscard]] bool is_queueing() const;
  [[nodiscard]] bool may_be_queueing() const;  // Likewise, were its best to be the round trip.
  [[nodiscard]] bool is_stuck() const;         // The open lines do not help, so another might.
  void make_way();                             // For that other, when stuck.
  // How young a run that one gateway has had must be to go to another. In a lasting overload each
  // move or contest would otherwise send the last 1.5 s again.
  [[nodiscard]] Duration repeat_within(NodeId to) const;
  // Whether `node` is in use, or still owes a receipt.
  [[nodiscard]] bool needs(NodeId node) const;

  void set_tick_length(Duration length) { longer_ticks_ = length - engine::kTickLength; }
  void opened(NodeId node);
  void closed(NodeId node);
  void sent(NodeId node, std::uint64_t receptions);  // None: a keep-alive.
  void answered(NodeId node, std::uint64_t saved, std::uint64_t refused, bool busy);
  void put_off(NodeId node);  // It has refused something as too fast.

  // Starts and ends contests, and returns when it may next have something to decide.
  SteadyTime decide();

  [[nodiscard]] std::optional<NodeId> due_for_keep_alive() const;
  [[nodiscard]] std::optional<NodeId> unresponsive() const;

 private:
  struct Health {
    Duration round_trip{};  // The least, when it opened.
    SteadyTime opened;
    Gauge gauge;
    bool used = false;  // For receptions.
    std::optional<SteadyTime> last_sent;
    std::optional<SteadyTime> keep_alive_sent;  // And not yet answered.
    Duration keep_alive_took{};
    std::optional<SteadyTime> last_heard;
    std::optional<SteadyTime> last_saved;
    SteadyTime last_progress;  // Its last receipt that named anything.
    SteadyTime excused_until;  // It said that it waits for the rest of the cluster.
    bool busy = false;         // By that receipt.
  };

  struct Contest {
    NodeId rival = 0;
    SteadyTime began;
    std::optional<SteadyTime> second_choice_proved;
  };

  [[nodiscard]] bool is_late_link() const;
  [[nodiscard]] Duration waited() const;  // For the gateway in use.
  [[nodiscard]] Duration saving_takes() const;
  [[nodiscard]] bool is_held_up() const;
  [[nodiscard]] Duration overdue_after() const;
  [[nodiscard]] bool is_spent(NodeId node, SteadyTime now) const;
  [[nodiscard]] std::optional<NodeId> unspent_other(SteadyTime now) const;
  [[nodiscard]] bool is_failing(NodeId node, SteadyTime now) const;
  [[nodiscard]] bool is_silent(NodeId node, SteadyTime now) const;
  [[nodiscard]] bool has_proved(NodeId node, SteadyTime now) const;
  [[nodiscard]] bool shares_its_queue(NodeId other, SteadyTime now) const;
  [[nodiscard]] bool trouble_is_new(SteadyTime now) const;
  [[nodiscard]] bool can_afford_contest(SteadyTime now) const;
  void consider_contest(SteadyTime now);
  void consider_moving(NodeId other, SteadyTime now);
  void begin_contest(NodeId rival, SteadyTime now);
  void judge_contest(SteadyTime now);

  net::Switchboard& switchboard_;
  net::Shortlist& shortlist_;
  std::map<NodeId, Health> open_;
  std::optional<NodeId> gateway_;
  std::optional<Contest> contest_;
  // Since the last move, it has saved while the gateway still owed receipts for earlier uploads.
  std::optional<NodeId> overtaker_;
  Duration usual_receipt_;
  RecentLeast quickest_receipt_;
  RecentLeast link_length_;  // By keep-alives, which wait for no disk.
  Duration margin_{};
  Duration longer_ticks_{};  // Than the shortest.
  Duration budget_;
  SteadyTime last_decided_;
  SteadyTime last_saved_;  // On any line, even one that has closed since.
  SteadyTime last_idle_;   // Nothing was owed.
  SteadyTime last_moved_;
  SteadyTime orderly_until_;  // A better gateway is being tried, and none is in trouble.
  SteadyTime last_flowing_;   // Not held up.
  SteadyTime last_prompt_receipt_;
};

}  // namespace wam::station
