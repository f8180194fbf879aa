// Which changes of the settings an operator may ask for.
#pragma once

#include <optional>
#include <string>

#include "cluster/peers/view.h"

namespace wam::cluster {

// Why no cut could carry these settings, or nothing if one could.
[[nodiscard]] std::optional<std::string> objection_to_size(const recording::Settings& settings);

// Why `wanted` may not replace `current`, or nothing if it may.
[[nodiscard]] std::optional<std::string> objection_to(const recording::Settings& wanted,
                                                      const recording::Settings& current);

// The same for the present settings, and for the nodes as they are now.
[[nodiscard]] std::optional<std::string> objection_to(const recording::Settings& wanted,
                                                      const View& view);

[[nodiscard]] std::optional<std::string> objection_to_retention(const recording::Settings& wanted);

}  // namespace wam::cluster
