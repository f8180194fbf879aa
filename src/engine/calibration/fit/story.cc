#include "engine/calibration/fit/story.h"

namespace wam::engine {

double Story::log_suspicion(const Fault& fault) const {
  constexpr double kLogFifty = 3.9;
  constexpr double kLogTen = 2.3;
  if (is_a_mode_ac_offset(fault)) {
    return kLogFifty;
  }
  auto own = suspects.find(fault);
  // An arc that was drawn to fit the replies is as suspect as any other of its station.
  if (own == suspects.end() && fault.kind == FaultKind::kSectorEcho &&
      !Arc::of(fault.detail).is_plain()) {
    own = suspects.lower_bound({fault.kind, fault.subject});
    return own != suspects.end() && own->first.kind == fault.kind &&
                   own->first.subject == fault.subject
               ? kLogFifty
               : 0;
  }
  return own == suspects.end()
             ? 0
             : kLogFifty + (own->second.is_chief || own->second.is_known ? kLogTen : 0);
}

void Story::know(const Fault& reflector, WallTime now) {
  const Arc arc = Arc::of(reflector.detail);
  std::erase_if(suspects, [&](const auto& each) {
    const auto& [fault, suspicion] = each;
    const Arc other = Arc::of(fault.detail);
    return suspicion.is_known && fault.subject == reflector.subject &&
           (arc.covers(other.first) || other.covers(arc.first));
  });
  suspects[reflector] = {.until = now + kKnownFor, .is_known = true};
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
