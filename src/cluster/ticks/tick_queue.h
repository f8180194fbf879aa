// Measures the ticks that wait for the publishers. A tick that has been cut must be computed
// however late, so this is the queue that any shortage shows in.
#pragma once

#include <deque>

#include "cluster/compute/news.h"
#include "engine/tick.h"

namespace wam::cluster {

// What a node knows of the cluster's progress.
struct Progress {
  engine::TickNumber published = 0;
  Pressure pressure = Pressure::kIdle;
  Duration round_trip{};  // Between the voters.
  Duration usual_tick = engine::kTickLength;
  int unasked_pct = 0;  // The most that a gateway puts off by itself.
  bool backlog_flows = false;
};

// The work of a tick that puts so much off, where a whole one's is 1, and the reverse.
[[nodiscard]] double work_of(int put_off_pct);
[[nodiscard]] int put_off_pct_for(double work);

class TickQueue {
 public:
  struct Reading {
    Duration now{};           // A running total of the lengths of ticks.
    Duration lag{};           // Of the ticks that wait.
    Duration queue{};         // As much of that as long ticks and distance do not explain.
    Duration recent_queue{};  // The longest lag of late, less distance. It fades.
    Duration standstill{};    // Since a tick was last published.
    double pace = 1;          // Seconds of ticks that have lately been published in a second.
    double work = 1;          // Of the ticks that wait, on average.
    double done = 1;          // The work that was published in a second, while they waited.
    bool whole = true;        // Some of them hold all their traffic.
  };

  void on_tick(const engine::Tick& tick, const Progress& progress);  // Of each newest one.
  [[nodiscard]] bool is_followed_by(const engine::Tick& tick) const;
  [[nodiscard]] bool is_empty() const { return marks_.empty(); }
  [[nodiscard]] const engine::Tick& newest() const { return marks_.back().tick; }
  [[nodiscard]] Duration end_of_newest() const { return marks_.back().end.time; }

  // For a tick that follows. On starved nodes or links, the wait for it is no election.
  [[nodiscard]] Reading read(const engine::Tick& tick, const Progress& progress) const;

 private:
  // Running totals.
  struct Total {
    Duration time{};
    Duration work{};  // A tick with all its traffic is worth its length.
  };
  struct Mark {
    engine::Tick tick;
    Total end;
    Total published;
    engine::TickNumber published_tick = 0;
    Duration lag{};
  };

  [[nodiscard]] Mark mark_of(const engine::Tick& tick, const Progress& progress) const;
  [[nodiscard]] Total end_of(const Progress& progress) const;
  [[nodiscard]] const Mark& mark_before(Duration time) const;  // Or else the first.

  std::deque<Mark> marks_;
};

}  // namespace wam::cluster
