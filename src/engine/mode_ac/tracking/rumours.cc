#include "engine/mode_ac/tracking/rumours.h"

#include <algorithm>
#include <cmath>

#include "engine/mode_ac/tracking/likeness.h"

namespace wam::engine {
namespace {

// For timing noise, the air, and the error of a track that is taken back by some seconds.
constexpr double kOnHyperbolaM = 40;
constexpr double kDriftMPerS = 6;
constexpr Duration kFarthestBack = 10s;

// Of the tracks in a corridor, one in 50 lies on a given hyperbola and one in five at a given
// level.
constexpr int kFewestSigns = 2;

bool lies_on(const Hyperbola& hyperbola, const ModeAcTrack& track) {
  const Ecef position = track.filter().position_at(hyperbola.time);
  const auto range_m = [&](const std::array<float, 3>& station) {
    return (position - vector_of(station)).norm();
  };
  return std::abs(range_m(hyperbola.second_ecef_m) - range_m(hyperbola.first_ecef_m) -
                  hyperbola.second_farther_m) <
         kOnHyperbolaM + kDriftMPerS * std::abs(to_seconds(track.time() - hyperbola.time));
}

}  // namespace

bool is_rumoured(const ModeAcTrack& track, std::span<const Rumour> rumours) {
  const std::optional<Code> squawk = track.codes().squawk(track.time());
  const std::optional<std::int32_t> altitude_ft = track.codes().altitude_ft();
  return std::ranges::any_of(rumours, [&](const Rumour& rumour) {
    // The squawk may read as an altitude, and not be known for what it is yet.
    const bool same_squawk = rumour.squawk && track.codes().last_heard(*rumour.squawk).ns != 0 &&
                             squawk.value_or(*rumour.squawk) == rumour.squawk;
    const bool misread = same_squawk && altitude_ft == gillham_altitude_ft(*rumour.squawk);
    if ((squawk && rumour.squawk && !same_squawk) ||
        (!misread &&
         levels_differ(altitude_ft, rumour.pressure_alt_ft, track.time() - rumour.time))) {
      return false;
    }
    int signs = same_squawk && is_discrete(*rumour.squawk) ? kFewestSigns : 0;
    signs += static_cast<int>(altitude_ft && rumour.pressure_alt_ft);
    for (const Hyperbola& hyperbola : rumour.hyperbolas) {
      if (std::chrono::abs(track.time() - hyperbola.time) < kFarthestBack) {
        signs += lies_on(hyperbola, track) ? 1 : -1;
      }
    }
    return signs >= kFewestSigns;
  });
}

}  // namespace wam::engine
