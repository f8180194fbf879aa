// wam console-login: makes a password for the console.
#include <fmt/core.h>
#include <memory>

#include "commands.h"
#include "console/logins.h"

namespace wam::cli {
namespace {

struct LoginOptions {
  std::string user;
  std::filesystem::path file;
};

}  // namespace

void add_console_login_command(CLI::App& app) {
  const auto options = std::make_shared<LoginOptions>();
  CLI::App* command = app.add_subcommand(
      "console-login", "Print a new password for the console, and store its hash");
  command->footer("A node notices a change of its file within a second.");
  command->add_option("USER", options->user, "Who gets it, in place of any earlier one")
      ->required();
  command->add_option("--logins", options->file, "The file for --console-logins")->required();
  command->callback(
      [options] { fmt::print("{}\n", console::make_login(options->file, options->user)); });
}

}  // namespace wam::cli
