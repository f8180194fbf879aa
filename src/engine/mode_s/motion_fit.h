// Finds an aircraft's motion from replies that too few stations heard to place any one of them.
//
// Two stations put a reply on a hyperbola. A few seconds of such replies, from different pairs, fix
// a position, a velocity and an acceleration: Gauss-Newton on those six, with the height given and
// each reply's send time eliminated by centring.
#pragma once

#include <Eigen/Core>
#include <optional>
#include <span>
#include <vector>

#include "engine/estimation/height_filter.h"
#include "engine/estimation/track_filter.h"
#include "engine/solving/solver.h"

namespace wam::engine {

// One reply, as two or more stations on one time scale heard it.
struct Glimpse {
  WallTime time;
  std::vector<Timing> timings;
};

struct Motion {
  WallTime time;
  TrackEstimate place;
  Eigen::Vector3d velocity_ecef_m_per_s;  // Level.
  double velocity_sigma_m_per_s = 0;      // Along its worst axis.
};

struct MotionClues {
  std::span<const Glimpse> glimpses;  // At least one, by rising time.
  const HeightFilter& heights;
  Height regional_offset;
  const TrackFilter* track = nullptr;  // Its last fix is one more measurement.
  std::optional<Ecef> seed;            // Without one, the search starts from each station.
};

// At the last glimpse. Empty if nothing fits, nothing was tested, or two places fit.
[[nodiscard]] std::optional<Motion> fit_motion(const MotionClues& clues);

}  // namespace wam::engine
