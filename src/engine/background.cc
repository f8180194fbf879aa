#include "engine/background.h"

#include <pthread.h>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

namespace wam::engine {

struct BackgroundJob::State {
  std::mutex running;
  std::function<void()> job;  // Empty once it is done or cancelled.
  std::exception_ptr failure;

  void run();
};

namespace {

std::atomic<BackgroundGuard> installed = +[](const std::function<void()>& job) { job(); };

class Pool {
 public:
  void submit(std::shared_ptr<BackgroundJob::State> job) {
    constexpr std::size_t kMostThreads = 4;
    const std::lock_guard lock(mutex_);
    waiting_.push_back(std::move(job));
    if (waiting_.size() > idle_ && threads_ < kMostThreads) {
      std::thread([this] { serve(); }).detach();
      ++threads_;
    }
    has_work_.notify_one();
  }

 private:
  [[noreturn]] void serve() {
    ::pthread_setname_np(::pthread_self(), "wam-fits");
    for (;;) {
      take()->run();
    }
  }

  std::shared_ptr<BackgroundJob::State> take() {
    std::unique_lock lock(mutex_);
    ++idle_;
    has_work_.wait(lock, [&] { return !waiting_.empty(); });
    --idle_;
    std::shared_ptr<BackgroundJob::State> first = std::move(waiting_.front());
    waiting_.pop_front();
    return first;
  }

  std::mutex mutex_;
  std::condition_variable has_work_;
  std::deque<std::shared_ptr<BackgroundJob::State>> waiting_;
  std::size_t threads_ = 0;
  std::size_t idle_ = 0;
};

}  // namespace

void guard_background_jobs(BackgroundGuard guard) { installed = guard; }

void BackgroundJob::State::run() {
  const std::lock_guard lock(running);
  try {
    if (job) {
      installed.load()(std::exchange(job, nullptr));
    }
  } catch (...) {
    failure = std::current_exception();
  }
}

BackgroundJob::BackgroundJob(std::function<void()> job) : state_(std::make_shared<State>()) {
  static auto* const pool = new Pool;  // Its threads never end.
  state_->job = std::move(job);
  pool->submit(state_);
}

BackgroundJob::~BackgroundJob() {
  const std::lock_guard lock(state_->running);
  state_->job = nullptr;
  state_->failure = nullptr;
}

void BackgroundJob::finish() {
  state_->run();
  if (state_->failure) {
    std::rethrow_exception(state_->failure);
  }
}

}  // namespace wam::engine
