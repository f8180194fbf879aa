// The names that all parts of a node share.
#pragma once

#include <memory>

#include "engine/tick.h"
#include "recording/cut.h"

namespace wam::cluster {

using engine::LaneId;
using engine::LaneSet;
using engine::TickNumber;
using recording::BlockId;
using recording::NodeId;
using recording::Position;

using SharedCut = std::shared_ptr<const recording::Cut>;

}  // namespace wam::cluster
