// A tick is *overdue* if it has waited so long that some of its reports would be late. A later cut
// then lowers its limit on age, with a Skip whose stage says how far. See journal/overdue-ticks.md.
#pragma once

#include <algorithm>
#include <span>

#include "recording/cut.h"

namespace wam::recording {

// This one keeps no report. Each after it keeps those that are one step older.
constexpr StageId kFirstOverdueStage = 200;
constexpr Duration kOverdueStep = 25ms;
constexpr StageId kLastOverdueStage = kFirstOverdueStage + engine::kOldestReport / kOverdueStep;
static_assert(kFirstOverdueStage >= engine::kLaneCount + engine::kTileCount &&
              kLastOverdueStage < kNumberingStage);

[[nodiscard]] constexpr bool is_overdue(StageId stage) {
  return stage >= kFirstOverdueStage && stage <= kLastOverdueStage;
}

[[nodiscard]] constexpr StageId overdue_stage(Duration oldest_report) {
  return static_cast<StageId>(kFirstOverdueStage +
                              std::clamp(oldest_report, Duration{}, engine::kOldestReport) /
                                  kOverdueStep);
}

// At the time of a tick that skips these.
[[nodiscard]] constexpr Duration oldest_report_with(std::span<const StageId> skipped) {
  Duration oldest = engine::kOldestReport;
  for (const StageId stage : skipped) {
    if (stage == kFirstOverdueStage) {
      return Duration::min();
    }
    if (is_overdue(stage)) {
      oldest = std::min(oldest, (stage - kFirstOverdueStage) * kOverdueStep);
    }
  }
  return oldest;
}

}  // namespace wam::recording
