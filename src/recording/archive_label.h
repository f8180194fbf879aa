// The file that makes a folder an archive.
#pragma once

#include <vector>

#include "recording/cut.h"

namespace wam::recording {

struct ArchiveLabel {
  engine::TickNumber first = 1;
  std::vector<Skip> skips;  // They may have been recorded in cuts after the archive's end.
};

}  // namespace wam::recording
