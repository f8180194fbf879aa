// What the programs' main functions share. A command runs in its callback. It fails by throwing
// Error, or CLI::RuntimeError for an exit code with no message.
#pragma once

#include <CLI/CLI.hpp>

namespace wam::cli {

// Returns the exit code.
[[nodiscard]] int run_program(const char* name, void (*describe)(CLI::App&), int argc, char** argv);

}  // namespace wam::cli
