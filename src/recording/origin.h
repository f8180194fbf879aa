// Tells a data folder on which a node has stopped from a copy that was put in its place. The bytes
// may be the same, but the file system knows when it made each folder, and copying cannot set that.
#pragma once

#include <cstdint>

#include "recording/file_system.h"

namespace wam::recording {

enum class Origin : std::uint8_t {
  kOwn,    // As its node left it, as far as can be told.
  kEmpty,  // It has only what the node has fetched.
  kCopy,   // Of a data folder, or an archive. History may have gone on after it.
  kFirst,  // It was empty when history began, so it has lost nothing, and has yet to take part.
};

// For whoever has just claimed the folder. An archive is noted as a copy at once.
[[nodiscard]] Origin find_origin(FileSystem& files, const Path& folder);
void save_origin(FileSystem& files, const Path& folder, Origin origin);  // Synced on return.

}  // namespace wam::recording
