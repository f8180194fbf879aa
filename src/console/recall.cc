#include "console/recall.h"

#include <spdlog/spdlog.h>

#include "console/reel.h"

namespace wam::console {

void Recall::poll(Picture& picture) {
  // By then, those that still fly have been reported again.
  if (!has_begun_ && picture.seen() >= AircraftTable::kHeardWithin) {
    has_begun_ = true;
    coming_ =
        std::async(std::launch::async, recollect_aircraft, data_, picture.context()->tick().number,
                   picture.context()->network(), stop_.get_token());
  }
  if (coming_.valid() && coming_.wait_for(0s) == std::future_status::ready) {
    try {
      picture.recall_emergencies(coming_.get());
    } catch (const std::exception& failure) {
      spdlog::warn("the console lacks emergencies from before this start: {}", failure.what());
    }
  }
}

}  // namespace wam::console
