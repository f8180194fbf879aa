#include "net/log.h"

#include <unistd.h>
#include <array>
#include <atomic>
#include <condition_variable>
#include <csignal>
#include <cstdlib>
#include <ctime>
#include <deque>
#include <thread>
#include <utility>

#include "geo/time.h"
#include "net/output_file.h"

namespace wam::net {
namespace {

constexpr std::size_t kMostWaitingBytes = 1 << 20;
constexpr Duration kLongestWait = 1s;
constexpr std::array kFatalSignals{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT};

// What a signal's handler can read, since it may take no lock.
std::atomic<bool> has_unwritten = false;
std::array<struct sigaction, NSIG> earlier_actions;

void on_fatal_signal(int number, siginfo_t* info, void* /*context*/) {
  for (Duration waited{}; has_unwritten && waited < kLongestWait; waited += 1ms) {
    const timespec pause{.tv_nsec = Duration{1ms}.count()};
    ::nanosleep(&pause, nullptr);
  }
  ::sigaction(number, &earlier_actions[number], nullptr);
  if (info->si_code <= 0) {  // It was sent. A fault recurs on return.
    ::raise(number);
  }
}

class Log {
 public:
  // It is never destroyed, since its thread may be in a write that never returns.
  static Log& instance() {
    static Log* const log = new Log;
    return *log;
  }

  void add(std::string lines) {
    const std::scoped_lock held(mutex_);
    while (waiting_bytes_ > kMostWaitingBytes) {
      take_oldest();
    }
    waiting_bytes_ += lines.size();
    waiting_.push_back(std::move(lines));
    has_unwritten = true;
    changed_.notify_all();
  }

  void wait() {
    std::unique_lock held(mutex_);
    changed_.wait_for(held, kLongestWait, [] { return !has_unwritten; });
  }

 private:
  Log() {
    std::thread([this] { write_for_ever(); }).detach();
    static_cast<void>(std::atexit(wait_for_log));
  }

  std::string take_oldest() {
    std::string oldest = std::move(waiting_.front());
    waiting_.pop_front();
    waiting_bytes_ -= oldest.size();
    return oldest;
  }

  [[noreturn]] void write_for_ever() {
    sigset_t all{};
    ::sigfillset(&all);
    ::pthread_sigmask(SIG_BLOCK, &all, nullptr);  // A reader that has left ends only the log.
    for (std::unique_lock held(mutex_);;) {
      changed_.wait(held, [this] { return !waiting_.empty(); });
      const std::string lines = take_oldest();
      held.unlock();
      static_cast<void>(write_all(STDERR_FILENO, lines));
      held.lock();
      has_unwritten = !waiting_.empty();
      changed_.notify_all();
    }
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::string> waiting_;
  std::size_t waiting_bytes_ = 0;
};

}  // namespace

void write_to_log(std::string lines) { Log::instance().add(std::move(lines)); }

void wait_for_log() { Log::instance().wait(); }

void wait_for_log_at_fatal_signals() {
  struct sigaction action {};
  action.sa_sigaction = on_fatal_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int number : kFatalSignals) {
    ::sigaction(number, &action, &earlier_actions[number]);
  }
}

void LogSink::sink_it_(const spdlog::details::log_msg& event) {
  spdlog::memory_buf_t line;
  formatter_->format(event, line);
  write_to_log({line.data(), line.size()});
}

}  // namespace wam::net
