#include "node/process_times.h"

#include <sched.h>
#include <unistd.h>
#include <algorithm>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <limits>
#include <optional>
#include <sstream>
#include <utility>

namespace wam::node {
namespace {

using cluster::Job;

Job job_of(std::string_view thread) {
  constexpr std::array<std::pair<std::string_view, Job>, 8> kJobs{{{"wam-stations", Job::kStations},
                                                                   {"wam-compute", Job::kEngine},
                                                                   {"wam-fits", Job::kEngine},
                                                                   {"wam-blocks", Job::kDisk},
                                                                   {"wam-cuts", Job::kDisk},
                                                                   {"wam-reports", Job::kDisk},
                                                                   {"wam-reads", Job::kDisk},
                                                                   {"wam-upkeep", Job::kDisk}}};
  const auto* const found =
      std::ranges::find(kJobs, thread, &std::pair<std::string_view, Job>::first);
  return found != kJobs.end() ? found->second : Job::kOther;
}

std::uint64_t resident_bytes(const std::string& process) {
  std::uint64_t pages = 0;
  std::ifstream("/proc/" + process + "/statm") >> pages >> pages;
  return pages * static_cast<std::uint64_t>(::sysconf(_SC_PAGESIZE));
}

// A service's, or a container's.
std::filesystem::path own_control_group() {
  std::ifstream groups("/proc/self/cgroup");
  std::string line;
  while (std::getline(groups, line) && !line.starts_with("0::")) {
  }
  return "/sys/fs/cgroup" + line.substr(std::min<std::size_t>(line.size(), 3));
}

// How long it has run, and how long it has waited for a core.
std::optional<std::array<Duration, 2>> times_of_thread(const std::string& folder) {
  std::int64_t running_ns = 0;
  std::int64_t waiting_ns = 0;
  if (!(std::ifstream(folder + "/schedstat") >> running_ns >> waiting_ns)) {
    return std::nullopt;
  }
  return std::array{Duration(running_ns), Duration(waiting_ns)};
}

std::uint32_t quota_pct() {
  std::uint64_t quota_us = 0;
  std::uint64_t period_us = 0;
  return std::ifstream(own_control_group() / "cpu.max") >> quota_us >> period_us && period_us > 0
             ? static_cast<std::uint32_t>(100 * quota_us / period_us)
             : std::numeric_limits<std::uint32_t>::max();
}

}  // namespace

std::uint64_t allowed_memory_bytes() {
  const auto all = static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  std::uint64_t limit = 0;
  return std::ifstream(own_control_group() / "memory.max") >> limit ? std::min(limit, all) : all;
}

Duration own_thread_waiting() {
  const auto times = times_of_thread("/proc/thread-self");
  return times ? times->back() : 0s;
}

ProcessTimes ProcessReader::read() {
  before_ = std::exchange(last_, {});
  totals_.memory_bytes = resident_bytes("self");
  totals_.memory_allowed_bytes = allowed_memory_bytes();
  std::error_code gone;
  for (std::filesystem::directory_iterator task("/proc/self/task", gone), end; task != end;
       task.increment(gone)) {
    add_thread(task->path().filename());
    std::ifstream children(task->path() / "children");
    for (std::string child; children >> child;) {
      add_child(child);
    }
  }
  add_cores();
  return totals_;
}

ProcessReader::Pair ProcessReader::rise_of(const std::string& name, Pair now) {
  last_[name] = now;
  const Pair then = before_.try_emplace(name, now).first->second;
  return {now[0] - then[0], now[1] - then[1]};
}

void ProcessReader::add_thread(const std::string& id) {
  const std::string folder = "/proc/self/task/" + id;
  const auto times = times_of_thread(folder);
  std::string name;
  if (!times || !(std::ifstream(folder + "/comm") >> name)) {
    return;
  }
  const auto [ran, waited] = rise_of(id, *times);
  const Job job = id == std::to_string(::getpid()) ? Job::kMessages : job_of(name);
  totals_.used.at(static_cast<std::size_t>(job)) += ran;
  totals_.own_waiting += job == Job::kMessages ? waited : 0s;
  totals_.engine_waiting += name == "wam-compute" ? waited : 0s;
}

void ProcessReader::add_child(const std::string& id) {
  clockid_t clock = 0;
  timespec used{};
  if (::clock_getcpuclockid(std::stoi(id), &clock) == 0 && ::clock_gettime(clock, &used) == 0) {
    totals_.used.at(static_cast<std::size_t>(Job::kEtcd)) +=
        rise_of(id, {std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec)})[0];
    totals_.memory_bytes += resident_bytes(id);
  }
}

void ProcessReader::add_cores() {
  cpu_set_t allowed;
  CPU_ZERO(&allowed);
  ::sched_getaffinity(::getpid(), sizeof allowed, &allowed);
  totals_.cpu_allowed_pct = std::min<std::uint32_t>(100 * CPU_COUNT(&allowed), quota_pct());
  const Duration jiffy = Duration(1s) / ::sysconf(_SC_CLK_TCK);
  std::ifstream stat("/proc/stat");
  for (std::string line; std::getline(stat, line) && line.starts_with("cpu");) {
    std::istringstream fields(line.substr(3));
    std::size_t core = 0;
    std::array<std::int64_t, 5> spent{};  // User, nice, system, idle, and idle for a disk.
    if (line[3] != ' ' &&
        fields >> core >> spent[0] >> spent[1] >> spent[2] >> spent[3] >> spent[4] &&
        CPU_ISSET(core, &allowed)) {
      const auto [idle, niced] = rise_of(line.substr(0, line.find(' ')),
                                         {(spent[3] + spent[4]) * jiffy, spent[1] * jiffy});
      totals_.idle += idle;
      totals_.niced += niced;
    }
  }
}

}  // namespace wam::node
