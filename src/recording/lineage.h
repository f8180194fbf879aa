// Tells whether two views of a cluster's history are of the same history. A tick's number and a
// report's `seq` do not: both are used again after a restore from a backup, or a start on empty
// disks. PostgreSQL's timelines serve the same end.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "engine/tick.h"
#include "recording/settings.h"

namespace wam::recording {

// For a cluster that has no cut: whether its first begins history again.
[[nodiscard]] bool tells_of_earlier_history(const Lineage& lineage);

[[nodiscard]] constexpr std::uint64_t branch_id(std::uint32_t epoch, std::uint64_t random) {
  return std::uint64_t{epoch} << 32U | random >> 32U;
}

// Not of those that were begun by 0.4.0 or before, whose ids are wholly random.
[[nodiscard]] constexpr std::uint32_t epoch_of_branch(std::uint64_t id) {
  return static_cast<std::uint32_t>(id >> 32U);
}

// Notes that tick `first` follows `last`, which is zero if there is none.
void add_branch(Lineage& lineage, std::uint64_t id, const engine::Tick& last,
                const engine::Tick& first, Branch::Cause cause = Branch::Cause::kResumed);

// Ticks up to this one are the same in both histories. The highest number if the two are equal.
[[nodiscard]] engine::TickNumber last_common_tick(const Lineage& one, const Lineage& other);

[[nodiscard]] std::uint64_t last_branch(const Settings& settings);  // Its id, or 0.

// Of a history that has reached tick `last`. Within a branch, a cut follows a settled one.
[[nodiscard]] engine::TickNumber last_surely_settled(const Lineage& lineage,
                                                     engine::TickNumber last);

// False if branches may have been left out of it, for want of room.
[[nodiscard]] bool is_complete(const Lineage& lineage);

// For someone who has seen history up to tick `seen` under the lineage `before`: the branch of
// `now` that took the place of some of those ticks. None if `now` goes on from them, or is only an
// earlier view of the same history.
[[nodiscard]] std::optional<Branch> find_break(const Lineage& before, engine::TickNumber seen,
                                               const Lineage& now);

// Whether `seq` leaps in it.
[[nodiscard]] bool is_break(const Branch& branch);
void mark_as_break(Branch& branch);

// Whether a settled tick of some branch is not in the history that has reached tick `last`, and
// `seq` has not leapt since.
[[nodiscard]] bool has_lost_unnoticed(const Lineage& lineage, engine::TickNumber last,
                                      std::uint64_t branch, engine::TickNumber tick);

// Disks that were emptied or put back know nothing of the epochs that came after them, and a disk
// that returns from those must not pass for the newer. No cluster begins an epoch each second, so
// the seconds since a fixed day are past them all.
[[nodiscard]] std::uint32_t epoch_by_clock(WallTime now);
[[nodiscard]] WallTime time_of_epoch(std::uint32_t epoch);

// As "history began again at 2027-01-15T08:00:00.008Z".
[[nodiscard]] std::string branch_text(const Branch& branch);

}  // namespace wam::recording
