// Lets a cluster go on from a copy of its history. One cut, which follows the copy's last, carries
// the new settings and starts a branch. Every node adds it to whatever its folder holds, so the
// copy itself is never rewritten, and nodes that have none of it fetch it from the others.
#pragma once

#include <cstdint>

#include "recording/history/history.h"

namespace wam::recording {

// The settings in force at the end. Throws Error unless the engine can go on from there, which
// takes a checkpoint and every cut and block after it.
[[nodiscard]] Settings settings_to_restore(History& history);

// `branch` is random. `seen` is the highest reading of the seq clock that is known besides.
[[nodiscard]] Cut restoring_cut(const History& history, Settings settings, std::uint64_t branch,
                                WallTime now, std::uint64_t seen = 0);

// Does nothing if the folder already has it. Throws Error if that would void later history.
void add_restoring_cut(Recording& recording, const Cut& cut);

}  // namespace wam::recording
