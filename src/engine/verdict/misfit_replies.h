// Finds that nearly all Mode A/C replies fit no place. Stations that misstamp them can do that to a
// small network, and leave no plot by which to tell which they are. A plain value that serial.h can
// encode.
#pragma once

#include <map>
#include <span>
#include <tuple>

#include "engine/lane_output.h"

namespace wam::engine {

class MisfitReplies {
 public:
  void add(std::span<const LaneOutput> lanes, WallTime now);  // For every tick.
  // Once a second. The fewest aircraft that could keep sending them, or 0 if they are not the rule.
  [[nodiscard]] std::uint32_t look(WallTime now);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.plots_, self.misfits_, self.by_lane_, self.looked_);
  }

 private:
  struct Spell {
    WallTime last;
    std::uint32_t seconds = 0;  // That had a misfit.
  };

  std::uint64_t plots_ = 0;  // Of about the last 8 s.
  std::uint64_t misfits_ = 0;
  std::map<std::uint32_t, Spell> by_lane_;  // Each code has one lane.
  WallTime looked_;
};

}  // namespace wam::engine
