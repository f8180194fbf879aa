// wam assess: judges a period of the recording, for those who must accept the service.
#include <boost/json/serialize.hpp>
#include <memory>

#include "assess/figures.h"
#include "assess/page.h"
#include "assess/sections.h"
#include "base/error.h"
#include "cli/history_options.h"
#include "commands.h"
#include "net/output_file.h"

namespace wam::cli {
namespace {

struct Arguments {
  HistoryOptions history;
  std::optional<std::string> volumes;
  std::optional<std::string> flight_log;
  std::optional<std::string> html;
  bool json = false;
};

void run(const Arguments& arguments) {
  TickProgress progress;
  assess::Request request{arguments.history.times};
  request.on_progress = [&](WallTime time) { progress.reached({.time = time}); };
  if (arguments.volumes) {
    request.volumes = assess::read_volumes(*arguments.volumes);
  }
  if (arguments.flight_log) {
    request.log = assess::read_flight_log(*arguments.flight_log);
  }
  // Said before the work, which may take an hour. An earlier page stays until that is done.
  if (arguments.html && !is_directory(std::filesystem::absolute(*arguments.html).parent_path())) {
    throw Error("--html {}: there is no such folder", *arguments.html);
  }
  const OpenHistory opened(arguments.history);
  recording::History& history = *opened;
  const boost::json::value figures = assess::figures_of(assess::assess(history, request));
  net::OutputFile("-").write(arguments.json ? boost::json::serialize(figures) + "\n"
                                            : assess::tables_of(figures));
  if (arguments.html) {
    net::OutputFile(*arguments.html).write(assess::page_of(figures));
  }
}

}  // namespace

void add_assess_command(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command = app.add_subcommand(
      "assess", "Measure a period of the recording against the limits of ED-142");
  arguments->history.add_to(*command);
  command
      ->add_option("--volumes", arguments->volumes,
                   "GeoJSON of the airspace to judge (default: near airports, and elsewhere)")
      ->type_name("FILE");
  command
      ->add_option("--flight-log", arguments->flight_log,
                   "CSV of a flight check's time, target, lat, lon and height_m")
      ->type_name("FILE");
  command->add_flag("--json", arguments->json, "Print one line of JSON, and no tables");
  command->add_option("--html", arguments->html, "Also write a page with maps")->type_name("FILE");
  command->callback([arguments] { run(*arguments); });
}

}  // namespace wam::cli
