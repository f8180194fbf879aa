// What holds of a report whichever way its doubts fall. It is for outputs whose readers do not know
// `height_unchecked`, `time_unchecked` and `altitude_stale`: journal/outputs-without-flags.md.
#pragma once

#include <cstdint>
#include <optional>

#include "engine/report.h"

namespace wam::engine {

// Errors that cover a false altitude, and a lasting delay of up to 1.5 s before every agent.
[[nodiscard]] Accuracy unconditional_accuracy(const Report& report);

// No output states an altitude's error, so one that is stale is left out.
[[nodiscard]] std::optional<std::int32_t> unconditional_altitude_ft(const Report& report);

// Two Mode A/C replies from one place merge into one with the pulses of both, and nothing that is
// received can rule that out. So every output says it by the kind of the target.
[[nodiscard]] inline bool is_squawk_unchecked(const Report& report) {
  return report.squawk && report.target.kind == TargetKind::kModeAc;
}

}  // namespace wam::engine
