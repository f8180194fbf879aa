#include "admin/node_processes.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>
#include <csignal>
#include <cstring>
#include <thread>

#include "base/error.h"
#include "net/loop.h"

namespace wam::admin {
namespace {

constexpr Duration kTimeToStop = 5s;

[[noreturn]] void become_node(pid_t parent, const std::vector<char*>& argv) {
  ::setpgid(0, 0);
  ::signal(SIGTERM, SIG_DFL);
  ::signal(SIGTTOU, SIG_IGN);  // Its log may go to a terminal, from the background.
  ::prctl(PR_SET_PDEATHSIG, SIGTERM);
  ::dup2(STDERR_FILENO, STDOUT_FILENO);
  ::closefrom(STDERR_FILENO + 1);
  if (::getppid() == parent) {
    ::execv(argv.front(), argv.data());
  }
  ::_exit(127);
}

}  // namespace

NodeProcesses::~NodeProcesses() {
  for (const auto& [pid, name] : running_) {
    ::kill(pid, SIGTERM);
    ::kill(-pid, SIGCONT);
  }
  const SteadyTime deadline = net::steady_now() + kTimeToStop;
  while (!running_.empty()) {
    std::this_thread::sleep_for(5ms);
    std::erase_if(running_, [&](const auto& child) {
      if (net::steady_now() > deadline) {
        ::kill(-child.first, SIGKILL);
      }
      return ::waitpid(child.first, nullptr, WNOHANG) != 0;
    });
  }
}

pid_t NodeProcesses::start(const std::string& name, std::vector<std::string> command) {
  std::vector<char*> argv;
  argv.reserve(command.size() + 1);
  for (std::string& argument : command) {
    argv.push_back(argument.data());
  }
  argv.push_back(nullptr);

  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child == 0) {
    become_node(parent, argv);
  }
  if (child < 0) {
    throw Error("cannot start {}: {}", name, std::strerror(errno));
  }
  ::setpgid(child, child);  // On both sides, so that it holds whichever runs first.
  running_[child] = name;
  return child;
}

std::vector<std::string> NodeProcesses::reap() {
  std::vector<std::string> endings;
  std::erase_if(running_, [&](const auto& child) {
    int status = 0;
    if (::waitpid(child.first, &status, WNOHANG) == 0) {
      return false;
    }
    endings.push_back(
        WIFSIGNALED(status)
            ? fmt::format("{} was ended by signal {}", child.second, WTERMSIG(status))
            : fmt::format("{} exited with code {}", child.second, WEXITSTATUS(status)));
    return true;
  });
  return endings;
}

}  // namespace wam::admin
