// This node's estimate of tick time. It runs on from the newest cut by the monotonic clock, and is
// drawn towards the wall clocks only where a majority of them lie on one side of it.
#pragma once

#include <optional>
#include <vector>

#include "geo/time.h"

namespace wam::cluster {

class TickClock {
 public:
  // A cut of `time` was known at `at`. Cuts take a while to arrive, so one that is a little behind
  // the estimate does not hold it back.
  void anchor(WallTime time, SteadyTime at);

  // What each witness's wall clock read at `at`. At least one. It takes `needed` of them, as well
  // as a majority, to move the time.
  void set_witnesses(std::vector<WallTime> readings, SteadyTime at, std::size_t needed);

  // A jump cannot be undone, and past the stations' time it would make every reception look old.
  // So it stops there, even if all the nodes share a wrong clock.
  void limit_jumps(std::optional<WallTime> stations_time, SteadyTime at);

  [[nodiscard]] WallTime read(SteadyTime at) const;

 private:
  struct Reading {
    WallTime time;
    SteadyTime at;

    [[nodiscard]] WallTime carried_to(SteadyTime later) const { return time + (later - at); }
  };

  std::optional<Reading> anchor_;
  std::optional<Reading> stations_time_;
  Reading most_are_past_;
  Reading most_are_short_of_;
  bool enough_witnesses_ = false;
};

// The first instant after `time` that lies `phase` past a multiple of the tick length.
[[nodiscard]] WallTime next_on_grid(WallTime time, Duration phase);

}  // namespace wam::cluster
