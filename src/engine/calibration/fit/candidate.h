// A story that differs from the one in force by a single fault, and when it is worth keeping.
#pragma once

#include <optional>
#include <vector>

#include "engine/calibration/fit/clock_shifts.h"
#include "engine/calibration/fit/odds.h"

namespace wam::engine {

// Odds of 60,000 to one are left out.
constexpr double kLeastLogOdds = -11;
// An onset that the replies tell for by less is left to the gate's glitches, unless it is a creep.
constexpr double kLeastOnsetLogRatio = 1;
// At a few metres a second, a site does no harm in less than the first, and has arrived after the
// second.
constexpr Duration kShortestCreep = 8s;
constexpr Duration kLongestCreep = 128s;

struct Candidate {
  Fault fault;
  std::optional<Fault> instead_of;     // Itself, for another size.
  std::optional<Duration> began_in;    // The last so long. Older evidence does not show it.
  std::vector<Branch> branches;        // The likeliest first.
  std::vector<int> columns;            // The unknowns that share a measurement with it, rising.
  std::vector<Eigen::Vector3d> cross;  // With those, in the normal equations.
  std::vector<ClockShift> shifts;      // If it has only begun: the stations that it touches.

  [[nodiscard]] double log_odds() const { return branches.front().log_odds; }
  [[nodiscard]] bool is_another_size() const { return instead_of == fault && !began_in; }
  // A beacon that creeps spoils a whole cell, and few replies can show it. Its odds are low mostly
  // because few of the ways that it may have gone are hidden, so the gate adds this much to them.
  [[nodiscard]] double log_benefit() const {
    return fault.kind == FaultKind::kBeaconPlace && began_in >= kShortestCreep &&
                   began_in <= kLongestCreep
               ? 9
               : 0;
  }
  [[nodiscard]] double least_log_odds() const { return kLeastLogOdds - log_benefit(); }
  [[nodiscard]] Story applied_to(Story story) const;
};

// Drops the branches that are too unlikely to matter. Returns whether any is left.
[[nodiscard]] bool prune(Candidate& candidate);

}  // namespace wam::engine
