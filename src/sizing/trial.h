// Runs three nodes of this same program on loopback under simulated traffic, for about a minute,
// and takes their own measurements of what they use.
#pragma once

#include <optional>

#include "sizing/estimate.h"
#include "sizing/sample.h"

namespace wam::sizing {

// The nodes get the `whole` description, which sets the length of their ticks, and only the
// stations of the `part` send. Empty if this machine did not keep up. It leaves nothing behind.
// Throws Error, as it does at SIGINT or SIGTERM.
[[nodiscard]] std::optional<Trial> run_trial(const Network& whole, const Network& part,
                                             const Traffic& traffic);

}  // namespace wam::sizing
