// What holds of a report whichever way its doubts fall. It is for outputs whose readers do not know
// its flags of doubt: journal/outputs-without-flags.md.
#pragma once

#include <cstdint>
#include <optional>

#include "engine/report.h"

namespace wam::engine {

// Errors that cover a false altitude, and a lasting delay of up to 1.5 s before every agent.
[[nodiscard]] Accuracy unconditional_accuracy(const Report& report);

// No output states an altitude's error, so one that is stale is left out.
[[nodiscard]] std::optional<std::int32_t> unconditional_altitude_ft(const Report& report);

// A code from Mode A is not stated as an address's own. It shows as an emergency with no name.
[[nodiscard]] std::optional<std::uint16_t> unconditional_squawk(const Report& report);
[[nodiscard]] Emergency unconditional_emergency(const Report& report);

// Mode A/C replies from one place may be either of two aircraft's, or merge into one with the
// pulses of both. Nothing that is received can rule that out, so the source of the code says it.
[[nodiscard]] inline bool are_codes_unchecked(const Report& report) {
  return report.squawk_from_mode_a || (report.target.kind == TargetKind::kModeAc &&
                                       (report.squawk || report.pressure_alt_ft || report.ident));
}

}  // namespace wam::engine
