// For readers that must stay on one side of a gap between archives.
#pragma once

#include "recording/history/history.h"

namespace wam::recording {

// Of the stretches whose receptions are kept, the last to begin by `tick`, or else the first.
[[nodiscard]] inline TickRange stretch_at(const History& history, TickNumber tick) {
  std::vector<TickRange> kept = history.kept();
  while (kept.size() > 1 && kept.back().first > tick) {
    kept.pop_back();
  }
  return kept.back();
}

}  // namespace wam::recording
