// The settings under which a folder's oldest reports were made, once the cut that carried them and
// every checkpoint with them have expired. An archive has one for each stretch. All throw Error.
#pragma once

#include <optional>

#include "recording/cut_store.h"

namespace wam::recording {

constexpr const char* kKeptSettingsFile = "kept-settings";

// The newest that came into force by `tick`. A cut that is still here may have replaced them.
[[nodiscard]] std::optional<Settings> kept_settings_by(FileSystem& files, const Path& folder,
                                                       TickNumber tick,
                                                       const OnReadError& on_error = {});
void keep_settings(FileSystem& files, const Path& folder, const Settings& settings);
// As that, in place of all that came into force by `tick`.
void keep_only_settings_of(TickNumber tick, FileSystem& files, const Path& folder,
                           const std::optional<Settings>& settings);

// For a node's folder, before its cuts below `span` are deleted.
void keep_settings_for(Span span, FileSystem& files, const Path& folder, CutStore& cuts);

}  // namespace wam::recording
