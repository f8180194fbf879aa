// wam replay: computes the reports again from data folders, or prints those that were stored.
#include <spdlog/spdlog.h>
#include <memory>

#include "cli/history_options.h"
#include "cli/writer_options.h"
#include "commands.h"
#include "feed/fan_out.h"
#include "net/output_file.h"
#include "recording/history/replay.h"
#include "recording/history/stored_check.h"

namespace wam::cli {
namespace {

struct ReplayArguments {
  HistoryOptions history;
  feed::WriterOptions output;
  int threads = 0;
  bool published = false;
};

void replay(const ReplayArguments& arguments) {
  const OpenHistory opened(arguments.history);
  recording::History& history = *opened;
  net::OutputFile out("-");
  const auto writer =
      feed::make_writer(arguments.output, [&](std::string_view bytes) { out.write(bytes); });

  TickProgress progress;
  std::shared_ptr<const recording::Settings> announced;
  std::optional<WallTime> last_time;
  std::uint64_t reports = 0;
  const auto sink = [&](const auto& settings, const engine::Publication& publication) {
    feed::tell_silence(*writer, std::exchange(last_time, publication.tick.time),
                       publication.tick.time);
    if (std::exchange(announced, settings) != settings) {
      writer->on_welcome(cluster::welcome_for(*settings));
    }
    writer->on_publication(publication);
    reports += publication.reports.size();
    progress.reached(publication.tick);
  };

  recording::StoredCheck stored(history);
  if (arguments.published) {
    recording::read_published(history, arguments.history.times, sink);
    spdlog::info("{} reports, as published", reports);
  } else {
    const auto [in_range, leading_up] =
        recording::replay(history, arguments.history.times, arguments.threads,
                          [&](const auto& settings, const engine::Publication& publication) {
                            stored.check(publication);
                            sink(settings, publication);
                          });
    spdlog::info(
        "{} reports from {} receptions, after {} that led up to them, in {:.2f} s: {:.0f} "
        "receptions/s",
        reports, in_range, leading_up, progress.seconds(),
        static_cast<double>(in_range + leading_up) / progress.seconds());
  }
  writer->finish();
  if (const auto difference = stored.difference()) {
    spdlog::error("{}", *difference);
    throw CLI::RuntimeError(1);
  }
}

}  // namespace

void add_replay_command(CLI::App& app) {
  const auto arguments = std::make_shared<ReplayArguments>();
  CLI::App* command =
      app.add_subcommand("replay", "Compute the reports again from the nodes' data folders");
  command->footer("Exits with 1 if they differ from the reports that were stored.");
  arguments->history.add_to(*command);
  command
      ->add_option("--threads", arguments->threads,
                   "Threads to use; the reports are the same on any number (default: one per core)")
      ->check(CLI::Range(1, 1024));
  command->add_flag("--published", arguments->published,
                    "Print the reports that were stored when they were published, by any version");
  add_writer_options(*command, arguments->output);
  command->callback([arguments] { replay(*arguments); });
}

}  // namespace wam::cli
