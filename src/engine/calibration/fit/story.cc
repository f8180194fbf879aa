#include "engine/calibration/fit/story.h"

namespace wam::engine {

double Story::log_suspicion(const Fault& fault) const {
  constexpr double kLogFifty = 3.9;
  return suspects.contains(fault) ? kLogFifty : 0;
}

}  // namespace wam::engine
