#include "node/crash_guard.h"

#include <unistd.h>
#include <array>
#include <csetjmp>
#include <csignal>
#include <cstring>
#include <exception>
#include <mutex>
#include <vector>

namespace wam::node {
namespace {

constexpr std::array kFatalSignals{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT};
constexpr std::size_t kSignalStackBytes = 64 << 10;

std::array<struct sigaction, NSIG> earlier_actions;
thread_local sigjmp_buf* volatile escape = nullptr;

void on_fatal_signal(int number, siginfo_t* info, void* /*context*/) {
  const bool fault = info->si_code > 0;
  const bool raised_here = info->si_code == SI_TKILL && info->si_pid == ::getpid();
  if (escape != nullptr && (fault || raised_here)) {
    siglongjmp(*escape, number);
  }
  ::sigaction(number, &earlier_actions[number], nullptr);
  if (!fault || number == SIGTRAP) {  // The other faults recur on return.
    ::raise(number);
  }
}

void install_handlers() {
  struct sigaction action {};
  action.sa_sigaction = on_fatal_signal;
  // The signal is never blocked, so a job need not pay for saving the mask.
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_NODEFER;
  for (const int number : kFatalSignals) {
    ::sigaction(number, &action, &earlier_actions[number]);
  }
}

// Somewhere for the handler to run when the job has used up the thread's stack.
class SignalStack {
 public:
  SignalStack() {
    const stack_t stack{.ss_sp = memory_.data(), .ss_size = memory_.size()};
    ::sigaltstack(&stack, &earlier_);
  }
  ~SignalStack() { ::sigaltstack(&earlier_, nullptr); }
  SignalStack(const SignalStack&) = delete;
  SignalStack& operator=(const SignalStack&) = delete;

 private:
  std::vector<char> memory_ = std::vector<char>(kSignalStackBytes);
  stack_t earlier_{};
};

std::optional<JobFailure> run_catching(const std::function<void()>& job) {
  try {
    job();
    return std::nullopt;
  } catch (const std::exception& error) {
    return JobFailure{error.what()};
  } catch (...) {
    return JobFailure{"an exception of an unknown type"};
  }
}

}  // namespace

std::optional<JobFailure> run_guarded(const std::function<void()>& job) {
  static std::once_flag installed;
  std::call_once(installed, install_handlers);
  thread_local const SignalStack stack;

  sigjmp_buf* const outer = escape;
  sigjmp_buf here;
  if (const int number = sigsetjmp(here, 0); number != 0) {
    escape = outer;
    return JobFailure{::sigdescr_np(number), true};
  }
  escape = &here;
  auto failure = run_catching(job);
  escape = outer;
  return failure;
}

}  // namespace wam::node
