// wam prepare-upgrade: lets `seq` go on unbroken when a stopped cluster starts with a new engine.
#include <fmt/core.h>
#include <CLI/CLI.hpp>
#include <memory>

#include "admin/prepare_upgrade.h"
#include "commands.h"

namespace wam::cli {

void add_prepare_upgrade_command(CLI::App& app) {
  struct Arguments {
    std::vector<recording::Path> folders;
    recording::Path old_program;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command = app.add_subcommand(
      "prepare-upgrade", "Keep an earlier release's last reports, so that seq goes on unbroken");
  command->add_option("DATA", arguments->folders, "The data folders of stopped nodes")->required();
  command->add_option("--old", arguments->old_program, "The program that those nodes ran")
      ->required()
      ->check(CLI::ExistingFile);
  command->callback([arguments] {
    const auto done = admin::prepare_upgrade(arguments->old_program, arguments->folders);
    if (done.after_the_start) {
      fmt::print("stored {} reports of ticks {} to {}; start the node again\n", done.reports,
                 done.ticks.first, done.ticks.last);
      return;
    }
    fmt::print("kept {} reports that were not stored; tick {} is followed by seq {}\n",
               done.reports, done.ticks.last, done.next_seq);
  });
}

}  // namespace wam::cli
