// Has an earlier release compute the reports that its nodes sent and did not store before they
// stopped, and leaves them in the data folders, from where the next engine's feed goes on. If that
// engine has taken over already, they are stored in the first folder, and repair spreads them.
#pragma once

#include <cstdint>
#include <span>

#include "recording/history/history.h"

namespace wam::admin {

struct PreparedUpgrade {
  recording::TickRange ticks;  // Those that were computed.
  std::uint64_t reports = 0;
  std::uint64_t next_seq = 1;
  bool after_the_start = false;
};

// Changes nothing that `old_program` reads. Throws Error if a folder that it writes is in use, or
// if that program cannot compute the ticks from these folders.
PreparedUpgrade prepare_upgrade(const recording::Path& old_program,
                                std::span<const recording::Path> folders);

// For a node, before it opens its folder. If that is of an earlier engine and has not been
// prepared, does so with `programs/wam-RELEASE` beside it, where there is one. A failure of that is
// logged. Throws Error if the folder is in use.
void prepare_own_upgrade(const recording::Path& folder);

}  // namespace wam::admin
