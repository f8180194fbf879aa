#include "node/crash_guard.h"

#include <unistd.h>
#include <array>
#include <csetjmp>
#include <csignal>
#include <cstring>
#include <ctime>
#include <exception>
#include <mutex>
#include <vector>

namespace wam::node {
namespace {

constexpr std::array kFatalSignals{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT};
constexpr std::size_t kSignalStackBytes = 64 << 10;

std::array<struct sigaction, NSIG> earlier_actions;
thread_local sigjmp_buf* volatile escape = nullptr;
thread_local volatile std::sig_atomic_t seconds_left = 0;
thread_local bool has_failed = false;

void on_second_used(int number) {
  seconds_left = seconds_left - 1;
  if (escape != nullptr && seconds_left < 0) {
    siglongjmp(*escape, number);
  }
}

// Interrupts this thread after each second that it has computed, so a job costs no system call.
class ProcessorTimer {
 public:
  ProcessorTimer() {
    sigevent event{.sigev_signo = SIGXCPU, .sigev_notify = SIGEV_THREAD_ID};
    event._sigev_un._tid = ::gettid();
    const itimerspec each_second{{1, 0}, {1, 0}};
    made_ = ::timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer_) == 0;
    if (made_) {
      ::timer_settime(timer_, 0, &each_second, nullptr);
    }
  }
  ~ProcessorTimer() {
    if (made_) {
      ::timer_delete(timer_);
    }
  }
  ProcessorTimer(const ProcessorTimer&) = delete;
  ProcessorTimer& operator=(const ProcessorTimer&) = delete;

 private:
  timer_t timer_{};
  bool made_ = false;
};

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
  action.sa_handler = on_second_used;
  action.sa_flags = SA_ONSTACK | SA_NODEFER | SA_RESTART;
  ::sigaction(SIGXCPU, &action, nullptr);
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

std::optional<JobFailure> run_guarded(const std::function<void()>& job,
                                      std::chrono::seconds limit) {
  static std::once_flag installed;
  std::call_once(installed, install_handlers);
  thread_local const SignalStack stack;
  thread_local const ProcessorTimer timer;

  sigjmp_buf* const outer = escape;
  sigjmp_buf here;
  if (const int number = sigsetjmp(here, 0); number != 0) {
    escape = outer;
    has_failed = true;
    return JobFailure{::sigdescr_np(number), true};
  }
  if (outer == nullptr) {
    seconds_left = static_cast<int>(limit.count());
  }
  escape = &here;
  auto failure = run_catching(job);
  escape = outer;
  has_failed = has_failed || failure;
  return failure;
}

bool a_job_failed_on_this_thread() { return has_failed; }

}  // namespace wam::node
