// Tells whether this node is short of processor time, from how long its work has lately waited.
#pragma once

#include <deque>

#include "cluster/jobs.h"
#include "cluster/peers/heartbeat.h"

namespace wam::cluster {

class LoadMeter {
 public:
  explicit LoadMeter(const Jobs& jobs) : jobs_(jobs) {}

  // The node's own thread had asked to be woken at `due`.
  void on_woken(SteadyTime now, SteadyTime due);
  [[nodiscard]] Pressure pressure() const;
  // The first sign of starvation. It comes in a third of the time, and is more often wrong.
  [[nodiscard]] bool may_be_starved() const;

 private:
  // Running totals.
  struct Reading {
    SteadyTime at;
    Duration computing{};
    Duration late{};
    Duration kept_waiting{};  // As much of that as the thread's own work cannot explain.
    Duration used{};
  };

  const Jobs& jobs_;
  std::deque<Reading> readings_;
};

}  // namespace wam::cluster
