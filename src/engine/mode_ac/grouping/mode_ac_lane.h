// The Mode A/C half of a lane: turns the receptions of its codes into anonymous plots, which the
// tiles track. docs/mode-ac.md gives the method. A plain value that serial.h can encode.
#pragma once

#include <span>
#include <tuple>

#include "engine/calibration/context.h"
#include "engine/lane_input.h"
#include "engine/mode_ac/grouping/burst_grouper.h"
#include "engine/mode_ac/grouping/waiting_room.h"
#include "engine/mode_ac/mode_ac_output.h"
#include "engine/refusal.h"

namespace wam::engine {

class ModeAcLane {
 public:
  ModeAcLane() = default;
  explicit ModeAcLane(LaneId id) : id_(id) {}

  // Starts to fetch from memory what step() will need.
  void prefetch() const {
    room_.prefetch();
    grouping_.sources.prefetch();
  }

  void step(const Context& context, std::span<const ModeAcReception> receptions,
            ModeAcOutput& output, RefusalCounts& refusals);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.id_, self.room_, self.grouping_);
  }

 private:
  LaneId id_ = 0;
  WaitingRoom room_;
  GroupingState grouping_;
};

}  // namespace wam::engine
