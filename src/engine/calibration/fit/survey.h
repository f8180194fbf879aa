// Where many sites of a region are off their surveys, all are, as when they were read off a
// map. That is no fault of any one. Their places are then fitted together, with one spread that is
// learned too, and the search for faults starts from there.
#pragma once

#include "engine/calibration/fit/story.h"

namespace wam::engine {

// Sets Story::survey_m and Story::asides, which take over each adopted place that is within that
// spread. It costs nothing while the surveys are sound.
[[nodiscard]] Story with_rough_places(Evidence& evidence, Story story);

}  // namespace wam::engine
