// The whole engine's state after one tick. With the later cuts and their blocks, it is enough to
// compute every later report.
#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "engine/tick.h"
#include "recording/settings.h"

namespace wam::recording {

// A voter that is running saves one at least this often, and one in each span by its first multiple
// of this. Only a cold start needs one on disk.
constexpr engine::TickNumber kSaveEveryTicks = 640;

struct Checkpoint {
  engine::Tick tick;
  Digest cut = 0;  // The hash of that tick's cut.
  std::uint32_t engine_version = 0;
  Settings settings;
  Bytes calibrator;
  std::vector<SharedBytes> lanes;  // kLaneCount of them.
  Bytes publisher;
  serial::Edition<2> edition_2;
  std::vector<SharedBytes> tiles;  // kTileCount of them.
};

}  // namespace wam::recording
