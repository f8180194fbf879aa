#include "engine/calibration/clock_table.h"

#include <algorithm>

namespace wam::engine {

std::string_view name(NoArrival reason) {
  constexpr std::array<std::string_view, kNoArrivalCount> kNames = {
      "unknown_station", "disabled_station", "not_calibrated", "stale_calibration",
      "faulty_station"};
  const auto index = static_cast<std::size_t>(reason);
  return index < kNames.size() ? kNames[index] : "unknown";
}

Echo ClockTable::with_reflectors_of(StationIndex station, const Ecef& position, Echo faint) const {
  const auto own = reflectors_.find(station);
  if (own == reflectors_.end()) {
    return faint;
  }
  const Site& site = (*sites_)[station];
  const Eigen::Vector3d away_m = position - site.position_ecef_m;
  return with_reflectors(faint, own->second, bearing_of(site.east_north * away_m.cast<float>()),
                         level_of(away_m.normalized(), site.position_ecef_m));
}

TimeSource ClockTable::source_of(std::span<const StationId> stations) const {
  TimeSource source = TimeSource::kBeacon;
  for (const StationId id : stations) {
    if (const std::optional<StationIndex> station = sites_->index_of(id)) {
      source = std::max(source, clocks_[*station].source);
    }
  }
  return source;
}

}  // namespace wam::engine
