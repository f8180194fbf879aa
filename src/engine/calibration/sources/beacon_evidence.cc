#include "engine/calibration/sources/beacon_evidence.h"

#include <algorithm>
#include <cmath>

namespace wam::engine {

void measure_by_beacons(const Records& records, std::size_t turn, WallTime now,
                        ClockBelief& belief) {
  const std::vector<ClockMember>& members = belief.members;
  constexpr double kWildSigmas = 4;
  // Their errors last for some seconds, and each pair may be compared from both ends.
  constexpr double kRepeats = 1.5;
  constexpr std::size_t kTurns = 3;
  const auto record_of = [&](std::size_t member) -> const StationRecord& {
    return records.stations[members[member].index];
  };
  const auto part_of = [&](std::size_t member) {
    return members[member].is_anchored ? std::optional(record_of(member).adjusted->part)
                                       : std::nullopt;
  };
  for (std::size_t index = 0; index < members.size(); ++index) {
    if ((members[index].piece && (index + turn) % kTurns != 0) || !part_of(index) ||
        (members[index].is_acquitted && members[index].is_followed(now))) {
      continue;
    }
    const ClockMember& member = members[index];
    const StationClock& own = record_of(index).clock;
    const auto other = std::ranges::find_if(member.nearest, [&](std::size_t each) {
      return members[each].map && part_of(each) == part_of(index);
    });
    if (other == member.nearest.end()) {
      if (std::ranges::none_of(members, [](const auto& each) { return each.piece == 0; }) &&
          !member.map) {
        belief.admit(index, {own.station_at, belief.epoch, 0, own.rate});
      }
      continue;
    }
    const StationClock& theirs = record_of(*other).clock;
    const RegionMap& their_map = members[*other].map.value();
    const StationTime then =
        theirs.station_at + round_ns(to_ns(own.network_at - theirs.network_at) / (1 + theirs.rate));
    const RegionTime expected = their_map(then);
    const double late_ns = member.map ? member.map->ns_after(expected, own.station_at) : 0;
    if (!member.map || (!member.piece && std::abs(late_ns) > kElsewhereNs)) {
      belief.admit(index, {own.station_at, expected, 0,
                           (1 + own.rate) * (1 + their_map.rate) / (1 + theirs.rate) - 1});
      continue;
    }
    Equations equations =
        pair_of_rows(late_ns, kRepeats * (own.steady_ns2 + own.coasting_ns2(own.station_at) +
                                          theirs.steady_ns2 + theirs.coasting_ns2(then)));
    belief.add_clock(index, own.station_at, 0, equations);
    belief.add_clock(*other, then, 1, equations);
    const Innovation innovation = belief.filter.compare(equations);
    if (std::abs(innovation.sigmas(0)) < kWildSigmas) {
      belief.learn(equations, innovation);
    }
  }
}

}  // namespace wam::engine
