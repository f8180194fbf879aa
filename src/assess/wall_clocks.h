// Finds the agents whose wall clocks are far from the others', by the ticks that took their fresh
// receptions. Such a clock does the reports no harm, so it must do an assessment none.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <span>

#include "engine/tick.h"

namespace wam::assess {

class WallClocks {
 public:
  // Ticks may come in any order, between one settle() and the next.
  void note(const engine::Tick& tick, std::span<const engine::Batch> fresh);
  void settle();
  // For a tick that the last settle() took in, on many threads at once.
  void correct(engine::TickNumber tick, std::span<Reception> receptions) const;

 private:
  using ByStation = boost::unordered_flat_map<StationId, Duration>;
  // A few seconds of ticks.
  struct Stretch {
    ByStation least_lag;  // Of hand-overs behind their ticks.
    ByStation slow_by;    // Only the wrong ones.
  };

  std::map<engine::TickNumber, Stretch> stretches_;
  engine::TickNumber settled_ = 0;  // The last stretch at that time.
};

}  // namespace wam::assess
