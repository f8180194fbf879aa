// One window of credit decides how much fresh traffic is taken in, whatever is short: no more may
// wait for the publishers than they have lately finished in a quarter of a second.
//
// A tick that has been cut must be computed however late, so those that wait are the queue to
// control. The window needs no cause and no capacity, and it closes by itself when publishing
// slows.
#pragma once

#include <deque>

#include "cluster/ticks/tick_length.h"

namespace wam::cluster {

constexpr int kLeastSharePct = 4;

class Credit {
 public:
  struct Reading {
    Duration now{};           // A running total of the lengths of ticks.
    Duration lag{};           // Of the ticks that wait.
    Duration queue{};         // As much of that as long ticks and distance do not explain.
    Duration recent_queue{};  // The longest lag of late, less distance. It fades.
    Duration standstill{};    // Since a tick was last published.
    double pace = 1;          // Seconds of ticks that have lately been published in a second.
    int share_pct = 100;      // What the window allows.
    bool overdrawn = false;   // Even the least share is too much.
    bool whole = true;        // Some of the ticks that wait hold all their traffic.
  };

  // Call with each newest tick, and the last that has been published by then.
  void on_tick(const engine::Tick& tick, engine::TickNumber published);
  [[nodiscard]] bool is_followed_by(const engine::Tick& tick) const;
  [[nodiscard]] const engine::Tick& newest() const { return marks_.back().tick; }
  [[nodiscard]] Duration end_of_newest() const { return marks_.back().end.time; }

  // For a tick that follows. On `starved` nodes or links, the wait for it is no election.
  [[nodiscard]] Reading read(const engine::Tick& tick, engine::TickNumber published, bool starved,
                             Duration round_trip) const;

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
  };

  [[nodiscard]] Mark mark_of(const engine::Tick& tick, engine::TickNumber published,
                             bool starved) const;
  [[nodiscard]] Total end_of(engine::TickNumber tick) const;
  [[nodiscard]] const Mark* mark_before(Duration time) const;

  std::deque<Mark> marks_;
};

}  // namespace wam::cluster
