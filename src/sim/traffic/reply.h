// One reply, with the truth about its sender.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "radio/mode_ac.h"
#include "radio/reception.h"
#include "sim/world/map.h"

namespace wam::sim {

// Times in the simulator are seconds since the start of the run. In a double they resolve 0.12 ns
// at the end of the longest run.
constexpr double kLongestRunS = 7 * 86'400;

[[nodiscard]] inline WallTime after(WallTime start, double seconds) {
  return start + Duration{std::llround(seconds * 1e9)};
}

// The simulation moves on in slices of this length.
constexpr double kSliceS = 0.1;

struct TransponderState {
  bool ident : 1 = false;
  bool on_ground : 1 = false;
  bool no_callsign : 1 = false;
};

struct Reply {
  double sent_s = 0;
  Place place;
  Frame frame;
  std::uint32_t aircraft = 0;  // From 1, never used twice. 0 for a beacon.
  std::optional<Address> address;
  Code squawk = 0;
  std::int32_t pressure_alt_ft = 0;
  std::uint32_t heard_by = 0;                // Usable stations that got it intact.
  std::optional<std::int32_t> false_alt_ft;  // What the transponder claims instead, if anything.
  TransponderState state;
  std::vector<StationId> stations;  // All that made a frame of it, if the scenario lists them.
};

// How long a frame occupies the channel.
[[nodiscard]] inline double air_time_s(const Frame& frame) {
  return frame.is_mode_ac() ? 20.75e-6 : (8 + 8 * frame.size) * 1e-6;
}

// A transponder answers nothing while it sends, and for a moment after.
[[nodiscard]] inline double ready_again_s(const Reply& reply) {
  constexpr double kRecoveryS = 50e-6;
  return reply.sent_s + air_time_s(reply.frame) + kRecoveryS;
}

}  // namespace wam::sim
