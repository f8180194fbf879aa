// Which ticks of one centre's history may lie in a gap. The gap's times alone cannot tell: they may
// be another centre's, and any clock may have been wrong. It reads no clock and does no I/O.
#pragma once

#include <functional>
#include <limits>
#include <optional>

#include "engine/report.h"
#include "feed/bookmark.h"
#include "feed/joining/centre.h"

namespace wam::feed::joining {

// Gives nothing for a tick that the centre does not have.
using TimeOfTick = std::function<std::optional<WallTime>(engine::TickNumber)>;

class GapSpan {
 public:
  // The centre was at `present` when this machine's clocks said `now`, which is after the gap.
  GapSpan(const Gap& gap, CentreIndex centre, Bookmark present, const MachineTime& now);

  // Where to begin reading: not before `least`.
  [[nodiscard]] engine::TickNumber first(engine::TickNumber least, const TimeOfTick& time_of) const;
  // Whether nothing is missed if the reading begins only at `tick`.
  [[nodiscard]] bool is_whole_from(const engine::Tick& tick) const;
  // These are for the ticks that are then read.
  [[nodiscard]] bool holds(const engine::Tick& tick) const;
  [[nodiscard]] bool is_over_at(const engine::Publication& publication) const;

 private:
  [[nodiscard]] bool is_past(const engine::Tick& tick) const;

  Bookmark present_;
  std::optional<engine::TickNumber> after_;  // The last tick before the gap, if that is known.
  WallTime from_;                            // If not.
  WallTime earliest_;                        // That `from_` can truly have been.
  // By counting back from the present, for as long as this machine's clock has run since.
  engine::TickNumber counted_from_ = std::numeric_limits<engine::TickNumber>::max();
  WallTime to_;
  bool has_lost_its_place_ = false;  // The centre was put back to before the gap's end.
};

// A tick from `least` on that is shortly before `time`, or else the first that there is. No report
// from that time on lies before it, since time is never set back past a report.
[[nodiscard]] engine::TickNumber find_tick_before(WallTime time, engine::TickNumber least,
                                                  const engine::Tick& present,
                                                  const TimeOfTick& time_of);

}  // namespace wam::feed::joining
