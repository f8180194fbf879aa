// The note in a data folder of how far the cluster's backup goes. Only status and metrics use it.
#pragma once

#include <optional>

#include "geo/time.h"
#include "recording/whole_file.h"

namespace wam::recording {

constexpr const char* kBackupFile = "backed-up";
constexpr Format kBackupFormat{{'W', 'D', 'N'}, 1};

// Empty if there is none that can be read.
[[nodiscard]] inline std::optional<WallTime> read_backup_note(FileSystem& files,
                                                              const Path& folder) {
  return read_value<WallTime>(files, folder / kBackupFile, kBackupFormat, [](const Error&) {});
}

// Anyone may read it, since root may write it for a node that runs as another user. Throws Error.
inline void write_backup_note(FileSystem& files, const Path& folder, WallTime until) {
  replace_file(files, folder / kBackupFile, pack(kBackupFormat, until), Readers::kAnyone);
}

}  // namespace wam::recording
