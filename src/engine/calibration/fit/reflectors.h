// Where an adopted echo begins and ends, in bearing and in elevation. An edge that is out of
// place leaves gross errors, which the fit would blame on other sites.
#pragma once

#include <optional>
#include <vector>

#include "engine/calibration/fit/adjustment.h"
#include "engine/calibration/fit/tested_paths.h"

namespace wam::engine {

// Single replies can tell whether they had such an echo.
constexpr double kStrongEchoM = 50;

// A fainter one is left to the map of echoes.
[[nodiscard]] bool is_a_strong_echo(const AdoptedFault& adopted);

// Whether its station hears some senders much later than others, as beside a reflector. A delay or
// an echo on a beacon's path may be just the part of one that has been seen.
[[nodiscard]] bool may_be_a_reflection(const AdoptedFault& adopted);
// For such a fault, which the story need not have.
[[nodiscard]] TestedPaths tested_paths(const AdoptedFault& echo, const Adjustment& adjustment);

// Its story with the edges of each strong echo where the replies put them. Empty if none has moved.
[[nodiscard]] std::optional<Story> with_better_edges(const Adjustment& adjustment);

// The strong echoes, by station.
[[nodiscard]] std::vector<std::vector<Reflector>> reflectors_of(const Adjustment& adjustment);

}  // namespace wam::engine
