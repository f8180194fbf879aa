#include "net/log.h"

#include <unistd.h>
#include <condition_variable>
#include <csignal>
#include <cstdlib>
#include <deque>
#include <thread>
#include <utility>

#include "geo/time.h"
#include "net/output_file.h"

namespace wam::net {
namespace {

constexpr std::size_t kMostWaitingBytes = 1 << 20;
constexpr Duration kLongestWait = 1s;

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
    changed_.notify_all();
  }

  void wait() {
    std::unique_lock held(mutex_);
    changed_.wait_for(held, kLongestWait, [this] { return waiting_.empty() && !writing_; });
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
      writing_ = true;
      held.unlock();
      static_cast<void>(write_all(STDERR_FILENO, lines));
      held.lock();
      writing_ = false;
      changed_.notify_all();
    }
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::string> waiting_;
  std::size_t waiting_bytes_ = 0;
  bool writing_ = false;
};

}  // namespace

void write_to_log(std::string lines) { Log::instance().add(std::move(lines)); }

void wait_for_log() { Log::instance().wait(); }

void LogSink::sink_it_(const spdlog::details::log_msg& event) {
  spdlog::memory_buf_t line;
  formatter_->format(event, line);
  write_to_log({line.data(), line.size()});
}

}  // namespace wam::net
