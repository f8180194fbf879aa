// Where history breaks, reports may have been sent that it no longer leads to. `seq` then leaps
// past them, so that no number names two reports and a consumer that resumes there is told.
#pragma once

#include <cstdint>
#include <span>

#include "base/contains.h"
#include "recording/cut.h"

namespace wam::recording {

// Ticks' numbers are used again after a break, and time is not. No feed has a report each
// microsecond, and the number stays exact in a double.
[[nodiscard]] inline std::uint64_t seq_at_break(WallTime time) {
  return static_cast<std::uint64_t>(Duration{time.ns} / 1us);
}

[[nodiscard]] inline std::uint64_t first_seq_of(const Lineage& lineage) {
  return !lineage.empty() && lineage.front().cause == Branch::Cause::kFoundedAgain
             ? seq_at_break(lineage.front().began)
             : 1;
}

// The least `seq` of this tick, or 0 if history does not break there. `skipped` are its stages.
[[nodiscard]] inline std::uint64_t least_seq(const Cut& cut, std::span<const StageId> skipped) {
  if (cut.settings && !cut.settings->lineage.empty()) {
    const Branch& branch = cut.settings->lineage.back();
    if (branch.first_tick == cut.tick.number && (branch.cause == Branch::Cause::kRestored ||
                                                 branch.cause == Branch::Cause::kFoundedAgain)) {
      return seq_at_break(branch.began);
    }
  }
  return contains(skipped, kTrafficStage) ? seq_at_break(cut.tick.time) : 0;
}

}  // namespace wam::recording
