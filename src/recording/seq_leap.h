// Where history breaks, reports may have been sent that it no longer leads to. `seq` then leaps
// past them, so that no number names two reports and a consumer that resumes there is told.
//
// Ticks' numbers are used again after a break, and time is not. So `seq` leaps to the reading of
// the *seq clock*: tick time in microseconds, plus a lead that keeps it from ever going back. No
// feed has a report each microsecond, so `seq` never passes it, and it stays exact in a double.
#pragma once

#include <cstdint>
#include <span>

#include "recording/cut.h"
#include "recording/lineage.h"

namespace wam::recording {

// The year 2112. A higher number is no `seq`, and would leave too few that are exact in a double.
constexpr std::uint64_t kHighestSeq = std::uint64_t{1} << 52U;

[[nodiscard]] std::uint64_t seq_at_break(WallTime time);  // With no lead.
[[nodiscard]] std::uint64_t seq_clock(const Cut& cut);

// Gives `cut`, which has its time, the lead that it needs after `last`.
void carry_seq_clock_on(const Cut& last, Cut& cut);

// Cuts up to 0.5.0 have no lead, though a break in their `lineage` may have landed past the time.
void pass_earlier_breaks(const Lineage& lineage, Cut& cut);

// Where `cut` makes `seq` land for that break, if the clocks are right.
[[nodiscard]] std::uint64_t landing_by_clock(const Cut& cut, const Branch& branch);

// Makes `seq` leap in `cut` for that break. If `seen`, a number that may have been used, shows that
// some clock is or was wrong, it leaps far past that.
void leap_past(std::uint64_t seen, Cut& cut, const Branch& branch);

// What a lineage shows by itself that the seq clock had reached before its last branch.
[[nodiscard]] std::uint64_t seq_clock_before_last(const Lineage& lineage);

// The least `seq` of this tick, or 0 if history does not break there. `skipped` are its stages.
[[nodiscard]] std::uint64_t least_seq(const Cut& cut, std::span<const StageId> skipped);

}  // namespace wam::recording
