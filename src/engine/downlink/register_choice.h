// Which register a reply holds. Only the radar that asked knows, so the bits must obey the rules of
// just one, and agree with the flight that we measure. journal/adsb-and-registers.md has the trial.
#pragma once

#include "engine/report.h"

namespace wam::engine {

using RegisterPlace = std::optional<Register> Registers::*;

// That of 4,0, 5,0 or 6,0. Null for another register, and when in doubt. `last_intention` is the
// last 4,0 that was chosen for this aircraft.
[[nodiscard]] RegisterPlace choose_register(const Register& heard, const Report& report,
                                            const RegisterBits& last_intention = {});

}  // namespace wam::engine
