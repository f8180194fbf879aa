// wam export: prints the saved receptions from data folders, as in receptions.csv.
#include <spdlog/spdlog.h>
#include <memory>
#include <random>
#include <string>

#include "cli/history_options.h"
#include "commands.h"
#include "net/output_file.h"
#include "radio/reception_csv.h"
#include "recording/history/delivery_sorter.h"

namespace wam::cli {
namespace {

constexpr std::size_t kWriteBytes = 1 << 18;

struct ExportArguments {
  HistoryOptions history;
  bool unsorted = false;
};

// A client may have sent them. They mean nothing, and receptions.csv has no place for them.
void clear_spare_bits(Frame& frame) {
  if (frame.is_mode_ac()) {
    frame.bytes[0] &= 0x77U;
    frame.bytes[1] &= 0xF7U;
  }
}

void export_receptions(const ExportArguments& arguments) {
  const OpenHistory opened(arguments.history);
  recording::History& history = *opened;
  net::OutputFile out("-");
  std::string text(kReceptionsHeader);
  std::uint64_t rows = 0;
  const recording::ReceptionSink print = [&](std::span<const Reception> receptions) {
    for (Reception reception : receptions) {
      clear_spare_bits(reception.frame);
      append_csv(reception, text);
      if (text.size() >= kWriteBytes) {
        out.write(text);
        text.clear();
      }
    }
    rows += receptions.size();
  };

  TickProgress progress;
  const auto on_tick = [&](const engine::Tick& tick) { progress.reached(tick); };
  if (arguments.unsorted) {
    recording::read_receptions(history, arguments.history.times, print, on_tick);
  } else {
    recording::DeliverySorter sorter(recording::real_file_system(),
                                     std::filesystem::temp_directory_path() /
                                         fmt::format("wam-export-{:08x}", std::random_device()()));
    recording::read_receptions(
        history, arguments.history.times, [&](auto receptions) { sorter.add(receptions); },
        on_tick);
    sorter.finish(print);
  }
  out.write(text);
  spdlog::info("{} receptions in {:.2f} s", rows, progress.seconds());
}

}  // namespace

void add_export_command(CLI::App& app) {
  const auto arguments = std::make_shared<ExportArguments>();
  CLI::App* command = app.add_subcommand(
      "export", "Print every saved reception once, as in receptions.csv, by time of delivery");
  arguments->history.add_to(*command);
  command->add_flag("--unsorted", arguments->unsorted,
                    "Print them as they were saved, which needs no room in $TMPDIR");
  command->callback([arguments] { export_receptions(*arguments); });
}

}  // namespace wam::cli
