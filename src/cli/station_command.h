// The agent's options, which `wam station` and `wam-station` share.
#pragma once

#include <CLI/CLI.hpp>

namespace wam::cli {

void describe_station_command(CLI::App& command);

}  // namespace wam::cli
