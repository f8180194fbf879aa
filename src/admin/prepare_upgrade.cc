#include "admin/prepare_upgrade.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>
#include <array>
#include <cerrno>
#include <ranges>
#include <sstream>

#include "admin/earlier_folders.h"
#include "base/contains.h"
#include "base/error.h"
#include "base/scratch_folder.h"
#include "feed/report_parser.h"
#include "net/child_process.h"
#include "net/descriptor.h"
#include "recording/history/release.h"
#include "recording/last_reports.h"
#include "recording/seq_leap.h"
#include "recording/whole_file.h"

namespace wam::admin {
namespace {

using recording::Path;

// A voter lacks half a second, or 30 s if its disk had stalled.
constexpr engine::TickNumber kMostTicks = 2min / engine::kTickLength;

// Standard output and error, together.
std::string output_of(const Path& program, std::vector<std::string> arguments, bool& succeeded) {
  const net::ChildProcess child = net::start_child(program, std::move(arguments), {});
  const net::Descriptor pipe(child.output);
  std::string output;
  std::array<char, 1 << 16> buffer{};
  for (ssize_t size = 1; size > 0 || (size < 0 && errno == EINTR);) {
    size = ::read(pipe.get(), buffer.data(), buffer.size());
    output.append(buffer.data(), static_cast<std::size_t>(std::max<ssize_t>(size, 0)));
  }
  int status = 0;
  succeeded = ::waitpid(child.pid, &status, 0) == child.pid && status == 0;
  return output;
}

std::vector<engine::Report> replay_with(const Path& program, std::span<const Path> folders,
                                        const std::vector<recording::Cut>& cuts) {
  std::vector<std::string> arguments{"replay", fmt::format("--from={}", cuts.front().tick.time.ns),
                                     fmt::format("--to={}", cuts.back().tick.time.ns + 1), "--"};
  arguments.insert(arguments.end(), folders.begin(), folders.end());
  bool succeeded = false;
  std::istringstream lines(output_of(program, std::move(arguments), succeeded));
  std::vector<engine::Report> reports;
  std::string said;
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with('{')) {
      said += "\n  " + line;
    } else if (succeeded) {
      reports.push_back(feed::parse_report(line));
    }
  }
  if (!succeeded) {
    throw Error(
        "{} could not compute the last ticks. It must be {}; if a block is missing, name the "
        "other nodes' folders too. It said:{}",
        program.string(), recording::release_of_engine(cuts.back().engine_version), said);
  }
  return reports;
}

// The program is asked for the last second that was stored too, which shows that it is the right
// one.
std::vector<engine::Publication> stored_up_to(const recording::History& history,
                                              engine::TickNumber last) {
  constexpr engine::TickNumber kTicks = 1s / engine::kTickLength;
  auto stored = history.available_publications(last - std::min(last, kTicks), last);
  while (!stored.empty() && stored.front().tick.number + stored.size() != last + 1) {
    stored.erase(stored.begin());
  }
  return stored;
}

void require_same(const engine::Publication& stored, const engine::Publication& computed) {
  const auto essence = [](const engine::Report& report) {
    return std::tuple(report.seq, report.target, report.time, report.lat_e6, report.lon_e6);
  };
  if (!std::ranges::equal(stored.reports, computed.reports, {}, essence, essence)) {
    throw Error("that program does not give the reports that were stored in tick {}",
                stored.tick.number);
  }
}

std::vector<engine::Publication> by_tick(const std::vector<engine::Report>& reports,
                                         const std::vector<recording::Cut>& cuts,
                                         std::uint64_t seq) {
  std::vector<engine::Publication> publications;
  auto next = reports.begin();
  for (const recording::Cut& cut : cuts) {
    publications.push_back({.tick = cut.tick, .first_seq = seq});
    for (; next != reports.end() && next->published == cut.tick.time && next->seq == seq; ++seq) {
      publications.back().reports.push_back(*next++);
    }
  }
  if (next != reports.end()) {
    throw Error("that program gives report {} where {} is due", next->seq, seq);
  }
  return publications;
}

