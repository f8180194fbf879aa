// Judges what a report says besides its position: altitude, squawk, flags, callsign and stations.
#pragma once

#include <optional>

#include "sim/scoring/feed.h"
#include "sim/scoring/truth.h"

namespace wam::sim {

// A finding is empty where the report or the truth gives nothing to judge.
struct ClaimFindings {
  std::optional<bool> wrong_altitude;     // Neither true, nor sent by the transponder.
  std::optional<bool> repeated_altitude;  // Not true, but sent by the transponder.
  std::optional<bool> wrong_squawk;
  std::optional<bool> outdated_squawk;
  std::optional<bool> emergency_shown;
  std::optional<bool> ident_shown;
  std::optional<bool> on_ground_shown;
  std::optional<bool> wrong_flag;
  std::optional<bool> withdrawn_callsign;
  std::optional<bool> deaf_station;  // It lists a station that did not hear the reply.
};

[[nodiscard]] ClaimFindings judge_claims(const SeenReport& report, const TrueFlight& flight);

}  // namespace wam::sim
