// What a track would have reported, for the publisher to weigh.
#pragma once

#include "engine/report.h"

namespace wam::engine {

// A code that is in doubt may be a neighbour's, or the sum of two. It still tells one target from
// another, and is null in what is published.
struct Draft {
  Report report;  // Complete but for `seq`, `track` and `published`.
  bool squawk_in_doubt = false;
  bool altitude_in_doubt = false;
  bool needs_new_id = false;   // It may be on another aircraft's line, and must not take that id.
  bool has_lookalike = false;  // As in Lookalikes::may_be_confused().
  std::optional<float> solved_at_m;       // The track's height, however vague.
  std::optional<WallTime> evident_since;  // When its track began, if Track::is_evident().

  bool operator==(const Draft&) const = default;
};

}  // namespace wam::engine
