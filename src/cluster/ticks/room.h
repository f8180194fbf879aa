// The one rule for overload, whatever is short: take in what the cluster can do, and so much more
// or less that the work which waits for the publishers soon comes to its aim. All that is shed
// follows from this *room*. See journal/one-rule.md.
#pragma once

#include "cluster/ticks/tick_queue.h"

namespace wam::cluster {

constexpr int kLeastSharePct = 4;

// What the cluster can do. Work is counted as by work_of().
class Capacity {
 public:
  explicit Capacity(int put_off_pct = 0);  // As far as a cut shows it.

  // Call for each tick that is cut, with what it and the gateways put off. A queue counts only
  // while something `is_short`.
  void learn(const TickQueue::Reading& reading, Duration length, bool is_short, int asked_pct,
             int unasked_pct);

  // The work that there is room for now. Under 1, some fresh traffic must wait. A queue that has
  // moved slowly counts for as much more, up to `most_slowness` times.
  [[nodiscard]] double room(const TickQueue::Reading& reading, double most_slowness = 1) const;

  [[nodiscard]] bool is_enough() const { return work_ >= 1; }
  [[nodiscard]] Duration calm_queue() const { return calm_; }

 private:
  double work_;
  Duration calm_;  // The queue that less traffic does not shorten.
  Duration calm_for_{};
};

[[nodiscard]] int put_off_pct_with(double room);

}  // namespace wam::cluster
