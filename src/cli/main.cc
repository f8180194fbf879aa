// The wam program.
#include "cli/program.h"
#include "commands.h"

int main(int argc, char** argv) {
  const auto describe = [](CLI::App& app) {
    app.description("Aircraft positions from transponder replies timed at many ground stations");
    app.require_subcommand(1);
    wam::cli::add_commands(app);
  };
  return wam::cli::run_program("wam", describe, argc, argv);
}
