// wam interference: lists the jamming, spoofing and false transmitters that a recording holds.
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <boost/json/serialize.hpp>
#include <memory>

#include "base/table_text.h"
#include "cli/history_options.h"
#include "commands.h"
#include "console/verdict_document.h"
#include "engine/verdict/interference.h"
#include "net/output_file.h"
#include "protocol/reason_text.h"
#include "recording/history/replay.h"
#include "recording/history/time_text.h"

namespace wam::cli {
namespace {

struct InterferenceArguments {
  HistoryOptions history;
  bool json = false;
};

void list_interference(const InterferenceArguments& arguments) {
  const OpenHistory opened(arguments.history);
  recording::History& history = *opened;
  std::vector<engine::Interference> events;
  std::vector<std::shared_ptr<const recording::Settings>> names;  // As each event began.
  TickProgress progress;
  recording::read_published(history, arguments.history.times,
                            [&](const auto& settings, const engine::Publication& publication) {
                              if (publication.verdict) {
                                add_interference(*publication.verdict, events);
                                names.resize(events.size(), settings);
                              }
                              progress.reached(publication.tick);
                            });
  net::OutputFile out("-");
  std::vector<std::vector<std::string>> rows{{"from", "to", "event"}};
  for (std::size_t i = 0; i < events.size(); ++i) {
    const std::string text = cluster::interference_text(events[i], *names[i]);
    if (arguments.json) {
      out.write(boost::json::serialize(console::interference_document(events[i], text)) + '\n');
    } else {
      rows.push_back(
          {recording::time_text(events[i].since), recording::time_text(events[i].seen), text});
    }
  }
  if (rows.size() > 1) {
    out.write(table_text(rows));
  }
  spdlog::info("events of interference: {}", events.size());
}

}  // namespace

void add_interference_command(CLI::App& app) {
  const auto arguments = std::make_shared<InterferenceArguments>();
  CLI::App* command = app.add_subcommand(
      "interference", "List past jamming, spoofing and false transmitters from data folders");
  arguments->history.add_to(*command);
  command->add_flag("--json", arguments->json,
                    "Print a line of JSON for each, with its stations and aircraft");
  command->callback([arguments] { list_interference(*arguments); });
}

}  // namespace wam::cli
