// This node's estimate of tick time. It runs on from the newest cut by the monotonic clock. It is
// drawn towards the wall clocks where a majority of them lie on one side of it and the stations'
// do not say otherwise, and towards the stations' where a second kind of witness bears them out.
#pragma once

#include <optional>
#include <vector>

#include "geo/time.h"
#include "recording/cut.h"

namespace wam::cluster {

class TickClock {
 public:
  // A cut of `time` was known at `at`. Cuts take a while to arrive, so one that is a little behind
  // the estimate does not hold it back.
  void anchor(WallTime time, SteadyTime at);

  // What the wall clocks read at `at`: those of the nodes, of which there is at least one, and the
  // median of the agents', which is one witness more. It takes `needed` witnesses to move the time.
  void set_witnesses(std::vector<WallTime> nodes, std::optional<WallTime> stations, SteadyTime at,
                     std::size_t needed);

  [[nodiscard]] WallTime read(SteadyTime at) const;
  // If not, as just after a restart, `read` runs on from a cut that may be of any age.
  [[nodiscard]] bool is_witnessed() const { return enough_witnesses_; }

  // Whether the stations and most nodes have for some seconds been too far behind for any report.
  [[nodiscard]] bool is_far_ahead(SteadyTime at) const;
  // Time may be set back to after `newest_report`. None, as at first: it may not be set back.
  void limit_setting_back(std::optional<WallTime> newest_report) { newest_report_ = newest_report; }

  // Gives the cut after `last` its time. If that goes back, every stage starts afresh in it.
  void stamp(recording::Cut& cut, const recording::Cut& last, SteadyTime at) const;

 private:
  struct Reading {
    WallTime time;
    SteadyTime at;

    [[nodiscard]] WallTime carried_to(SteadyTime later) const { return time + (later - at); }
  };
  struct Range {
    Reading earliest;
    Reading latest;
  };

  // The time to go back to, if there are witnesses to say so.
  [[nodiscard]] std::optional<WallTime> far_behind(SteadyTime at) const;

  std::optional<Reading> anchor_;
  Range most_;          // Most witnesses are past the one, and most are short of the other.
  Reading most_nodes_;  // Most are short of it.
  Reading latest_node_;
  std::optional<Reading> stations_;
  bool enough_witnesses_ = false;
  std::optional<SteadyTime> ahead_since_;
  std::optional<WallTime> newest_report_;
};

// The first instant after `time` that lies `phase` past a multiple of the tick length.
[[nodiscard]] WallTime next_on_grid(WallTime time, Duration phase,
                                    Duration length = engine::kTickLength);

}  // namespace wam::cluster
