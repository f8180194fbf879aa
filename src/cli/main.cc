// The wam program. A subcommand runs in its callback. It fails by throwing Error, or
// CLI::RuntimeError for an exit code with no message.
#include <fmt/core.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <CLI/CLI.hpp>
#include <cstdio>
#include <exception>

#include "cli/plain_numbers.h"
#include "commands.h"

namespace {

int run(int argc, char** argv) {
  spdlog::set_default_logger(spdlog::stderr_color_mt("wam"));
  CLI::App app{"Aircraft positions from transponder replies timed at many ground stations", "wam"};
  app.set_version_flag("--version", wam::cli::kProgramVersion);
  app.require_subcommand(1);
  wam::cli::add_commands(app);
  wam::cli::read_numbers_plainly(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }
  return 0;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    return run(argc, argv);
  } catch (const std::exception& error) {
    static_cast<void>(std::fprintf(stderr, "wam: %s\n", error.what()));
    return 2;
  }
}
