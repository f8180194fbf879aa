// Decides which aircraft sent a plot. Each one nearby is given a cost, -2 ln of the likelihood of
// the plot's code, of its arrival times at that aircraft's height, and of the place that they give.
#pragma once

#include <variant>

#include "engine/mode_ac/tracking/sky.h"
#include "engine/refusal.h"

namespace wam::engine {

// Among other aircraft, a track that has had no plot for this long may take none directly. It can
// still be the predecessor of a new track.
constexpr Duration kLongestCoast = 13s;

// Of the gaps between two plots of an aircraft, those in which it begins or ends a turn.
constexpr double kManoeuvreShare = 0.1;

struct OfTrack {
  ModeAcTrack* track = nullptr;

  Fix fix;  // At the track's height.
};
struct OfModeS {
  ModeSNeighbour* neighbour = nullptr;
  bool sole = false;  // No other aircraft fits nearly as well.
};
struct OfStranger {};

using Attribution = std::variant<OfTrack, OfModeS, OfStranger, Refusal>;

[[nodiscard]] Attribution attribute(const Plot& plot, Sky& sky, const Context& context);

// The plot's fix if it is acceptable for this track, whatever other aircraft there are.
[[nodiscard]] std::optional<Fix> fit(const Plot& plot, ModeAcTrack& track, const Context& context);

// How much likelier a plot is from the aircraft of `track` than by accident or from a stranger.
[[nodiscard]] double support_for(const ModeAcTrack& track, const TrackEstimate& expected,
                                 const Plot& plot, const Fix& fix, Sky& sky);

// Solves a plot's arrival times again. Its stations must be those of `context`.
[[nodiscard]] std::optional<Fix> solve_plot(const Plot& plot, const Context& context,
                                            const Ecef& near, std::optional<Height> height);

}  // namespace wam::engine
