// How far a Mode S reply's solve leans on its track, and on the altitude that the aircraft claims.
#pragma once

#include <optional>
#include <variant>

#include "engine/mode_s/mode_s_track.h"

namespace wam::engine {

// A sound fix is so about once in 1,000.
[[nodiscard]] inline bool is_strained(const Fix& fix) {
  return fix.chi_square > 12 + 2 * fix.spare;
}

// One spare measurement misses a bad station whose error moves the fix most.
[[nodiscard]] inline bool is_tested(const Fix& fix) { return fix.spare >= 2; }

// As a reply of this aircraft's.
[[nodiscard]] std::variant<Fix, NoFix> solve_on_track(const ModeSTrack& track, const Frame& frame,
                                                      WallTime heard, Witnesses& witnesses);

// Solves again at an altitude that is in doubt, and returns SolvedReply's `timed_at_claim`: a low
// aircraft's timing is fair to its altitude only when read at that height. If that place fits too,
// it becomes the rival of `fix`.
[[nodiscard]] std::optional<Height> try_claim(const ModeSTrack& track, const Witnesses& witnesses,
                                              Fix& fix);

// With no help from a track.
[[nodiscard]] std::variant<Fix, NoFix> solve_alone(const Context& context,
                                                   std::optional<PressureAltitude> altitude,
                                                   const Witnesses& witnesses);

}  // namespace wam::engine
