// What one lane hands to the publisher for one tick. It crosses the network, so keep it small.
#pragma once

#include <boost/pfr/core.hpp>

#include "engine/mode_ac/mode_ac_output.h"
#include "engine/mode_s/mode_s_output.h"
#include "engine/refusal.h"

namespace wam::engine {

struct LaneOutput {
  ModeSOutput mode_s;
  ModeAcOutput mode_ac;
  RefusalCounts refusals;  // In this tick.

  bool operator==(const LaneOutput&) const = default;

  // Keeps the memory.
  void make_empty() {
    const auto clear_each = [](auto& lists) {
      boost::pfr::for_each_field(lists, [](auto& list) { list.clear(); });
    };
    clear_each(mode_s);
    clear_each(mode_ac);
    refusals.clear();
  }
};

}  // namespace wam::engine
