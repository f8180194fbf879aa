// What one lane hands to the publisher for one tick. It crosses the network, so keep it small.
#pragma once

#include <boost/pfr/core.hpp>

#include "engine/mode_ac/mode_ac_output.h"
#include "engine/mode_s/mode_s_output.h"
#include "engine/refusal.h"
#include "engine/verdict/mode_ac_sample.h"

namespace wam::engine {

struct LaneOutput {
  ModeSOutput mode_s;
  ModeAcOutput mode_ac;    // For the tiles. A cluster's publishers do not get it.
  RefusalCounts refusals;  // In this tick.
  ModeAcSample mode_ac_sample;

  bool operator==(const LaneOutput&) const = default;

  // Keeps the memory.
  void make_empty() {
    const auto clear_each = [](auto& lists) {
      boost::pfr::for_each_field(lists, [](auto& list) { list.clear(); });
    };
    clear_each(mode_s);
    clear_each(mode_ac);
    refusals.clear();
    mode_ac_sample.take({}, 0);
  }
};

}  // namespace wam::engine
