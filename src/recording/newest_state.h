// The newest state that one folder's checkpoints and cuts give.
#pragma once

#include <optional>

#include "recording/checkpoint_store.h"
#include "recording/cut_store.h"

namespace wam::recording {

[[nodiscard]] std::optional<Checkpoint> newest_sound(const CheckpointStore& checkpoints);

// They stand in for a settings file that is lost or damaged. A node with no checkpoint is no voter,
// and is told the settings by those.
[[nodiscard]] std::optional<Settings> settings_in_history(const CutStore& cuts,
                                                          const CheckpointStore& checkpoints);

}  // namespace wam::recording
