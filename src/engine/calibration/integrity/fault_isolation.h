// Fault detection and isolation on one reply, as in a satellite receiver's autonomous integrity
// monitoring (RAIM): the reply is solved without each measurement in turn, and then without each
// pair of timings, until what is left agrees.
//
// The solver's own exclusion starts from a fit to all timings, which an error of kilometres spoils.
// This does not, so the size of the error is of no consequence.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "engine/solving/solver.h"

namespace wam::engine {

enum class Consistency : std::uint8_t {
  kUnclear,      // Nothing can be said: too few stations, a wrong altitude, or two explanations.
  kExplained,    // The timings agree, but for one at most, and only one choice of it will do.
  kStrained,     // The same for two. That may be two stations, or chance in an unsound area.
  kUnexplained,  // They disagree whichever two are left out.
};

struct Isolation {
  Consistency consistency = Consistency::kUnclear;
  std::uint32_t agreeing = 0;  // Where some do: bit i is set if timing i is among them.
};

// The variances in `group` are what a sound station may be off by. Its timings beyond the twelfth
// are not looked at, which bounds the work at 80 solves.
[[nodiscard]] Isolation isolate_faults(std::span<const Timing> group, const Height& height);

// The least-squares fit to the timings whose bits are set in `chosen`, however bad it is.
[[nodiscard]] std::optional<Fix> fit_chosen(std::span<const Timing> group, std::uint32_t chosen,
                                            const std::optional<Height>& height,
                                            int most_exclusions = 0);

[[nodiscard]] constexpr std::uint32_t first_bits(std::size_t count) {
  return static_cast<std::uint32_t>((std::uint64_t{1} << count) - 1);
}

}  // namespace wam::engine
