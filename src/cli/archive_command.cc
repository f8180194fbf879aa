// wam archive: copies closed hours from data folders to a folder that replays by itself.
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>
#include <memory>

#include "base/error.h"
#include "cli/history_options.h"
#include "cli/operator_options.h"
#include "commands.h"
#include "net/loop.h"
#include "net/mounts.h"
#include "recording/history/archive.h"
#include "recording/history/backup_note.h"
#include "recording/history/time_text.h"
#include "recording/whole_file.h"

namespace wam::cli {
namespace {

constexpr Duration kUsualLag = 5s;  // Far more than a running node is ever behind.

struct ArchiveArguments {
  HistoryOptions history;
  recording::Path out;
  std::optional<Duration> keep;
};

std::string stretch_text(recording::History& history, recording::TickRange ticks) {
  return fmt::format(
      "{} to {} (ticks {} to {})", recording::time_text(history.cut(ticks.first).tick.time),
      recording::time_text(history.cut(ticks.last).tick.time), ticks.first, ticks.last);
}

// Of the file system on which `path` lies, or would. One may be mounted in several places.
dev_t device_of(const recording::Path& path) {
  struct stat found {};
  for (recording::Path near = absolute(path);
       ::stat(near.c_str(), &found) != 0 && near.has_relative_path();) {
    near = near.parent_path();
  }
  return found.st_dev;
}

// The table is for the owner of its folder, who runs the timer, also if root has made it.
void note_disk(const recording::Path& out, const net::MountTables& tables) {
  const char* table = tables.noted.c_str();
  try {
    recording::FileSystem& files = recording::real_file_system();
    if (const auto file = files.open(table); file && ::access(table, W_OK) != 0) {
      recording::replace_file(files, table, file->read(0, file->size()),
                              recording::Readers::kAnyone);
    }
  } catch (const Error&) {
    // It matters only if there is something to add.
  }
  if (!net::note_mount(out, tables)) {
    spdlog::warn("{}: cannot be written, so a later run will not notice if this disk is missing",
                 table);
  }
  if (struct stat folder{}; ::stat(tables.noted.parent_path().c_str(), &folder) == 0) {
    std::ignore = ::lchown(table, folder.st_uid, folder.st_gid);  // Only root can, or need.
  }
}

// Without its disk, a backup would land on the machine that it is to outlive.
void check_disk(const ArchiveArguments& arguments) {
  const HistoryOptions& history = arguments.history;
  const recording::Path source = history.folders.empty()
                                     ? absolute(history.cluster_file).parent_path()
                                     : history.folders.front();
  const net::MountTables tables{.noted = source / "archive-disks"};
  static_cast<void>(net::require_mounted(arguments.out, tables));
  const bool is_the_machines = device_of(arguments.out) == device_of("/");
  if (!is_the_machines &&
      (history.folders.empty() || device_of(arguments.out) != device_of(source))) {
    note_disk(arguments.out, tables);
  } else if (!arguments.history.times.from) {
    spdlog::warn("{} is on {} own disk, so it is no backup of that; is the right one mounted?",
                 arguments.out.string(), is_the_machines ? "this machine's" : "the recording's");
  }
}

// So that status can give the backup's age. A running node has a file with its process id.
void note_backup(const HistoryOptions& options, const OpenHistory& opened, WallTime until) {
  recording::FileSystem& files = recording::real_file_system();
  if (opened.cluster() != nullptr && opened.cluster()->note_backup(until)) {
    return;
  }
  for (const recording::Path& folder : options.folders) {
    try {
      if (files.open(folder / "pid")) {
        recording::write_backup_note(files, folder, until);
      }
    } catch (const Error& error) {
      spdlog::warn("{}, so `wam status` will not know of this backup", error.what());
    }
  }
}

void archive(const ArchiveArguments& arguments) {
  const WallTime now = net::wall_now();
  const OpenHistory opened(arguments.history);
  recording::History& history = *opened;
  check_disk(arguments);
  const WallTime end = history.head().tick.time;
  recording::TimeRange times = arguments.history.times;
  // An hour ends by the clock, whether or not these folders have seen it end.
  if (const WallTime hour = now - Duration(now.ns) % 1h; !times.to && end < hour) {
    times.to = hour;
  }
  TickProgress progress;
  const recording::TickRange added = recording::archive(
      history, times, recording::real_file_system(), arguments.out,
      [&](const engine::Tick& tick) { progress.reached(tick); }, arguments.keep);
  if (added.empty()) {
    fmt::print("nothing to add; an hour is copied once it has ended, or with --to\n");
  } else {
    fmt::print("added {}\n", stretch_text(history, added));
  }
  if (!recording::real_file_system().list(arguments.out / recording::kCutsFolder).empty()) {
    recording::History made(recording::real_file_system(), {&arguments.out, 1}, [](auto&) {});
    recording::TickNumber next = 0;
    for (const recording::TickRange stretch : made.kept()) {
      if (next != 0) {
        fmt::print("it lacks ticks {} to {}, which expired\n", next, stretch.first - 1);
      }
      fmt::print("it holds {}\n", stretch_text(made, stretch));
      next = stretch.last + 1;
    }
    if (!arguments.history.times.from) {
      note_backup(arguments.history, opened, made.head().tick.time);
    }
  }
  // A timer that reads the folder of a dead node must not go on succeeding.
  if (times.to && arguments.history.times.to.value_or(now) - end > kUsualLag) {
    spdlog::error("the archive lacks the end of the range, because these folders end at {}",
                  recording::time_text(end));
    throw CLI::RuntimeError(1);
  }
}

}  // namespace

void add_archive_command(CLI::App& app) {
  const auto arguments = std::make_shared<ArchiveArguments>();
  CLI::App* command = app.add_subcommand(
      "archive", "Copy the hours that have ended to a folder that replays and exports by itself");
  arguments->history.add_to(*command);
  command->add_option("--out", arguments->out, "A new folder, or an archive to add to")->required();
  add_duration_option(*command, "--keep", arguments->keep,
                      "Then delete from the archive what is older than this, as 30d");
  command->callback([arguments] { archive(*arguments); });
}

}  // namespace wam::cli
