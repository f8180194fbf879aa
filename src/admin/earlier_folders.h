// Upgraded data folders, as the release before can read them.
#pragma once

#include <span>
#include <vector>

#include "recording/layout.h"

namespace wam::admin {

// Makes a folder in `place` for each of `folders`, whose history ends with tick `last`, the last of
// the earlier engine. They hold links but for the newest cuts, so they are only to be read.
[[nodiscard]] std::vector<recording::Path> earlier_folders(const recording::Path& place,
                                                           std::span<const recording::Path> folders,
                                                           engine::TickNumber last,
                                                           std::uint32_t engine_version);

}  // namespace wam::admin
