// Which stations to use, when more hear a reply than can be used together. A station counts by how
// far it stands from the others, so the sensors of an airfield or a town never crowd out the sites
// that widen the base. journal/choice-of-stations.md has the reasons.
#pragma once

#include <algorithm>
#include <cstddef>
#include <iterator>
#include <vector>

#include "geo/network.h"

namespace wam::engine {

// Stations are put in a fixed order, by lot. A station's *spacing* is its distance to the nearest
// enabled one before it, up to 100 km. So one of each cluster has the distance to the next cluster,
// and all with a spacing of d or more are d apart. By StationIndex.
[[nodiscard]] std::vector<float> spacings_m(const Network& network);

// About the angle that a station adds to those of wider spacing, as the aircraft sees them.
// `farther_m` is its range less the nearest station's. Keep the stations that are worth most.
[[nodiscard]] inline float worth_of(float spacing_m, float farther_m) {
  constexpr float kNearestRangeM = 10'000;
  return spacing_m / (kNearestRangeM + std::max(farther_m, 0.0F));
}

// Stations with less between them place no aircraft that is not right above them.
[[nodiscard]] inline bool stands_apart(float spacing_m) {
  constexpr float kNarrowestBaseM = 10'000;
  return spacing_m >= kNarrowestBaseM;
}

// For a caller that wants the first `count` of `stations` for reasons of its own. Brings forward
// the next that stand apart, in place of the last that do not, until `apart` of those do.
template <class Stations, class SpacingOf>
void widen_base(Stations&& stations, std::size_t count, std::ptrdiff_t apart,
                SpacingOf spacing_of) {
  if (std::size(stations) <= count) {
    return;
  }
  const auto is_apart = [&](const auto& station) { return stands_apart(spacing_of(station)); };
  const auto first = std::begin(stations);
  auto out = first + static_cast<std::ptrdiff_t>(count);
  auto in = out;
  for (auto lacking = apart - std::count_if(first, out, is_apart); lacking > 0; --lacking) {
    in = std::find_if(in, std::end(stations), is_apart);
    const auto crowded =
        std::find_if_not(std::reverse_iterator(out), std::reverse_iterator(first), is_apart);
    if (in == std::end(stations) || crowded.base() == first) {
      return;
    }
    out = std::prev(crowded.base());
    std::iter_swap(out, in++);
  }
}

}  // namespace wam::engine
