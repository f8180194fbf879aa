#include "cli/program.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <exception>
#include <iostream>
#include <sstream>

#include "base/release.h"
#include "cli/plain_numbers.h"
#include "net/log.h"
#include "net/output_file.h"

namespace wam::cli {
namespace {

int run(const char* name, void (*describe)(CLI::App&), int argc, char** argv) {
  net::wait_for_log_at_fatal_signals();
  spdlog::set_default_logger(spdlog::default_factory::create<net::LogSink>("wam"));
  CLI::App app{"", name};
  app.set_version_flag("--version", program_version());
  describe(app);
  read_numbers_plainly(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    std::ostringstream complaint;
    const int code = app.exit(error, std::cout, complaint);
    net::write_to_log(complaint.str());
    return code;
  }
  return 0;
}

}  // namespace

int run_program(const char* name, void (*describe)(CLI::App&), int argc, char** argv) {
  try {
    const int code = run(name, describe, argc, argv);
    net::flush_standard_output();
    return code;
  } catch (const std::exception& error) {
    net::write_to_log(fmt::format("{}: {}\n", name, error.what()));
    return 2;
  }
}

}  // namespace wam::cli
