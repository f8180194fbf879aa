// wam explain: why an aircraft was or was not reported at some moment.
#include <memory>

#include "cli/history_options.h"
#include "commands.h"
#include "explain/account.h"
#include "net/output_file.h"

namespace wam::cli {
namespace {

struct Arguments {
  HistoryOptions history;
  std::string target;
  std::optional<WallTime> at;
  int around_s = 10;
};

void run(const Arguments& arguments) {
  const explain::Query query = explain::parse_query(arguments.target);
  const OpenHistory opened(arguments.history);
  recording::History& history = *opened;
  // By default, a moment so long ago that a report for it would have been made by now.
  const WallTime at = arguments.at.value_or(history.head().tick.time - 5s);
  const explain::Evidence evidence =
      explain::gather(history, query, at, std::chrono::seconds(arguments.around_s));
  net::OutputFile("-").write(explain::account_of(evidence));
}

}  // namespace

void add_explain_command(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command = app.add_subcommand(
      "explain", "Say from the recording why an aircraft was or was not reported");
  arguments->history.add_sources_to(*command);
  command
      ->add_option("--target", arguments->target,
                   "An address, a callsign, a squawk, or a Mode A/C target such as '~00002A'")
      ->required();
  add_time_option(*command, "--at", arguments->at,
                  "2027-01-15T08:00:00Z, or nanoseconds since 1970 (default: 5 s before the end)");
  command->add_option("--around", arguments->around_s, "Seconds to show on either side")
      ->check(CLI::Range(5, 120))
      ->capture_default_str();
  command->callback([arguments] { run(*arguments); });
}

}  // namespace wam::cli
