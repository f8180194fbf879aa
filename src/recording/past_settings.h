// The settings under which past ticks were made, from one node's folder.
#pragma once

#include <functional>

#include "recording/recording.h"

namespace wam::recording {

// Visits those that came into force from tick `first` to `last`, oldest first, as far as the cuts
// are here and until `visit` returns false. They may be too many to hold. Throws Error.
void each_settings_between(const Recording& recording, engine::TickNumber first,
                           engine::TickNumber last, const std::function<bool(Settings)>& visit);

// Those in force at `tick`, or the oldest here if this folder never had them. It reads a
// checkpoint, and the cuts since. Throws Error.
[[nodiscard]] std::optional<Settings> settings_at(const Recording& recording,
                                                  engine::TickNumber tick);

}  // namespace wam::recording
