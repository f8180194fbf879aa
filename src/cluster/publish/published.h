// One published tick with all that explains it. Immutable, and shared between threads.
#pragma once

#include <memory>
#include <vector>

#include "engine/lane_output.h"
#include "engine/report.h"

namespace wam::engine {
class Context;
}

namespace wam::cluster {

struct Published {
  std::shared_ptr<const engine::Context> context;
  std::shared_ptr<const engine::Publication> publication;
  std::vector<engine::LaneOutput> lanes;
  engine::RefusalCounts refusals;  // The publisher's own.
};

using SharedPublished = std::shared_ptr<const Published>;

}  // namespace wam::cluster
