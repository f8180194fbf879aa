// What a node's process knows of itself, and its logic cannot.
#pragma once

#include <optional>

#include "protocol/load.h"

namespace wam::cluster {

struct MachineNews {
  std::optional<MachineLoad> load;
  std::optional<WallTime> backed_up_until;
};

}  // namespace wam::cluster
