#include "engine/calibration/fit/story.h"

namespace wam::engine {

double Story::log_suspicion(const Fault& fault) const {
  constexpr double kLogFifty = 3.9;
  constexpr double kLogTen = 2.3;
  const auto own = suspects.find(fault);
  return own == suspects.end() ? 0 : kLogFifty + (own->second.is_chief ? kLogTen : 0);
}

}  // namespace wam::engine