// Of `done.ticks`, which follow the last that were stored. Fills in the rest of `done`.
std::vector<engine::Publication> compute(const Path& old_program, std::span<const Path> folders,
                                         recording::History& history, PreparedUpgrade& done) {
  const auto stored = stored_up_to(history, done.ticks.first - 1);
  std::vector<engine::Publication> computed = stored;
  std::vector<recording::Cut> cuts;
  recording::CutReader reader(history, {done.ticks.first - stored.size(), done.ticks.last});
  while (auto cut = done.ticks.empty() ? std::nullopt : reader.next()) {
    cuts.push_back(std::move(*cut));
  }
  const auto unstored = cuts.begin() + std::min(std::ssize(stored), std::ssize(cuts));
  // An earlier release does not leap at a restore, and would use the lost history's numbers.
  const auto restore = std::find_if(unstored, cuts.end(), [](const recording::Cut& cut) {
    return recording::least_seq(cut, {}) != 0;
  });
  if (restore != unstored) {
    const std::vector before(cuts.begin(), restore);
    computed = by_tick(replay_with(old_program, folders, before), before,
                       stored.empty() ? 1 : stored.front().first_seq);
  }
  done.next_seq = computed.empty() ? 1 : computed.back().first_seq + computed.back().reports.size();
  std::for_each(restore, cuts.end(), [&](const recording::Cut& cut) {
    computed.push_back({.tick = cut.tick, .first_seq = done.next_seq});
  });
  for (const engine::Publication& publication : stored) {
    require_same(publication, computed.front());
    computed.erase(computed.begin());
  }
  done.reports = computed.empty() ? 0 : done.next_seq - computed.front().first_seq;
  return computed;
}

std::unique_ptr<recording::FileLock> claim(const Path& folder) {
  if (recording::real_file_system().list(folder / recording::kCutsFolder).empty()) {
    throw Error("{}: is not a node's data folder", folder.string());
  }
  return recording::claim_folder(recording::real_file_system(), folder);
}

// The node's user may not be the one who runs this.
void give_to_owner_of(const Path& folder, const Path& file) {
  struct stat owner {};
  if (::stat(folder.c_str(), &owner) != 0 ||
      (owner.st_uid != ::geteuid() && ::lchown(file.c_str(), owner.st_uid, owner.st_gid) != 0)) {
    throw Error("{}: cannot give it to the folder's owner; run this as that user, or as root",
                file.string());
  }
}

PreparedUpgrade before_the_start(const Path& old_program, std::span<const Path> folders,
                                 recording::History& history) {
  recording::FileSystem& files = recording::real_file_system();
  std::vector<std::unique_ptr<recording::FileLock>> locks;
  std::ranges::transform(folders.subspan(1), std::back_inserter(locks), claim);
  const recording::Cut& head = history.head();
  if (head.tick.number > history.last_published() + kMostTicks) {
    throw Error("these folders have no recent reports; name a voter's folder too");
  }
  PreparedUpgrade done{{history.last_published() + 1, head.tick.number}};
  const std::vector<engine::Publication> computed = compute(old_program, folders, history, done);
  for (const Path& folder : folders) {
    const Path file = folder / recording::kLastReportsFile;
    auto last =
        recording::read_value<recording::LastReports>(files, file, recording::kLastReportsFormat);
    if (!last || last->engine_version != head.engine_version) {
      last = {head.engine_version};
    }
    last->computed = computed;
    // In a version that the old release reads, in case it is started again.
    const Format format = recording::kLastReportsFormat;
    replace_file(files, file, pack(head.engine_version <= 4 ? format.at(2) : format, *last),
                 recording::Readers::kGroup);
    give_to_owner_of(folder, file);
  }
  return done;
}

// The ticks with no stored reports, just before this engine took over.
recording::TickRange gap_before_the_switch(recording::History& history) {
  const auto kept = std::views::iota(history.kept().back().first, history.head().tick.number + 1);
  const engine::TickNumber switch_at = *std::ranges::partition_point(
      kept, [&](auto tick) { return history.cut(tick).engine_version != engine::kEngineVersion; });
  if (!history.cut(switch_at).switches_engine() || switch_at <= history.floors().reports) {
    return {};
  }
  // Until then the nodes may yet skip those ticks, and give their numbers to other reports.
  if (history.available_publications(switch_at, switch_at).empty()) {
    throw Error("these folders have no reports of the new engine; name first a voter that has run");
  }
  const auto before =
      history.available_publications(switch_at - std::min(switch_at, kMostTicks), switch_at - 1);
  if (before.empty() && switch_at > kMostTicks) {
    throw Error("these folders have no reports from just before the upgrade");
  }
  return {before.empty() ? 1 : before.back().tick.number + 1, switch_at - 1};
}

