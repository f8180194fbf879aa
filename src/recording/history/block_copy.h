// Puts the blocks of some ticks into an archive, without decoding them.
#pragma once

#include <span>

#include "recording/history/history.h"

namespace wam::recording {

// `cuts` are consecutive, and of one span. Synced on return. Throws Error if a block cannot be had.
void copy_blocks(History& history, std::span<const Cut> cuts, BlockStore& to);

}  // namespace wam::recording
