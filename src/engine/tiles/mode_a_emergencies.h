// Finds emergency codes in the Mode A replies of Mode S aircraft, whose lanes learn a squawk only
// if a radar asks for it in Mode S. No altitude has such a code. Any other new one may be a false
// altitude, and only withdraws the old. A plain value that serial.h can encode.
#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "engine/mode_ac/mode_ac_output.h"
#include "engine/mode_s/mode_s_output.h"

namespace wam::engine {

// A turn of the slowest radar.
constexpr Duration kModeAEmergencyLasts = 13s;

struct ModeAEmergency {
  Target target;
  WallTime time;               // Of the last reply that told.
  std::optional<Code> code;    // Empty if it has ended, or was another's.
  std::optional<Code> belied;  // The squawk from Mode S, if that is no longer to be stated.
  std::optional<Code> sum;     // An emergency code that a known wingman's pulses explain.

  bool operator==(const ModeAEmergency&) const = default;
};

// For the report of a Mode A/C track that follows the aircraft of `sighting`. Its squawk may be a
// wingman's, so only the one from Mode S stays, or an emergency's, which is flagged.
void put_on_address(const Sighting& sighting, Report& report);

class ModeAEmergencies {
 public:
  // `plot` has been attributed to the aircraft of `sighting`. Garbling or a wingman can give it the
  // code, so it must come for a while with no other but its level, and no squawk in Mode S.
  [[nodiscard]] std::optional<ModeAEmergency> on_plot(const Plot& plot, const Sighting& sighting);

  void sweep(WallTime now);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.runs_, self.parts_);
  }

 private:
  struct Run {
    Code code = 0;
    WallTime first;
    WallTime last;
  };

  void note_part(Code code, WallTime time, const Target& target);
  [[nodiscard]] bool is_a_sum(Code emergency, const Sighting& sighting) const;

  std::map<Target, Run> runs_;
  // The recent codes that have no pulse beyond 7700's, with gaps or not.
  std::map<Target, std::vector<Run>> parts_;
};

}  // namespace wam::engine
