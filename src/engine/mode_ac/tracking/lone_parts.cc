#include "engine/mode_ac/tracking/lone_parts.h"

#include <cmath>

namespace wam::engine {

LoneParts lone_parts(const Detection& reply, Code whole, const DetectionRates& rates,
                     const Pool& pool, const Context& context) {
  constexpr Duration kMerging{static_cast<std::int64_t>(Aside::kMergingM / kLightMetresPerNs)};

  boost::container::static_vector<StationIndex, DetectionRates::kMost> stations;
  for (const DetectionRates::Rate& rate : rates.all()) {
    if (const std::optional<StationIndex> station = context.sites().index_of(rate.station)) {
      pool.prefetch_station(stations.emplace_back(*station));
    }
  }
  for (const StationIndex station : stations) {
    pool.prefetch_newest(station);
  }
  LoneParts parts;
  const double height_m = vertical_at(reply.position).height_m;
  for (const StationIndex station : stations) {
    if (pool.at(station).empty() || pool.at(station).back().time < reply.sent - kMerging) {
      continue;
    }
    const Site& site = context.sites()[station];
    const NetworkTime due =
        reply.sent + Duration{std::lround(flight_time_ns(
                         (reply.position - site.position_ecef_m).norm(), height_m, site.height_m))};
    const std::span later = pool.at(station).subspan(pool.first_from(station, due - kMerging));
    if (!later.empty() && later.front().time < due + kMerging &&
        is_part_of(whole, later.front().code())) {
      const bool adds_up = later.size() > 1 && later[1].time < due + 2 * kMerging &&
                           later[1].code() != whole && (later[0].code() | later[1].code()) == whole;
      parts.push_back({later.front().code(), adds_up ? Aside::kTellingStations : 1U});
    }
  }
  return parts;
}

}  // namespace wam::engine
