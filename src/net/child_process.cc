#include "net/child_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>
#include <array>
#include <cerrno>
#include <csignal>
#include <cstring>
#include <string_view>

#include "base/error.h"

namespace wam::net {
namespace {

// After every event Go's runtime looks round each 20 µs for a while, which was a quarter of etcd's
// CPU. Input still wakes it at once, and its own shortest timer is 50 ms.
constexpr unsigned long kTimerSlackNs = 2'000'000;

std::vector<char*> pointers_to(std::vector<std::string>& words) {
  std::vector<char*> pointers;
  pointers.reserve(words.size() + 1);
  for (std::string& word : words) {
    pointers.push_back(word.data());
  }
  pointers.push_back(nullptr);
  return pointers;
}

// Shares the parent's memory, so it makes system calls and does nothing else.
[[noreturn]] void become(char** arguments, char** environment, const char* folder, int output,
                         pid_t parent) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_TIMERSLACK, kTimerSlackNs);
  if (getppid() == parent && chdir(folder) == 0) {
    dup2(output, STDOUT_FILENO);
    dup2(output, STDERR_FILENO);
    closefrom(STDERR_FILENO + 1);
    execve(arguments[0], arguments, environment);
    constexpr std::string_view kFailed = "fatal: the program cannot be run\n";
    [[maybe_unused]] const ssize_t written = write(STDERR_FILENO, kFailed.data(), kFailed.size());
  }
  _exit(127);
}

// fork() would stall a large node while its page tables are copied, and posix_spawn() cannot ask
// for a signal at the parent's death.
pid_t spawn(char** arguments, char** environment, const char* folder, int output) {
  const pid_t parent = getpid();
  const pid_t child = vfork();
  if (child == 0) {
    become(arguments, environment, folder, output, parent);
  }
  return child;
}

}  // namespace

ChildProcess start_child(const std::filesystem::path& program, std::vector<std::string> arguments,
                         std::vector<std::string> environment,
                         const std::filesystem::path& folder) {
  arguments.insert(arguments.begin(), absolute(program).string());
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) {
    throw Error("cannot start {}: {}", program.string(), std::strerror(errno));
  }
  const pid_t pid = spawn(pointers_to(arguments).data(), pointers_to(environment).data(),
                          folder.c_str(), ends[1]);
  const int cause = errno;
  close(ends[1]);
  if (pid < 0) {
    close(ends[0]);
    throw Error("cannot start {}: {}", program.string(), std::strerror(cause));
  }
  return {pid, ends[0]};
}

}  // namespace wam::net