PreparedUpgrade after_the_start(const Path& old_program, std::span<const Path> folders,
                                recording::History& history) {
  recording::FileSystem& files = recording::real_file_system();
  PreparedUpgrade done{gap_before_the_switch(history)};
  if (done.ticks.empty()) {
    throw Error(
        "these folders are of this program's engine, and lack no reports of the one before");
  }
  // 0.2.0 reads only copies from before the upgrade. Past their end it would print nothing.
  std::vector<Path> copies;
  bool reach_the_switch = false;
  const recording::Cut last = history.cut(done.ticks.last);
  for (const Path& folder : folders) {
    const recording::CutStore cuts(files, folder);
    if (const auto head = cuts.head(); head && head->engine_version != engine::kEngineVersion) {
      copies.push_back(folder);
      reach_the_switch |= contains(cuts.read(done.ticks.last, done.ticks.last), last);
    }
  }
  const ScratchFolder scratch;
  if (!reach_the_switch) {
    copies = earlier_folders(scratch.path(), folders, done.ticks.last, last.engine_version);
  }
  recording::ReportLog(files, folders.front())
      .append(compute(old_program, copies, history, done), recording::Sync::kNow);
  const Path reports = folders.front() / recording::kReportsFolder;
  for (const recording::FolderEntry& entry : files.list(reports)) {
    give_to_owner_of(reports, reports / entry.name);
  }
  done.after_the_start = true;
  return done;
}

// For a voter's folder that an earlier engine has left in a crash, and that nobody has prepared.
std::optional<Path> program_to_prepare(const Path& folder) try {
  recording::FileSystem& files = recording::real_file_system();
  const Path programs = (absolute(folder) / "").parent_path().parent_path() / "programs";
  if (files.list(programs).empty() || files.list(folder / recording::kReportsFolder).empty()) {
    return std::nullopt;
  }
  const auto head = recording::CutStore(files, folder).head();
  if (!head || head->engine_version >= engine::kEngineVersion) {
    return std::nullopt;
  }
  const auto last = recording::read_value<recording::LastReports>(
      files, folder / recording::kLastReportsFile, recording::kLastReportsFormat);
  const bool is_prepared = last && !last->computed.empty() &&
                           last->engine_version == head->engine_version &&
                           last->computed.back().tick.number >= head->tick.number;
  const bool stopped_cleanly =
      last && last->sent_through && last->engine_version == head->engine_version;
  const Path program =
      programs / ("wam-" + recording::first_release_of_engine(head->engine_version));
  std::error_code none;
  return !is_prepared && !stopped_cleanly && exists(program, none) ? std::optional(program)
                                                                   : std::nullopt;
} catch (const Error&) {
  return std::nullopt;  // The node says what is wrong with its own folder.
}

}  // namespace

PreparedUpgrade prepare_upgrade(const Path& old_program, std::span<const Path> folders) {
  const auto lock = claim(folders.front());
  recording::History history(recording::real_file_system(), folders, [](const std::string&) {});
  return history.head().engine_version == engine::kEngineVersion
             ? after_the_start(old_program, folders, history)
             : before_the_start(old_program, folders, history);
}

void prepare_own_upgrade(const Path& folder) {
  const std::optional<Path> program = program_to_prepare(folder);
  if (!program) {
    return;
  }
  static_cast<void>(claim(folder));
  try {
    const PreparedUpgrade done = prepare_upgrade(*program, {&folder, 1});
    spdlog::info("{} has computed {} reports that were not stored", program->string(),
                 done.reports);
  } catch (const Error& failure) {
    spdlog::warn("the upgrade goes on unprepared: {}", failure.what());
  }
}

}  // namespace wam::admin
