#include "engine/calibration/fit/story.h"

namespace wam::engine {

double Story::log_suspicion(const Fault& fault) const {
  constexpr double kLogFifty = 3.9;
  constexpr double kLogTen = 2.3;
  const auto own = suspects.find(fault);
  return own == suspects.end() ? 0 : kLogFifty + (own->second.is_chief ? kLogTen : 0);
}

bool Story::has_changed(StationId station) const {
  const auto is_its_own = [&](const auto& each) {
    return each.first.is_of_a_station() && each.first.subject == station;
  };
  return std::ranges::any_of(stirring, is_its_own) ||
         std::ranges::any_of(
             suspects, [&](const auto& each) { return each.second.is_chief && is_its_own(each); });
}

}  // namespace wam::engine
