// Finds emergency codes in the Mode A replies of Mode S aircraft, whose lanes learn a squawk only
// if a radar asks for it in Mode S. No altitude has such a code. Any other new one may be a false
// altitude, and only withdraws the old. A plain value that serial.h can encode.
#pragma once

#include <map>
#include <optional>
#include <tuple>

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

  bool operator==(const ModeAEmergency&) const = default;
};

class ModeAEmergencies {
 public:
  // `plot` has been attributed to the aircraft of `sighting`. Garbling or a wingman can give it the
  // code, so it must come for a while with no other but its level, and no squawk in Mode S.
  [[nodiscard]] std::optional<ModeAEmergency> on_plot(const Plot& plot, const Sighting& sighting);

  void sweep(WallTime now);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.runs_, self.accompanied_);
  }

 private:
  struct Run {
    Code code = 0;
    WallTime first;
    WallTime last;
  };

  std::map<Target, Run> runs_;
  // When an emergency code was last followed by a part of it, or by the squawk from Mode S.
  std::map<Target, WallTime> accompanied_;
};

}  // namespace wam::engine
