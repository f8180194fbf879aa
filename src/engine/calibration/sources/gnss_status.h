// What the replies of aircraft have shown of one station's satellite time.
#pragma once

#include <cstdint>

#include "geo/time.h"

namespace wam::engine {

enum class GnssState : std::uint8_t {
  kUnknown,  // It has none, or has yet to be judged.
  kSound,
  kJammed,   // Its stamps stray by themselves.
  kSpoofed,  // They stray together with its neighbours'.
};

struct GnssStatus {
  GnssState state = GnssState::kUnknown;
  float off_ns = 0;        // By which its stamps are ahead of the sound stations'.
  float misled_ns = 0;     // How far off the clock that says so may be, beyond its variance.
  bool is_certain = true;  // Enough to name the station. Its GNSS is distrusted on less.
  WallTime since;

  [[nodiscard]] bool is_astray() const { return state > GnssState::kSound; }
  [[nodiscard]] GnssState shown() const { return is_certain ? state : GnssState::kUnknown; }
  bool operator==(const GnssStatus&) const = default;
};

}  // namespace wam::engine
