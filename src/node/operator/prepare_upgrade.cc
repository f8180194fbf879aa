#include "node/operator/prepare_upgrade.h"

#include <sys/wait.h>
#include <array>
#include <cerrno>
#include <sstream>

#include "base/error.h"
#include "feed/report_parser.h"
#include "net/descriptor.h"
#include "node/etcd/child_process.h"
#include "recording/history/release.h"
#include "recording/last_reports.h"
#include "recording/whole_file.h"

namespace wam::node {
namespace {

using recording::Path;

// A voter lacks half a second, or 30 s if its disk had stalled.
constexpr engine::TickNumber kMostTicks = 2min / engine::kTickLength;

// Standard output and error, together.
std::string output_of(const Path& program, std::vector<std::string> arguments, bool& succeeded) {
  const etcd::ChildProcess child = etcd::start_child(program, std::move(arguments), {});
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
std::vector<engine::Publication> last_stored_in(const recording::History& history) {
  constexpr engine::TickNumber kTicks = 1s / engine::kTickLength;
  const engine::TickNumber last = history.last_published();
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

}  // namespace

PreparedUpgrade prepare_upgrade(const Path& old_program, std::span<const Path> folders) {
  recording::FileSystem& files = recording::real_file_system();
  std::vector<std::unique_ptr<recording::FileLock>> locks;
  for (const Path& folder : folders) {
    if (files.list(folder / recording::kCutsFolder).empty()) {
      throw Error("{}: is not a node's data folder", folder.string());
    }
    locks.push_back(recording::claim_folder(files, folder));
  }
  recording::History history(files, folders, [](const std::string&) {});
  const recording::Cut& head = history.head();
  if (head.engine_version == engine::kEngineVersion) {
    throw Error("these folders are already of this program's engine, so there is nothing to do");
  }
  const engine::TickNumber last_stored = history.last_published();
  if (head.tick.number > last_stored + kMostTicks) {
    throw Error("these folders have no recent reports; name a voter's folder too");
  }
  const auto stored = last_stored_in(history);
  PreparedUpgrade done{{last_stored + 1, head.tick.number}};
  std::vector<engine::Publication> computed = stored;
  if (!done.ticks.empty()) {
    std::vector<recording::Cut> cuts;
    recording::CutReader reader(history, {done.ticks.first - stored.size(), done.ticks.last});
    while (auto cut = reader.next()) {
      cuts.push_back(std::move(*cut));
    }
    computed = by_tick(replay_with(old_program, folders, cuts), cuts,
                       stored.empty() ? 1 : stored.front().first_seq);
  }
  done.next_seq = computed.back().first_seq + computed.back().reports.size();
  for (const engine::Publication& publication : stored) {
    require_same(publication, computed.front());
    computed.erase(computed.begin());
  }
  done.reports = computed.empty() ? 0 : done.next_seq - computed.front().first_seq;
  for (const Path& folder : folders) {
    const Path file = folder / recording::kLastReportsFile;
    auto last =
        recording::read_value<recording::LastReports>(files, file, recording::kLastReportsFormat);
    if (!last || last->engine_version != head.engine_version) {
      last = {head.engine_version};
    }
    last->computed = computed;
    // For anyone, because the node's user may not be the one who runs this.
    replace_file(files, file, pack(recording::kLastReportsFormat, *last),
                 recording::Readers::kAnyone);
  }
  return done;
}

}  // namespace wam::node
