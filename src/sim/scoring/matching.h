// Decides which aircraft each report is of.
#pragma once

#include <optional>
#include <vector>

#include "sim/scoring/feed.h"
#include "sim/scoring/truth.h"

namespace wam::sim {

constexpr double kFalseBeyondM = 1000;

// For each report, the index of its flight. A Mode S target goes with an aircraft of its address,
// however far off. Any other goes with the aircraft within kFalseBeyondM that best explains its
// whole track, so that a close pass does not count as a change of identity. Where two targets
// then lie on one aircraft, one moves to a neighbour that has none and fits it about as well.
using Matches = std::vector<std::optional<std::size_t>>;
[[nodiscard]] Matches match_reports(const Truth& truth, const Feed& feed);

// Whether a beacon stands within 200 m. A Mode A/C report there is of no aircraft that is further
// off.
[[nodiscard]] bool at_beacon(const Network& network, const Geodetic& position);

// What was added to the times of `truth` to make `feed`, found from where Mode S aircraft were.
// Good to about a millisecond. Empty if there is nothing to go by.
[[nodiscard]] std::optional<Duration> infer_shift(const Truth& truth, const Feed& feed);

}  // namespace wam::sim
